#pragma once

#include <map>

#include "base/time.h"
#include "headend/admission/capacity_model.h"
#include "protocol/capacity.h"

namespace stripecast {

// Streams of one replica that need the same transfers in the same second.
struct CohortKey {
  // `phase` is the time at which the stream was, or would have been, at media time 0.
  static CohortKey ForStream(WallTime phase, const StreamProfile& profile, bool is_cached) {
    return {phase.time_since_epoch() / 1s, profile.mirror_level, profile.viewer_xor, is_cached};
  }
  auto operator<=>(const CohortKey&) const = default;

  int64_t phase_s = 0;
  uint32_t mirror_level = 0;
  ViewerXor viewer_xor = ViewerXor::kNone;
  bool is_cached = false;  // The streams play through gateways, each of which fetches a unit once for all of them.
};

struct Cohort {
  int stream_count = 0;
  int64_t bits_per_second = 0;
};

// Returns the streams of `cohort` for which the nodes send units. `gateway_count` is 0 if it is not known.
Cohort SelectFetchingStreams(const CohortKey& key, const Cohort& cohort, uint32_t gateway_count);

// The playheads of one replica's playing streams. Not thread-safe.
class Audience {
 public:
  // A crowd may fill a group in this time. Titles that are no longer are not paced.
  static constexpr Duration kFillTime = kCrowdFillTime;

  // `sign` is 1 to add a stream and -1 to remove it.
  void AddStream(const CohortKey& key, double bits_per_second, int sign);

  // Returns whether a stream with `key` closely follows another, whose reconstructions the nodes keep for it.
  [[nodiscard]] bool HasLeader(const CohortKey& key) const { return cohorts_.contains(key) || HasEarlierCohort(key); }
  // Returns whether the cohort one second ahead of `key` exists.
  [[nodiscard]] bool HasEarlierCohort(CohortKey key) const;

  // Returns whether one more stream with `key` makes the nodes send nothing more; see SelectFetchingStreams.
  [[nodiscard]] bool SharesUnits(const CohortKey& key, uint32_t gateway_count) const;

  // Returns whether one more stream at `phase_s` conforms to a token bucket over phases, which gains
  // `group_bits_per_second` in kFillTime. It has no state but the playheads, so a new owner continues it.
  [[nodiscard]] bool AllowsStart(int64_t phase_s, double bits_per_second, double group_bits_per_second,
                                 uint32_t gateway_count) const;

  [[nodiscard]] const std::map<CohortKey, Cohort>& cohorts() const { return cohorts_; }

 private:
  std::map<CohortKey, Cohort> cohorts_;
};

}  // namespace stripecast
