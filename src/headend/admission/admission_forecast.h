#pragma once

#include <set>

#include "headend/admission/backlog_forecast.h"
#include "headend/admission/schedule_cache.h"

namespace stripecast {

// Decides whether one more stream fits in a group.
//
// Viewers of one title move through the same units, so their loads are not independent. The streams of popular replicas
// are therefore played forward, unit by unit, to the end of their titles. All others are a statistical load. The
// forecast follows admissions at once, and is rebuilt from the table for seeks, pauses and closes. Not thread-safe.
class AdmissionForecast {
 public:
  // `table` must outlive this object.
  AdmissionForecast(const ReservationTable& table, ScheduleCache::ManifestFetcher fetch_manifest)
      : table_(table), schedules_(std::move(fetch_manifest)) {}

  // Returns the resource that is short. Otherwise the forecast now includes `candidate`, which the caller must put in
  // the table.
  std::optional<Resource> TryAddStream(const Reservation& candidate, const GroupResources& resources, WallTime now);

  // Returns the table's load, less the chains that kept reconstructions save.
  [[nodiscard]] StreamLoad ComputeLoad(const GroupResources& resources) const;
  // Returns whether the forecast has just refused a stream by estimated unit lengths, which a manifest is about to
  // replace.
  [[nodiscard]] bool IsAwaitingManifest() const { return is_refusal_provisional_ && schedules_.IsFetching(); }
  // Returns whether a stream has just been refused for its backlog, although its mean load fitted.
  [[nodiscard]] bool IsLimitedByBacklog(WallTime now) const;

 private:
  // Calls `visit(replica, key, cohort, leader_count)` for each cohort of each popular replica. Of its streams,
  // `leader_count` need chains of their own.
  void VisitCohorts(const GroupResources& resources, const auto& visit) const;
  void Rebuild(const GroupResources& resources, WallTime now);
  bool TryAddBacklog(const Reservation& candidate, bool is_follower, const GroupResources& resources, WallTime now);

  const ReservationTable& table_;
  ScheduleCache schedules_;
  bool is_refusal_provisional_ = false;
  WallTime backlog_refusal_time_;

  // The state of the last Rebuild, plus later admissions.
  WallTime build_time_;
  Duration max_age_{};
  uint64_t schedule_version_ = 0;
  std::set<ReplicaId> popular_replicas_;
  BacklogForecast backlog_{GroupLayout(ErasureScheme()), 0};
  StreamLoad other_load_;  // Of the streams that are not in `backlog_`.
  StreamLoad saved_load_;
  std::set<std::pair<ReplicaId, CohortKey>> refused_cohorts_;
};

}  // namespace stripecast
