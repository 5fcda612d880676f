#pragma once

#include <algorithm>
#include <optional>

#include "base/ids.h"
#include "protocol/group.pb.h"

namespace stripecast {

constexpr int GetMajority(int group_size) { return (group_size / 2) + 1; }

inline std::optional<SlotIndex> FindSlot(const proto::GroupConfig& config, NodeId node) {
  for (int slot = 0; slot < config.slots_size(); ++slot) {
    if (NodeId{config.slots(slot).node_id()} == node) return slot;
  }
  return std::nullopt;
}

// Returns whether `node` holds a slot or must keep its disk as a former holder.
inline bool IsGroupMember(const proto::GroupConfig& config, NodeId node) {
  const auto is_node = [node](const auto& holder) { return NodeId{holder.node_id()} == node; };
  return std::ranges::any_of(config.slots(), [&](const proto::SlotAssignment& slot) {
    return is_node(slot) || std::ranges::any_of(slot.former_holders(), is_node);
  });
}

}  // namespace stripecast
