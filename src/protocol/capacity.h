#pragma once

#include <algorithm>

#include "base/time.h"

namespace stripecast {

// What admission and the nodes' schedulers agree on.

// Returns the payload bits that a node sends in a second. That is 1448 of 1514 bytes, less framing and
// acknowledgements, of what heartbeats, keepalives and status reports leave.
constexpr double GetLinkGoodput(double link_mbit) {
  constexpr double kMembershipMbit = 0.3;
  return 0.95e6 * (link_mbit - std::min(kMembershipMbit, link_mbit / 10));
}

// The share of each survivor's link and disk that a rebuild gets ahead of viewers' traffic that is not yet urgent.
// Admission reserves it where a spare exists or a rebuild runs.
constexpr double kRebuildShare = 0.09;

// Starts at one position of a title may fill a group in this time.
constexpr Duration kCrowdFillTime = 120s;
// See proto::StartDelay.
constexpr Duration kMaxStartDelay = kCrowdFillTime;

}  // namespace stripecast
