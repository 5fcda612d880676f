#pragma once

#include <span>

#include "base/ids.h"
#include "node/scheduling/priority.h"
#include "protocol/node_status.pb.h"

namespace stripecast {

// A node that achieves less than this share of its configured rate is short of capacity.
constexpr double kMinCapacityShare = 0.85;

// What a node concludes from the loads in its group's heartbeats. All nodes reach the same conclusions.
struct GroupLoad {
  // Work is late, and excluding one slot would not help: several nodes are late, or the reserve is in use.
  bool is_late = false;
  // In the same sense, the group is short of capacity.
  bool is_short_of_capacity = false;
  // Most slots are short of capacity, so a reconstruction is no faster than the slot that it replaces.
  bool are_most_slots_slow = false;
  // These slots reach viewers.
  SlotMask reachable_slots = 0;
  // These do so at full speed.
  SlotMask serving_slots = 0;
  // The streams that were admitted later are shed.
  AdmissionTime admission_cutoff = kNoCutoff;
};

// `loads` are those of the slots that are not suspected. See GroupLayout::IsReserveInUse.
GroupLoad SummarizeGroupLoad(std::span<const proto::NodeLoad> loads, bool is_reserve_in_use);

}  // namespace stripecast
