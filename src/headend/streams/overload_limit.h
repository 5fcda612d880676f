#pragma once

#include <optional>
#include <span>

#include "base/time.h"
#include "headend/cluster/cluster_view.h"

namespace stripecast {

// Limits the streams of a group whose nodes run out of CPU time, which no setting predicts as it does for links and
// disks. While most nodes report an overload, the limit stays below the current stream count. It then rises, slowly at
// first, until it is gone. See journal/cpu-overload.md. Not thread-safe.
class OverloadLimit {
 public:
  // Returns whether a group with `slots` may add a stream to its `stream_count`.
  bool AllowsStream(std::span<const SlotView> slots, size_t stream_count, TimePoint now);

 private:
  std::optional<TimePoint> overload_time_;
  size_t overload_stream_count_ = 0;
};

// Returns whether admitted viewers have long been waiting for a first frame from a healthy node of `group`. In a full
// group, they get only the capacity that ending streams release, so new viewers must not take it.
bool HasStartupBacklog(const GroupView& group);

// Returns whether a busy group suspects two of its slots. The capacity that ending streams release is then kept for the
// recovery of the stalled ones.
bool NeedsRecoveryCapacity(const GroupView& group, double load_share);

}  // namespace stripecast
