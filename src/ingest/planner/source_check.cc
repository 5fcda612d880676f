#include "ingest/planner/source_check.h"

#include <map>

#include "media/demux/local_file_version.h"

namespace stripecast {
namespace {

// Returns the default value for a file that does not exist.
LocalFileVersion ReadVersion(const std::string& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 ? LocalFileVersion(status) : LocalFileVersion();
}

Result<> CheckFile(const std::string& path, const LocalFileVersion& version) {
  if (const std::shared_ptr<VirtualFile> file = FindVirtualFile(path)) return file->CheckReads();
  if (ReadVersion(path) != version) return MakeChangedFileError();
  return {};
}

}  // namespace

std::function<Result<>()> MakeSourceCheck(std::span<const IngestSource> sources) {
  std::map<std::string, LocalFileVersion> versions;  // By path.
  for (const IngestSource& source : sources) {
    if (source.is_backup) continue;  // It has checksums.
    versions[source.path] = ReadVersion(source.path);
    for (const TrackInput& sidecar : source.sidecars) {
      const std::string& path = sidecar.parts.front().ranges->front().path;
      versions[path] = ReadVersion(path);
    }
  }
  return [versions = std::move(versions)]() -> Result<> {
    for (const auto& [path, version] : versions) {
      if (const Result<> checked = CheckFile(path, version); !checked)
        return MakeError(checked.error().code, "cannot use {}: {}", path, checked.error().message);
    }
    return {};
  };
}

}  // namespace stripecast
