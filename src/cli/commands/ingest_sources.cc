#include "cli/commands/ingest_sources.h"

#include <absl/strings/ascii.h>

#include <map>
#include <set>

#include "cli/commands/title_backup.h"
#include "cli/config/exceptions.h"
#include "media/package/sidecar_label.h"

namespace stripecast {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kVideoExtensions =
    ".3gp .avi .cmfv .flv .fmp4 .ismv .m2t .m2ts .m4v .mkv .mov .mp4 .mpeg .mpg .mts .mxf .ogv .ts .vob .webm .wmv";
// Includes formats that cannot be converted, so that ingest names those files too.
constexpr std::string_view kSubtitleExtensions = ".ass .dfxp .scc .smi .srt .ssa .sub .sup .ttml .vtt .webvtt";
constexpr std::string_view kManifestExtensions = ".m3u .m3u8 .mpd";

bool HasExtension(const fs::path& path, std::string_view extensions) {
  return path.has_extension() &&
         fmt::format("{} ", extensions).contains(absl::AsciiStrToLower(path.extension().string()) + " ");
}

// A title may start with an ellipsis.
bool IsHidden(const fs::path& path) {
  return path.filename().string().starts_with('.') && !path.filename().string().starts_with("...");
}

// `name` is a relative path without its extension. A manifest such as film/index.m3u8 is named by its directory.
std::string NamePackage(const fs::path& manifest_path, const fs::path& name) {
  static const std::set<std::string> kGenericStems = {"index",    "main",       "manifest", "master",
                                                      "playlist", "prog_index", "stream"};
  if (!kGenericStems.contains(absl::AsciiStrToLower(name.filename().string()))) return name;
  return name.has_parent_path() ? name.parent_path()
                                : fs::absolute(manifest_path).lexically_normal().parent_path().filename();
}

// Replaces the last number of the stem, so that the segments of one track are equal.
fs::path RemoveSegmentNumber(const fs::path& path) {
  std::string stem = path.stem();
  const size_t end = stem.find_last_not_of("0123456789") + 1;
  return end == stem.size()
             ? fs::path()
             : path.parent_path() / (stem.replace(end, std::string::npos, "#") + path.extension().string());
}

// The packages among some files. A playlist of another package is none, nor is a second manifest for the same segments.
class PackageSet {
 public:
  explicit PackageSet(const std::vector<fs::path>& files) {
    std::multimap<std::tuple<size_t, size_t>, fs::path, std::greater<>> paths_by_size;
    const auto is_media = [](const fs::path& path) { return !HasExtension(path, kManifestExtensions); };
    for (const fs::path& file : files) {
      std::optional<Package> package = is_media(file) || packages_.contains(file) ? std::nullopt : ReadPackage(file);
      if (!package) continue;
      paths_by_size.emplace(std::tuple(std::ranges::count_if(package->files, is_media), package->files.size()), file);
      packages_.emplace(file, std::move(*package));
    }
    for (const auto& [size, path] : paths_by_size) {
      bool has_own_media = std::get<0>(size) == 0 && !members_.contains(path.lexically_normal());
      for (const fs::path& file : packages_.at(path).files) {
        has_own_media |= members_.insert(file).second && is_media(file);
        if (is_media(file)) segment_patterns_.insert(RemoveSegmentNumber(file));
      }
      members_.insert(path.lexically_normal());
      if (!has_own_media) packages_.erase(path);
    }
    segment_patterns_.erase(fs::path());
  }

  [[nodiscard]] const Package* FindPackage(const fs::path& path) const {
    return packages_.contains(path) ? &packages_.at(path) : nullptr;
  }
  [[nodiscard]] bool IsMember(const fs::path& path) const { return members_.contains(path.lexically_normal()); }
  [[nodiscard]] bool IsNamedLikeSegment(const fs::path& path) const {
    return segment_patterns_.contains(RemoveSegmentNumber(path.lexically_normal()));
  }

 private:
  std::map<fs::path, Package> packages_;
  std::set<fs::path> members_;
  std::set<fs::path> segment_patterns_;
};

// Finds the subtitle files beside a video. One belongs to the video with the longest stem that its name starts with.
class SidecarFinder {
 public:
  std::vector<TrackInput> ListSidecars(const fs::path& video) {
    const auto [directory, is_new] = sidecars_.try_emplace(video.parent_path());
    if (is_new) directory->second = IndexDirectory(video.parent_path());
    return directory->second[absl::AsciiStrToLower(video.stem().string())];
  }

 private:
  using SidecarsByStem = std::map<std::string, std::vector<TrackInput>>;

  static SidecarsByStem IndexDirectory(const fs::path& directory) {
    SidecarsByStem sidecars;
    std::set<fs::path> subtitle_names;
    std::error_code error;  // Opening the video reports a missing directory.
    for (const fs::path& path : fs::directory_iterator(directory / ".", error)) {
      if (HasExtension(path, kSubtitleExtensions)) {
        subtitle_names.insert(path.filename());
      } else if (!HasExtension(path, ".idx .nfo .txt")) {
        sidecars.try_emplace(absl::AsciiStrToLower(path.stem().string()));
      }
    }
    for (const fs::path& name : subtitle_names) {
      fs::path stem = absl::AsciiStrToLower(name.stem().string());
      while (!sidecars.contains(stem) && stem.has_extension()) stem = stem.stem();
      if (!sidecars.contains(stem)) continue;
      TrackInput& input = sidecars[stem].emplace_back(TrackInput::ForFile(directory / name));
      input.label = ParseSidecarLabel(name.stem().string().substr(stem.string().size()));
    }
    return sidecars;
  }

  std::map<fs::path, SidecarsByStem> sidecars_;  // By directory.
};

// Adds the sources among `files`, which are the contents of `directory` or, if that is empty, arguments. Returns the
// files that are neither part of a source nor skipped.
std::vector<fs::path> AddSources(const std::vector<fs::path>& files, const fs::path& directory, IngestSources& result) {
  const PackageSet packages(files);
  SidecarFinder sidecar_finder;
  std::set<fs::path> sidecar_paths;
  std::vector<fs::path> other_files;
  for (const fs::path& file : files) {
    IngestSource source{file, directory.empty() ? file.stem() : file.lexically_relative(directory).replace_extension()};
    if (const Package* package = packages.FindPackage(file)) {
      source.package = *package;
      source.title_name = NamePackage(file, source.title_name);
    } else if (packages.IsMember(file)) {
      continue;
    } else if (packages.IsNamedLikeSegment(file)) {
      result.skipped_files.push_back({file, "named like a segment of a package, but its manifest does not list it"});
      continue;
    } else if (IsBackupFile(file) || HasExtension(file, kBackupExtension)) {
      source.is_backup = true;
    } else if (directory.empty() ? !HasExtension(file, kSubtitleExtensions) : HasExtension(file, kVideoExtensions)) {
      source.package.renditions = {{.streams = {TrackInput::ForFile(file)}}};
    } else {
      other_files.push_back(file);
      continue;
    }
    for (TrackInput& sidecar : source.is_backup ? std::vector<TrackInput>() : sidecar_finder.ListSidecars(file)) {
      const fs::path path = sidecar.parts.front().ranges.front().path.lexically_normal();
      sidecar_paths.insert(path);
      if (!source.package.files.contains(path)) source.sidecars.push_back(std::move(sidecar));
    }
    result.sources.push_back(std::move(source));
  }
  std::erase_if(other_files, [&](const fs::path& file) { return sidecar_paths.contains(file.lexically_normal()); });
  return other_files;
}

}  // namespace

void IngestSources::AddDirectory(const fs::path& directory) {
  std::vector<fs::path> files;
  for (fs::recursive_directory_iterator entry(directory); entry != fs::end(entry); ++entry) {
    std::error_code error;
    if (IsHidden(entry->path())) {
      entry.disable_recursion_pending();
      skipped_files.push_back({entry->path(), "hidden; pass it as an argument to save it"});
    } else if (!entry->is_directory(error)) {
      files.push_back(entry->path());
    } else if (entry->is_symlink()) {
      skipped_files.push_back({entry->path(), "a link to a directory; pass it as an argument to save its videos"});
    }
  }
  std::ranges::sort(files);
  for (const fs::path& file : AddSources(files, directory, *this)) {
    skipped_files.push_back({file, HasExtension(file, kSubtitleExtensions)
                                       ? "subtitles without a video of the same name beside them"
                                       : "not a video extension"});
  }
}

void IngestSources::AddFiles(const std::vector<fs::path>& files, bool is_one_title) {
  for (const fs::path& file : AddSources(files, {}, *this)) {
    if (!fs::is_regular_file(file)) ThrowError("{}: there is no such subtitle file", file.string());
    if (!is_one_title || sources.empty() || sources.back().is_backup) {
      ThrowError("{}: no given video has the name of these subtitles; pass them and their video with --title NAME",
                 file.string());
    }
    const std::string stem = file.stem();
    sources.back().sidecars.emplace_back(TrackInput::ForFile(file)).label =
        ParseSidecarLabel(stem.substr(stem.find('.') + 1));
  }
}

}  // namespace stripecast
