#pragma once

#include "base/time.h"

// The times on which loaders and nodes must agree. node/http/deadline_order_test.cc checks their order, also against
// the node's `slack_guard_s`. web/loader/transfer_policy.ts repeats the first two.
namespace stripecast {

// A loader asks the next source after this time without a byte, if the unit is also due within kFailoverSlack.
constexpr Duration kSilenceTimeout = 750ms;
constexpr Duration kFailoverSlack = 1400ms;

// Nodes take a deadline that they cannot meet for an overload, and then refuse and shed other streams, so no request
// gets an earlier one. Starts and seeks may delay a unit until `slack_guard_s` before its deadline. So an urgent
// request waits for up to the difference of the two, which must fit in a loader's failover.
constexpr Duration kMinRequestDeadline = 2s;

// A longer wait for the first frame of a start or seek counts as a stall.
constexpr Duration kMaxStartupWait = 10s;

// Chains report their failures explicitly, so their timeouts only release what a lost message leaves behind. They must
// exceed the time that the work may be queued, because a repeated request loses its rank.
constexpr Duration kScheduledChainTimeout = 6s;
constexpr Duration kUnscheduledChainTimeout = 20s;

}  // namespace stripecast
