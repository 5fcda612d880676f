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

// Returns a disk's random reads a second: `disk_iops`, or if that is 0, those of a slow device of its `disk_mib_s`.
// Such a device is a hard disk up to the rate of the fastest ones, and an SSD above it. See journal/disk-read-cost.md.
constexpr double GetDiskIops(double disk_mib_s, double disk_iops) {
  constexpr double kMaxHardDiskMibPerSecond = 300;
  constexpr double kHardDiskIops = 100;
  constexpr double kSsdIopsPerMibPerSecond = 128;
  if (disk_iops > 0) return disk_iops;
  return disk_mib_s <= kMaxHardDiskMibPerSecond ? kHardDiskIops : kSsdIopsPerMibPerSecond * disk_mib_s;
}

// The share of each survivor's link and disk that a rebuild gets ahead of viewers' traffic that is not yet urgent.
// Admission reserves it where a spare exists or a rebuild runs.
constexpr double kRebuildShare = 0.09;

// Starts at one position of a title may fill a group in this time.
constexpr Duration kCrowdFillTime = 120s;
// See proto::StartDelay.
constexpr Duration kMaxStartDelay = kCrowdFillTime;

}  // namespace stripecast
