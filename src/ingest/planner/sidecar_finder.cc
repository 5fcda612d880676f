#include "ingest/planner/sidecar_finder.h"

#include <absl/strings/ascii.h>

#include "ingest/backup/title_backup.h"
#include "ingest/planner/source_files.h"
#include "media/demux/package/sidecar_label.h"
#include "protocol/title_name.h"

namespace stripecast {
namespace {

namespace fs = std::filesystem;

std::string NormalizeStem(const fs::path& path) {
  return absl::AsciiStrToLower(NormalizeTitleName(path.stem().string()));
}

bool StartsWithStem(const std::string& name, const std::map<std::string, std::vector<TrackInput>>& stems) {
  for (size_t size = 1; size < name.size(); ++size) {
    if (!absl::ascii_isalnum(name[size]) && stems.contains(name.substr(0, size))) return true;
  }
  return false;
}

}  // namespace

SidecarFinder::SidecarFinder(std::span<const fs::path> videos, const PackageSet& packages) : packages_(packages) {
  for (const fs::path& video : videos) sidecars_[video.parent_path()].try_emplace(NormalizeStem(video));
}

std::vector<TrackInput> SidecarFinder::ListSidecars(const fs::path& video) {
  SidecarsByStem& sidecars = sidecars_[video.parent_path()];
  if (indexed_directories_.insert(video.parent_path()).second) IndexDirectory(video.parent_path(), sidecars);
  return sidecars[NormalizeStem(video)];
}

void SidecarFinder::IndexDirectory(const fs::path& directory, SidecarsByStem& sidecars) {
  const SidecarsByStem given_videos = sidecars;
  std::set<std::string> names;  // Of the files that may hold tracks.
  std::error_code error;        // Opening the video reports a missing directory.
  for (fs::directory_iterator entry(directory / ".", error); entry != fs::end(entry); entry.increment(error)) {
    const fs::path path = directory / entry->path().filename();
    if (std::error_code type_error; entry->is_directory(type_error)) continue;
    if (HasVideoExtension(path) || HasManifestExtension(path)) {
      if (!packages_.IsMember(path)) sidecars.try_emplace(NormalizeStem(path));
    } else if (!HasMetadataExtension(path) && !HasExtension(path, kBackupExtension)) {
      names.insert(path.filename());
    }
  }
  for (const fs::path name : names) {
    fs::path stem = NormalizeStem(name);
    while (!sidecars.contains(stem) && stem.has_extension()) stem = stem.stem();
    if (!sidecars.contains(stem)) {
      if ((HasSubtitleExtension(name) || HasAudioExtension(name)) && StartsWithStem(NormalizeStem(name), given_videos))
        unused_files_.push_back(directory / name);
      continue;
    }
    if (!HasSubtitleExtension(name)) {
      if (given_videos.contains(stem)) unused_files_.push_back(directory / name);
      continue;
    }
    TrackInput& input = sidecars[stem].emplace_back(TrackInput::ForFile(directory / name));
    input.label = ParseSidecarLabel(NormalizeTitleName(name.stem().string()).substr(stem.string().size()));
  }
}

}  // namespace stripecast
