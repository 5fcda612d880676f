#pragma once

#include <map>

#include "base/time.h"
#include "headend/streams/capacity_model.h"

namespace stripecast {

// The link rates of one replica's streams by phase: the time at which a stream was, or would have been, at media time
// 0. Not thread-safe.
class PhaseHistogram {
 public:
  // A negative `link_rate` removes an earlier one.
  void AddRate(WallTime phase, double link_rate);

  // Returns false if the streams in any window around `phase` have reached ComputeInPhaseLimit.
  [[nodiscard]] bool HasHeadroom(WallTime phase, const GroupResources& resources, const StreamLoad& group_load,
                                 const StreamLoad& stream_load) const;

 private:
  std::map<int64_t, int64_t> rates_by_bin_;
};

}  // namespace stripecast
