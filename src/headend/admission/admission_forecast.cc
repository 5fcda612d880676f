#include "headend/admission/admission_forecast.h"

#include <algorithm>

namespace stripecast {
namespace {

// Seeks and resumes can raise a backlog above its limit. A stream that adds nothing to it is admitted up to this
// backlog. A longer one may make the group shed load, which begins with the newest streams.
constexpr double kMaxUnraisedBacklogSeconds = 2;
// A smaller audience, all in one phase, queues less than 0.3 s of work on a node of 8.
constexpr double kMinPopularShare = 0.02;
constexpr size_t kMinPopularStreamCount = 4;
// A queue depends on the work of about this much earlier time.
constexpr Duration kQueueMemory = 30s;
constexpr Duration kMinRebuildInterval = 1s;
// Limits rebuilds to a few percent of a core.
constexpr double kMaxRebuiltUnitsPerSecond = 2e6;
// Lost units are not spread evenly over the nodes' caches.
constexpr double kUsableCacheShare = 0.5;

bool IsPopular(const ReplicaUsage& usage, const GroupResources& resources) {
  return usage.reservation_count >= kMinPopularStreamCount &&
         usage.bits_per_second >= kMinPopularShare * GetGroupRate(resources.WithReadsOf(usage.playing_load));
}

bool CanKeepUnits(const ReplicaShape& replica, const GroupResources& resources) {
  return replica.max_unit_length <= kUsableCacheShare * resources.cache_bytes;
}

BacklogForecast::Streams MakeStreams(int64_t phase_s, double rate, double chain_rate, const GroupResources& resources) {
  const double node_rate = GetNodeRate(resources, GetSlowestResource(resources));
  return {phase_s, static_cast<float>(rate / node_rate), static_cast<float>(chain_rate / node_rate),
          static_cast<float>(chain_rate / GetNodeRate(resources, Resource::kDisk))};
}

}  // namespace

void AdmissionForecast::VisitCohorts(const GroupResources& resources, const auto& visit) const {
  // A node keeps one unit in group_size * data_count of the media between a leader and its last follower, for each
  // fault.
  double cacheable_bits = 8 * kUsableCacheShare * resources.cache_bytes * resources.scheme.group_size() *
                          resources.scheme.data_count() / resources.GetLayout().reserved_fault_count();
  for (const auto& [id, usage] : table_.replicas()) {
    if (!IsPopular(usage, resources)) continue;
    for (const auto& [key, cohort] : usage.audience.cohorts()) {
      int leader_count = usage.audience.HasEarlierCohort(key) ? 0 : 1;
      if (leader_count < cohort.stream_count) cacheable_bits -= usage.shape.bits_per_second;
      if (cacheable_bits < 0 || !CanKeepUnits(usage.shape, resources)) leader_count = cohort.stream_count;
      visit(usage, key, cohort, leader_count);
    }
  }
}

StreamLoad AdmissionForecast::ComputeLoad(const GroupResources& resources) const {
  std::map<std::tuple<uint32_t, ViewerXor, double>, std::pair<double, double>> follower_rates;
  VisitCohorts(resources, [&](const ReplicaUsage& usage, const CohortKey& key, const Cohort& cohort, int leader_count) {
    auto& [bits_per_second, units_per_second] =
        follower_rates[{key.mirror_level, key.viewer_xor, usage.shape.partial_saving}];
    bits_per_second += (cohort.stream_count - leader_count) * usage.shape.bits_per_second;
    units_per_second +=
        (cohort.stream_count - leader_count) * (usage.shape.map.unit_count / ToSeconds(usage.shape.duration));
  });
  StreamLoad load = table_.load();
  for (const auto& [plan, rates] : follower_rates) {
    const auto [mirror_level, viewer_xor, partial_saving] = plan;
    const StreamProfile followers{.bits_per_second = rates.first,
                                  .mirror_level = mirror_level,
                                  .viewer_xor = viewer_xor,
                                  .partial_saving = partial_saving,
                                  .units_per_second = rates.second};
    load.Add(ComputeChainLoad(resources.GetLayout(), followers), -1);
  }
  return load;
}

void AdmissionForecast::Rebuild(const GroupResources& resources, WallTime now) {
  build_time_ = now;
  popular_replicas_.clear();
  refused_cohorts_.clear();
  saved_load_ = other_load_ = table_.load();
  saved_load_.Add(ComputeLoad(resources), -1);
  for (const auto& [id, usage] : table_.replicas()) {
    if (!IsPopular(usage, resources)) continue;
    popular_replicas_.insert(id);
    other_load_.Add(usage.playing_load, -1);
  }

  backlog_ = BacklogForecast(resources.GetLayout(), (now - kQueueMemory).time_since_epoch() / 1s);
  double unit_count = 0;
  VisitCohorts(resources, [&](const ReplicaUsage& usage, const CohortKey& key, const Cohort& cohort, int leader_count) {
    const Cohort fetching = SelectFetchingStreams(key, cohort, resources.gateway_count);
    const auto rate = static_cast<double>(fetching.bits_per_second);
    const double leader_share = std::min(1.0, static_cast<double>(leader_count) / fetching.stream_count);
    backlog_.AddStreams(schedules_.GetSchedule(usage.shape, key, now),
                        MakeStreams(key.phase_s, rate, rate * leader_share, resources.WithReadsOf(usage.playing_load)));
    unit_count += usage.shape.map.unit_count;
  });
  max_age_ = std::max(kMinRebuildInterval, FromSeconds(unit_count / kMaxRebuiltUnitsPerSecond));
  schedule_version_ = schedules_.version();
  schedules_.EvictUnused(now);
}

std::optional<Resource> AdmissionForecast::TryAddStream(const Reservation& candidate, const GroupResources& resources,
                                                        WallTime now) {
  const ReplicaShape& replica = candidate.replica;
  const auto entry = table_.replicas().find(replica.id);
  const ReplicaUsage* usage = entry == table_.replicas().end() ? nullptr : &entry->second;
  const bool is_popular = usage != nullptr && IsPopular(*usage, resources);
  if (std::chrono::abs(now - build_time_) >= max_age_ || schedule_version_ != schedules_.version() ||
      is_popular != popular_replicas_.contains(replica.id)) {
    Rebuild(resources, now);
  }
  is_refusal_provisional_ = false;

  const CohortKey key = candidate.GetCohortKey();
  const bool is_follower =
      !candidate.is_cdn && is_popular && CanKeepUnits(replica, resources) && usage->audience.HasLeader(key);
  StreamLoad saved_load = saved_load_;
  if (is_follower) saved_load.Add(ComputeChainLoad(resources.GetLayout(), candidate.profile), 1);
  StreamLoad load = table_.ComputeLoadWith(candidate);
  // A stream that fits in the origin's present reservation takes nothing from the others.
  if (candidate.is_cdn && load.played_rate < table_.load().played_rate + 1) return std::nullopt;
  load.Add(saved_load, -1);
  // The peaks of popular replicas are in `backlog_`.
  const double other_share = std::clamp(other_load_.played_rate / load.played_rate, 0.0, 1.0);
  const double peak_factor = 1 + (other_share * ComputeExcessShare(resources, load));
  if (const LoadShare share = ComputeLoadShare(resources, load); share.value * peak_factor > 1) return share.resource;
  if (candidate.is_cdn) return std::nullopt;  // Nodes send its units after those of all other streams.

  // It still reserves its mean load, since it may seek.
  if (is_popular && usage->audience.SharesUnits(key, resources.gateway_count)) {
    saved_load_ = saved_load;
    return std::nullopt;
  }
  const GroupResources for_candidate =
      resources.WithReadsOf(ComputeStreamLoad(resources.GetLayout(), candidate.profile));
  if (is_popular && replica.duration > Audience::kFillTime &&
      !usage->audience.AllowsStart(key.phase_s, candidate.profile.bits_per_second, GetGroupRate(for_candidate),
                                   resources.gateway_count)) {
    return Resource::kStartRate;
  }
  if (refused_cohorts_.contains({replica.id, key}) || !TryAddBacklog(candidate, is_follower, for_candidate, now)) {
    refused_cohorts_.emplace(replica.id, key);
    is_refusal_provisional_ = schedules_.IsFetching();
    if (!is_refusal_provisional_) backlog_refusal_time_ = now;
    return GetSlowestResource(for_candidate);
  }
  saved_load_ = saved_load;
  return std::nullopt;
}

bool AdmissionForecast::IsLimitedByBacklog(WallTime now) const {
  return std::chrono::abs(now - backlog_refusal_time_) < kMinRebuildInterval;
}

bool AdmissionForecast::TryAddBacklog(const Reservation& candidate, bool is_follower, const GroupResources& resources,
                                      WallTime now) {
  const CohortKey key = candidate.GetCohortKey();
  const auto compute_peaks = [&](const StreamLoad& other_load) {
    // The forecast has the units of the first buffer at the times at which a playing stream would have got them.
    const int64_t begin_s = (now - kViewerBuffer).time_since_epoch() / 1s;
    const int64_t end_s = key.phase_s + ((candidate.replica.duration + kQueueMemory) / 1s);
    return backlog_.ComputePeaks(ComputeNodeShare(resources, other_load), begin_s, end_s);
  };
  if (!popular_replicas_.contains(candidate.replica.id)) {
    StreamLoad other_load = ComputeStreamLoad(resources.GetLayout(), candidate.profile);
    other_load.Add(other_load_, 1);
    if (compute_peaks(other_load).excess_s > 0) return false;
    other_load_ = other_load;
    return true;
  }

  const TransferSchedule& schedule = schedules_.GetSchedule(candidate.replica, key, now);
  const auto add_rate = [&](double rate) {
    backlog_.AddStreams(schedule, MakeStreams(key.phase_s, rate, is_follower ? 0 : rate, resources));
  };
  add_rate(candidate.profile.bits_per_second);
  const BacklogForecast::Peaks peaks = compute_peaks(other_load_);
  if (peaks.excess_s == 0) return true;
  add_rate(-candidate.profile.bits_per_second);
  if (peaks.max_backlog_s > kMaxUnraisedBacklogSeconds || peaks.excess_s > compute_peaks(other_load_).excess_s)
    return false;
  add_rate(candidate.profile.bits_per_second);
  return true;
}

}  // namespace stripecast
