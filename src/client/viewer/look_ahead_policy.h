#pragma once

#include "base/time.h"

namespace stripecast {

// Returns whether a viewer should use look-ahead, which leaves a unit 2 s between its release and its deadline.
// `path_time` is the measured time of a handshake plus the transfer of the longest unit.
constexpr bool ShouldLookAhead(Duration path_time, bool is_enabled) {
  // What remains of the 2 s after the nodes' slack guard, which covers a failover.
  constexpr Duration kMaxPathTime = 500ms;
  constexpr Duration kHysteresis = 100ms;
  return path_time <= (is_enabled ? kMaxPathTime : kMaxPathTime - kHysteresis);
}

}  // namespace stripecast
