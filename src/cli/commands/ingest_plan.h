#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace stripecast {

struct PlannedTitle {
  std::string name;
  std::vector<std::filesystem::path> files;  // One for each rendition.
  uint64_t source_bytes = 0;
  Result<> validity;  // An error if the name is invalid or belongs to an earlier title of the plan.
};

struct IngestPlan {
  std::vector<PlannedTitle> titles;
  std::vector<std::filesystem::path> skipped_files;  // In a directory, without the extension of a video.
};

// Maps the arguments of `ingest` to titles. With `title_name`, all files are the renditions of one title. Otherwise a
// file is named by its stem, and a directory gives its videos, recursively and named by their relative paths.
IngestPlan PlanIngest(const std::vector<std::string>& paths, const std::optional<std::string>& title_name);

}  // namespace stripecast
