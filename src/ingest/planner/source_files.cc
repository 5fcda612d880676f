#include "ingest/planner/source_files.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

namespace stripecast {

bool HasVideoExtension(const std::filesystem::path& path) {
  return HasExtension(
      path,
      ".3gp .avi .cmfv .flv .fmp4 .ismv .m2t .m2ts .m4v .mkv .mov .mp4 .mpeg .mpg .mts .mxf .ogv .ts .vob .webm .wmv");
}

bool HasSubtitleExtension(const std::filesystem::path& path) {
  return HasExtension(path, ".ass .dfxp .sbv .scc .smi .srt .ssa .sub .sup .ttml .vtt .webvtt");
}

bool HasManifestExtension(const std::filesystem::path& path) { return HasExtension(path, ".m3u .m3u8 .mpd"); }

bool HasExtension(const std::filesystem::path& path, std::string_view extensions) {
  return path.has_extension() &&
         fmt::format("{} ", extensions).contains(absl::AsciiStrToLower(path.extension().string()) + " ");
}

}  // namespace stripecast
