#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/task.h"
#include "erasure/manifest.h"
#include "headend/admission/reservation_table.h"
#include "headend/admission/transfer_schedule.h"

namespace stripecast {

// The transfer schedules of a group's popular replicas. Until a replica's manifest has arrived from a node, each of its
// units counts with the length of the longest. Not thread-safe.
class ScheduleCache {
 public:
  using ManifestFetcher = std::function<Task<Manifest>(ReplicaId)>;

  explicit ScheduleCache(ManifestFetcher fetch_manifest) : fetch_manifest_(std::move(fetch_manifest)) {}

  // Starts to fetch the manifest if needed. The result is valid until the caller returns to the event loop.
  const TransferSchedule& GetSchedule(const ReplicaShape& replica, const CohortKey& cohort, WallTime now);
  // Drops the replicas for which GetSchedule has not been called for a while.
  void EvictUnused(WallTime now);

  [[nodiscard]] bool IsFetching() const;
  // Rises whenever a manifest replaces an estimate.
  [[nodiscard]] uint64_t version() const { return version_; }

 private:
  struct Entry {
    std::vector<UnitRelease> units;
    std::map<std::pair<uint32_t, ViewerXor>, TransferSchedule> schedules;  // By mirror level and viewer.
    WallTime use_time;
    WallTime next_fetch_time;
    bool is_fetching = false;
    std::optional<Task<>> fetch;
  };

  Task<> LoadUnits(ReplicaId replica, Entry* entry);

  ManifestFetcher fetch_manifest_;
  std::map<ReplicaId, Entry> entries_;
  uint64_t version_ = 0;
};

}  // namespace stripecast
