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

  // The subtitle files in the directories of those calls that belong to no video, although their names start with the
  // stem of one of `videos` and a separator other than a dot.
  [[nodiscard]] const std::vector<std::filesystem::path>& misnamed_files() const { return misnamed_files_; }

 private:
  using SidecarsByStem = std::map<std::string, std::vector<TrackInput>>;

  void IndexDirectory(const std::filesystem::path& directory, SidecarsByStem& sidecars);

  const PackageSet& packages_;
  std::map<std::filesystem::path, SidecarsByStem> sidecars_;  // By directory.
  std::set<std::filesystem::path> indexed_directories_;
  std::vector<std::filesystem::path> misnamed_files_;
};

}  // namespace stripecast
