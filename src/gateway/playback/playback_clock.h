#pragma once

#include "base/token_bucket.h"
#include "client/viewer/stream_session.h"

namespace stripecast {

// The playhead that a gateway reports to the nodes, from one seek to the next. It defines the guaranteed rate.
//
// The playhead advances in real time through what the player has requested and the gateway has received. It jumps ahead
// for a player that waits: by `max_lead` at once, and after that by 5% of real time, however fast the player asks. It
// also skips the waits for units that were prefetched, so that the guarantee always applies to the next missing unit.
class PlaybackClock {
 public:
  struct Demand {
    Duration requested_end{};
    Duration received_end{};
    Duration target{};        // The playhead that would serve the player now.
    Duration last_release{};  // The playhead that releases the last received unit.
    bool is_held = false;     // The playhead only skips the units that were prefetched.
  };

  PlaybackClock(Duration playhead, Duration max_lead, TimePoint now);

  // Returns true if the playhead has jumped or the state has changed.
  bool Update(const Demand& demand, TimePoint now);
  // Returns the time at which the playhead stops unless the demand changes.
  [[nodiscard]] TimePoint GetNextUpdateTime() const;

  // Both are as of the last Update.
  [[nodiscard]] Duration playhead() const { return playhead_; }
  [[nodiscard]] PlaybackState state() const { return state_; }

 private:
  Duration playhead_;
  Duration limit_;
  PlaybackState state_ = PlaybackState::kStalled;
  TimePoint update_time_;
  TokenBucket lead_seconds_;
};

}  // namespace stripecast
