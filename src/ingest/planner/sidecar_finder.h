#pragma once

#include <map>

#include "ingest/planner/package_set.h"

namespace stripecast {

// Finds the subtitle files beside a video. One belongs to the video with the longest stem that its name starts with.
// Names are compared in one Unicode normalization form, and without regard to the case of ASCII letters.
class SidecarFinder {
 public:
  // `videos` count as such whatever their extensions are, and the files of `packages` do not. `packages` must outlive
  // the finder.
  SidecarFinder(std::span<const std::filesystem::path> videos, const PackageSet& packages);

  std::vector<TrackInput> ListSidecars(const std::filesystem::path& video);

  // The files in the directories of those calls that may hold a track of one of `videos`, but are no sidecars:
  // subtitles with a separator other than a dot after its stem, and files with another extension, such as audio.
  [[nodiscard]] const std::vector<std::filesystem::path>& unused_files() const { return unused_files_; }

 private:
  using SidecarsByStem = std::map<std::string, std::vector<TrackInput>>;

  void IndexDirectory(const std::filesystem::path& directory, SidecarsByStem& sidecars);

  const PackageSet& packages_;
  std::map<std::filesystem::path, SidecarsByStem> sidecars_;  // By directory.
  std::set<std::filesystem::path> indexed_directories_;
  std::vector<std::filesystem::path> unused_files_;
};

}  // namespace stripecast
