#include "headend/admission/schedule_cache.h"

#include <algorithm>

namespace stripecast {
namespace {

constexpr Duration kFetchRetryDelay = 5s;
constexpr Duration kRetention = 60s;

}  // namespace

const TransferSchedule& ScheduleCache::GetSchedule(const ReplicaShape& replica, const CohortKey& cohort, WallTime now) {
  Entry& entry = entries_[replica.id];
  entry.use_time = now;
  for (size_t unit = entry.units.size(); unit < replica.map.unit_count; ++unit) {
    const Duration end_time = replica.duration * static_cast<int64_t>(unit + 1) / replica.map.unit_count;
    entry.units.push_back({end_time - kViewerBuffer, replica.max_unit_length});
  }
  if (!entry.is_fetching && now >= entry.next_fetch_time) {
    entry.is_fetching = true;
    entry.next_fetch_time = now + kFetchRetryDelay;
    entry.fetch.emplace(LoadUnits(replica.id, &entry));
  }
  TransferSchedule& schedule = entry.schedules[{cohort.mirror_level, cohort.viewer_xor}];
  if (schedule.empty()) {
    schedule = BuildTransferSchedule(replica.map, entry.units, replica.bits_per_second, cohort.mirror_level,
                                     cohort.viewer_xor);
  }
  return schedule;
}

Task<> ScheduleCache::LoadUnits(ReplicaId replica, Entry* entry) {
  const Result<Manifest> manifest = co_await fetch_manifest_(replica);
  entry->is_fetching = false;
  if (!manifest || manifest->unit_count() != entry->units.size()) co_return {};
  for (UnitIndex unit = 0; unit < manifest->unit_count(); ++unit) {
    entry->units[unit] = {manifest->timeline.GetReleaseTime(unit), manifest->unit_lengths[unit]};
  }
  entry->schedules.clear();
  entry->next_fetch_time = WallTime::max();
  ++version_;
  co_return {};
}

void ScheduleCache::EvictUnused(WallTime now) {
  std::erase_if(entries_, [now](const auto& entry) { return now - entry.second.use_time > kRetention; });
}

bool ScheduleCache::IsFetching() const {
  return std::ranges::any_of(entries_, [](const auto& entry) { return entry.second.is_fetching; });
}

}  // namespace stripecast
