#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "headend/cluster/cluster_view.h"
#include "protocol/membership.pb.h"

namespace stripecast {

// A decision about one group, to be written by compare-and-swap.
struct GroupChange {
  // Starts the version that follows `current`. `type` and `description` make the event that a commit records.
  GroupChange(proto::GroupConfig current, std::string type, std::string_view description);

  // Starts a new term under `headend`.
  // Admission reads `reserved_faults` when a term begins, so it changes only here.
  void SetOwner(const proto::HeadendRecord& headend, uint32_t reserved_faults);
  // Gives `slot` to `node` under a new epoch. Its previous holder, if any, becomes a former holder.
  void AssignSlot(int slot, const proto::NodeProperties& node, bool is_eviction = false);

  proto::GroupConfig config;
  // Their records are rewritten in the same transaction, so that two groups cannot claim one node.
  std::vector<proto::NodeRecord> claimed_nodes;
  std::string event_type;
  std::string event_message;
};

// Both return a time of this head-end's clock.
inline WallTime GetMaintenanceEnd(const proto::SlotAssignment& slot, Duration peer_clock_offset) {
  return WallTime(std::chrono::seconds(slot.maintenance_end_unix_s())) - peer_clock_offset;
}
inline WallTime GetMaintenanceEnd(const GroupView& group, int slot) {
  return GetMaintenanceEnd(group.config.slots(slot), group.slots[slot].peer_clock_offset);
}

// Copies the name, failure domain and addresses of `node` to `slot`, and returns whether any of them differed.
bool CopyNodeProperties(const proto::NodeProperties& node, proto::SlotAssignment& slot);

}  // namespace stripecast
