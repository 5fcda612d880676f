#pragma once

#include "base/time.h"

namespace stripecast {

// A gateway counts a lease from the time at which it sent the request. A node delays the acknowledgement of a
// revocation for up to this time, so it must stay below the timeout of the owner's writes.
constexpr Duration kGatewayLeaseDuration = 1500ms;
constexpr Duration kGatewayLeaseInterval = 500ms;
// The longest WatchUpdate.hold_ms.
constexpr Duration kMaxStreamHold = 30min;

}  // namespace stripecast
