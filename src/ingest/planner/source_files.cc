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
  return HasExtension(path, ".ass .dfxp .itt .sami .sbv .scc .smi .srt .ssa .sub .sup .ttml .vtt .webvtt");
}

bool HasAudioExtension(const std::filesystem::path& path) {
  return HasExtension(
      path,
      ".aac .ac3 .aif .aiff .cmfa .dts .eac3 .ec3 .flac .m4a .mka .mp2 .mp3 .oga .ogg .opus .thd .wav .weba .wma");
}

bool HasMetadataExtension(const std::filesystem::path& path) {
  return HasExtension(path, ".bif .gif .jpeg .jpg .log .md5 .nfo .png .sfv .sha1 .sha256 .tbn .torrent .webp");
}

bool HasManifestExtension(const std::filesystem::path& path) { return HasExtension(path, ".m3u .m3u8 .mpd"); }

bool HasExtension(const std::filesystem::path& path, std::string_view extensions) {
  return path.has_extension() &&
         fmt::format("{} ", extensions).contains(absl::AsciiStrToLower(path.extension().string()) + " ");
}

}  // namespace stripecast
