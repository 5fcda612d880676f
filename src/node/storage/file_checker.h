#pragma once

#include "node/storage/storage_context.h"

namespace stripecast {

// Finds the files of this slot that are missing or too short, without reading any piece, and reports their replicas to
// ReplicaStore::ReportDamage. At its start it compares the index with the lengths that the manifests imply, and from
// then on the directory with the index. The node must hold the same slot throughout.
class FileChecker {
 public:
  // Each with its size on the disk, unless it is missing.
  using ShortFiles = std::set<std::pair<ReplicaFile, std::optional<uint64_t>>>;

  explicit FileChecker(const StorageContext& context);

  [[nodiscard]] bool HasCheckedManifests() const { return has_checked_manifests_; }

 private:
  Task<> CheckPeriodically();
  Task<> CheckLengths(ReplicaKey key, Permit permit);
  Task<> CheckDirectory();

  const StorageContext& context_;
  bool has_checked_manifests_ = false;
  ShortFiles short_files_;  // In the last listing.
  Semaphore manifest_limit_;
  TaskGroup tasks_;
};

}  // namespace stripecast
