#include "ingest/planner/ingest_sources.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>

#include "base/exceptions.h"
#include "base/quote.h"
#include "ingest/backup/title_backup.h"
#include "ingest/planner/sidecar_finder.h"
#include "ingest/planner/source_files.h"
#include "media/demux/package/key_systems.h"
#include "media/demux/package/sidecar_label.h"
#include "media/subtitles/subtitle_file.h"

namespace stripecast {
namespace {

namespace fs = std::filesystem;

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

// A video file is a package with one rendition.
Package ReadSourcePackage(const IngestSource& source) {
  if (!source.is_package) return {.renditions = {{.streams = {TrackInput::ForFile(source.path)}}}};
  return ReadPackage(source.path).value_or(Package{MakeError(ErrorCode::kInvalidArgument, "the manifest has changed")});
}

// `file` is named after a video, but is not one of its sidecars.
std::string ExplainUnusedFile(const fs::path& file) {
  if (HasSubtitleExtension(file))
    return "subtitles need a dot after the video's stem; rename the file, or pass it too with --title NAME";
  if (HasAudioExtension(file))
    return "audio in a separate file is not saved; add it to the title with `stripecast tracks add`";
  return "not a video or subtitle extension; if it holds subtitles, convert them to SubRip, WebVTT or TTML, and name "
         "the file .srt, .vtt or .ttml";
}

enum class FileRole : uint8_t { kPackage, kVideo, kBackup, kAccounted, kOther };

// Adds an entry to `skipped_files` unless `file` is a source, a part of one, or kOther.
FileRole ClassifyFile(const fs::path& file, bool is_argument, const PackageSet& packages,
                      std::vector<SkippedFile>& skipped_files) {
  const auto skip_file = [&](std::string reason) {
    skipped_files.push_back({file, std::move(reason)});
    return FileRole::kAccounted;
  };
  if (packages.IsPackage(file)) return FileRole::kPackage;
  if (const std::optional<fs::path> original = packages.FindOriginal(file)) {
    return skip_file(fmt::format("a second manifest for the segments of {}", original->string()));
  }
  if (packages.IsWholeMember(file)) return FileRole::kAccounted;
  if (packages.IsMember(file)) {
    if (!HasVideoExtension(file)) return FileRole::kAccounted;
    return is_argument ? FileRole::kVideo
                       : skip_file("a manifest lists only a part of it; pass it as an argument to save all");
  }
  if (packages.IsNamedLikeSegment(file))
    return skip_file("named like a segment of a package, but its manifest does not list it");
  if (IsBackupFile(file) || HasExtension(file, kBackupExtension)) return FileRole::kBackup;
  return (is_argument ? !HasSubtitleExtension(file) : HasVideoExtension(file)) ? FileRole::kVideo : FileRole::kOther;
}

// Adds the sources among `files`, which are in `root` or below it or, if that is empty, arguments. Returns the files
// that are neither part of a source nor skipped.
std::vector<fs::path> AddSources(std::span<const std::string> files, const fs::path& root, const PackageSet& packages,
                                 IngestSources& result) {
  std::vector<fs::path> source_files;
  std::vector<FileRole> roles;
  std::vector<fs::path> other_files;
  for (const std::string& file : files) {
    const FileRole role = ClassifyFile(file, root.empty(), packages, result.skipped_files);
    if (role == FileRole::kOther) other_files.emplace_back(file);
    if (role == FileRole::kOther || role == FileRole::kAccounted) continue;
    source_files.emplace_back(file);
    roles.push_back(role);
  }
  std::vector<fs::path> videos;
  for (size_t index = 0; index < roles.size(); ++index) {
    if (roles[index] != FileRole::kBackup) videos.push_back(source_files[index]);
  }
  SidecarFinder sidecar_finder(videos, packages);
  std::set<fs::path> sidecar_paths;
  for (auto role = roles.begin(); const fs::path& file : source_files) {
    IngestSource source{file, root.empty() ? file.stem() : file.lexically_relative(root).replace_extension()};
    source.is_backup = *role == FileRole::kBackup;
    source.is_package = *role++ == FileRole::kPackage;
    if (source.is_package) source.title_name = NamePackage(file, source.title_name);
    if (source.is_package) source.other_manifests = packages.ListDuplicates(file);
    const Package package = source.is_backup ? Package() : ReadSourcePackage(source);
    source.validity = package.validity;
    source.warnings = package.warnings;
    source.has_tiles = package.tiles.has_value();
    source.rendition_count = package.renditions.size();
    for (const MediaInput& rendition : package.renditions) {
      if (package.validity) source.size += ConcatenateInputs(rendition.streams).value_or(InputFile()).size();
    }
    for (TrackInput& sidecar : source.is_backup ? std::vector<TrackInput>() : sidecar_finder.ListSidecars(file)) {
      const fs::path path = fs::path(sidecar.parts.front().ranges->front().path).lexically_normal();
      sidecar_paths.insert(path);
      if (!package.files.contains(path)) source.sidecars.push_back(std::move(sidecar));
    }
    result.sources.push_back(std::move(source));
  }
  // The caller names the other files of a directory, and adds those that are arguments.
  std::set<fs::path> given_paths;
  for (const std::string& file : files) given_paths.insert(fs::absolute(file).lexically_normal());
  for (const fs::path& file : root.empty() ? sidecar_finder.unused_files() : std::vector<fs::path>()) {
    if (!given_paths.contains(fs::absolute(file).lexically_normal()) && !packages.IsMember(file))
      result.skipped_files.push_back({file, ExplainUnusedFile(file)});
  }
  std::erase_if(other_files, [&](const fs::path& file) { return sidecar_paths.contains(file.lexically_normal()); });
  return other_files;
}

// A directory that cannot be read may hold titles, so it counts as a failed one.
void ReportUnreadableDirectory(const fs::path& directory, std::error_code error, IngestSources& result) {
  if (directory.filename() == "lost+found") return result.skipped_files.push_back({directory, error.message()});
  result.sources.push_back(
      {.path = directory,
       .title_name = directory,
       .validity = MakeError(ErrorCode::kInvalidArgument, "cannot read the directory: {}", error.message())});
}

// A manifest refers only to files in its own directory and below, so the packages of other directories are forgotten.
void ScanDirectory(const fs::path& directory, const fs::path& root, const PackageSet* parent_packages,
                   IngestSources& result) {
  std::vector<std::string> files;
  std::set<fs::path> subdirectories;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != fs::end(entry); entry.increment(error)) {
    std::error_code type_error;
    // A backup has the name of its title.
    if (IsHidden(entry->path()) && !(HasExtension(entry->path(), kBackupExtension) && IsBackupFile(entry->path()))) {
      result.skipped_files.push_back({entry->path(), "hidden; pass it as an argument to save it"});
    } else if (!entry->is_directory(type_error)) {
      files.push_back(entry->path());
    } else if (entry->is_symlink(type_error)) {
      result.skipped_files.push_back(
          {entry->path(), "a link to a directory; pass it as an argument to save its videos"});
    } else {
      subdirectories.insert(entry->path());
    }
  }
  if (error) ReportUnreadableDirectory(directory, error, result);
  std::ranges::sort(files);
  const PackageSet packages(files, parent_packages);
  for (const fs::path& file : AddSources(files, root, packages, result)) {
    std::string reason = HasAudioExtension(file) ? ExplainUnusedFile(file) : "not a video extension";
    if (HasSubtitleExtension(file)) reason = "subtitles without a video of the same name beside them";
    result.skipped_files.push_back({file, std::move(reason)});
  }
  for (const fs::path& subdirectory : subdirectories) ScanDirectory(subdirectory, root, &packages, result);
}

}  // namespace

Result<std::vector<MediaInput>> ReadRenditions(const IngestSource& source) {
  Package package = ReadSourcePackage(source);
  if (!package.validity) return ForwardError(package.validity);
  if (package.renditions.size() != source.rendition_count)
    return MakeError(ErrorCode::kInvalidArgument, "the manifest has changed");
  for (const fs::path& path : source.other_manifests) {
    if (const std::optional<Package> other = ReadPackage(path)) MergeKeySystems(*other, package);
  }
  return std::move(package.renditions);
}

void IngestSources::AddDirectory(const fs::path& directory) {
  const ptrdiff_t source_count = std::ssize(sources);
  ScanDirectory(directory, directory, nullptr, *this);
  std::ranges::sort(sources.begin() + source_count, sources.end(), {}, &IngestSource::path);
}

void IngestSources::ExcludeFile(const fs::path& file) {
  const auto is_excluded = [&file](const fs::path& path) {
    std::error_code error;
    return fs::equivalent(path, file, error);
  };
  std::erase_if(skipped_files, [&](const SkippedFile& skipped) { return is_excluded(skipped.path); });
  for (IngestSource& source : sources) {
    std::erase_if(source.sidecars,
                  [&](const TrackInput& sidecar) { return is_excluded(sidecar.parts.front().ranges->front().path); });
  }
}

void IngestSources::AddFiles(const std::vector<fs::path>& files, const std::optional<std::string>& title_name) {
  const std::vector<std::string> paths(files.begin(), files.end());
  for (const fs::path& file : AddSources(paths, {}, PackageSet(paths, nullptr), *this)) {
    if (const std::shared_ptr<VirtualFile> remote = FindVirtualFile(file)) {
      if (const Result<> status = remote->GetStatus(); !status)
        ThrowError("{}: {}", file.string(), status.error().message);
    } else if (!fs::is_regular_file(file)) {
      ThrowError("{}: there is no such subtitle file", file.string());
    }
    if (!title_name || sources.empty() || sources.back().is_backup) {
      ThrowError("{}: no given video has the name of these subtitles; pass them and their video with --title NAME",
                 file.string());
    }
    std::vector<std::string> film_names{*title_name};
    for (const IngestSource& source : sources) film_names.push_back(source.title_name);
    const auto [label, is_ambiguous] = ParseTrailingLabel(file.stem(), film_names);
    sources.back().sidecars.emplace_back(TrackInput::ForFile(file)).label = label;
    if (!is_ambiguous) continue;
    sources.back().warnings.push_back(
        fmt::format("the subtitle file {} gets the language {} from a word of its name; if that is wrong, rename it "
                    "to {}.LANGUAGE{}",
                    file.filename().string(), QuoteText(label.language()), sources.back().path.stem().string(),
                    file.extension().string()));
  }
}

}  // namespace stripecast
