#include "cli/commands/ingest_plan.h"

#include <absl/strings/ascii.h>

#include <map>
#include <set>

#include "cli/config/exceptions.h"
#include "protocol/title_name.h"

namespace stripecast {
namespace {

namespace fs = std::filesystem;

bool HasVideoExtension(const fs::path& path) {
  static const std::set<std::string> kExtensions = {".3gp",  ".avi", ".cmfv", ".flv", ".fmp4", ".ismv", ".m2t",
                                                    ".m2ts", ".m4v", ".mkv",  ".mov", ".mp4",  ".mpeg", ".mpg",
                                                    ".mts",  ".mxf", ".ogv",  ".ts",  ".vob",  ".webm", ".wmv"};
  return kExtensions.contains(absl::AsciiStrToLower(path.extension().string()));
}

// Leaves out hidden files and directories.
std::set<fs::path> ListFilesRecursively(const fs::path& directory) {
  std::set<fs::path> files;
  for (fs::recursive_directory_iterator entry(directory); entry != fs::end(entry); ++entry) {
    if (entry->path().filename().string().starts_with('.')) {
      entry.disable_recursion_pending();
    } else if (entry->is_symlink() || !entry->is_directory()) {
      files.insert(entry->path());
    }
  }
  return files;
}

void AddDirectory(IngestPlan& plan, const fs::path& directory) {
  const size_t previous_count = plan.titles.size();
  for (const fs::path& file : ListFilesRecursively(directory)) {
    if (HasVideoExtension(file)) {
      plan.titles.push_back({.name = file.lexically_relative(directory).replace_extension(), .files = {file}});
    } else {
      plan.skipped_files.push_back(file);
    }
  }
  if (plan.titles.size() == previous_count) ThrowError("the directory {} has no video file", directory.string());
}

}  // namespace

IngestPlan PlanIngest(const std::vector<std::string>& paths, const std::optional<std::string>& title_name) {
  IngestPlan plan;
  if (title_name) plan.titles.push_back({.name = *title_name, .files = {paths.begin(), paths.end()}});
  for (const std::string& path : paths) {
    if (fs::is_directory(path)) {
      if (title_name) ThrowError("--title needs files, but {} is a directory", path);
      AddDirectory(plan, path);
    } else if (!title_name) {
      plan.titles.push_back({.name = fs::path(path).stem(), .files = {path}});
    }
  }

  std::map<std::string, fs::path> first_file_by_name;
  for (PlannedTitle& title : plan.titles) {
    title.validity = ValidateTitleName(title.name);
    if (const auto [first, is_new] = first_file_by_name.emplace(title.name, title.files.front()); !is_new) {
      title.validity =
          MakeError(ErrorCode::kAlreadyExists, "{} has the same title name; ingest this file with --title NAME",
                    first->second.string());
    }
    for (const fs::path& file : title.files) title.source_bytes += fs::is_regular_file(file) ? fs::file_size(file) : 0;
  }
  return plan;
}

}  // namespace stripecast
