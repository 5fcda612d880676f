#pragma once

#include "io/event_loop.h"
#include "node/positions/position_frame.pb.h"

namespace stripecast {

// The time by which a node deletes expired records, which a wall clock that is ahead must not advance.
//
// It advances with the time for which the node runs. It adopts the wall clock, and so makes up for downtime, only after
// 30 days of running in which the wall clock's lead has not risen by a day. A new disk starts at 0. Not thread-safe.
class RetentionClock {
 public:
  explicit RetentionClock(EventLoop& loop) : loop_(loop), update_time_(loop.Now()) {}

  // The result is never after the wall time.
  WallTime ReadTime();
  const proto::RetentionClockState& ReadState();
  // An invalid `state` counts as that of a new disk.
  void RestoreState(const proto::RetentionClockState& state);

 private:
  EventLoop& loop_;
  proto::RetentionClockState state_;
  TimePoint update_time_;
};

}  // namespace stripecast
