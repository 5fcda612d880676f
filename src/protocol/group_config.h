#pragma once

#include <algorithm>
#include <optional>

#include "base/checksum.h"
#include "base/hash.h"
#include "base/ids.h"
#include "erasure/group_layout.h"
#include "erasure/quorum_policy.h"
#include "protocol/catalog.pb.h"
#include "protocol/group.pb.h"
#include "protocol/membership.pb.h"

namespace stripecast {

inline ErasureScheme GetErasureScheme(const proto::GroupConfig& config) {
  return ErasureScheme(config.slots_size(), config.parity_count());
}
inline ErasureScheme GetErasureScheme(const proto::ReplicaInfo& replica) {
  return ErasureScheme(replica.group_size(), replica.parity_count());
}
inline GroupLayout GetGroupLayout(const proto::GroupConfig& config) {
  return GroupLayout(GetErasureScheme(config), config.reserved_faults());
}
inline QuorumPolicy GetQuorumPolicy(const proto::GroupConfig& config) { return QuorumPolicy(GetErasureScheme(config)); }

// Returns the votes that decide a suspicion or an ownership, whatever the group's ErasureScheme.
constexpr int GetMajority(int group_size) { return (group_size / 2) + 1; }

inline std::optional<SlotIndex> FindSlot(const proto::GroupConfig& config, NodeId node) {
  for (int slot = 0; slot < config.slots_size(); ++slot) {
    if (NodeId{config.slots(slot).node_id()} == node) return slot;
  }
  return std::nullopt;
}

// `source` is a SlotAssignment, NodeProperties or a PeerHeartbeat.
bool HasSameAddresses(const auto& source, const proto::SlotAssignment& slot) {
  return slot.internal_address() == source.internal_address() && slot.viewer_address() == source.viewer_address() &&
         slot.public_url() == source.public_url();
}

// Returns whether the addresses of `slot` have changed.
bool CopyAddresses(const auto& source, proto::SlotAssignment& slot) {
  if (HasSameAddresses(source, slot)) return false;
  slot.set_internal_address(source.internal_address());
  slot.set_viewer_address(source.viewer_address());
  slot.set_public_url(source.public_url());
  return true;
}

// Returns whether `node` holds a slot or must keep its disk as a former holder.
inline bool IsGroupMember(const proto::GroupConfig& config, NodeId node) {
  const auto is_node = [node](const auto& holder) { return NodeId{holder.node_id()} == node; };
  return std::ranges::any_of(config.slots(), [&](const proto::SlotAssignment& slot) {
    return is_node(slot) || std::ranges::any_of(slot.former_holders(), is_node);
  });
}

inline uint64_t GetLastAssignmentEpoch(const proto::GroupConfig& config) {
  uint64_t epoch = 0;
  for (const auto& slot : config.slots()) epoch = std::max(epoch, slot.epoch());
  return epoch;
}

// Returns whether `config` lacks the effect of an operator's command on `other`.
inline bool LacksCommand(const proto::GroupConfig& config, const proto::GroupConfig& other) {
  for (int slot = 0; slot < std::min(config.slots_size(), other.slots_size()); ++slot) {
    if (config.slots(slot).command() < other.slots(slot).command()) return true;
  }
  return config.drain_command() < other.drain_command();
}

// Copies to `config` the drain flag and the maintenance periods that later commands have set in `other`.
inline void MergeCommands(const proto::GroupConfig& other, proto::GroupConfig& config) {
  if (config.drain_command() < other.drain_command()) {
    config.set_drain_command(other.drain_command());
    config.set_is_draining(other.is_draining());
  }
  for (int slot = 0; slot < std::min(config.slots_size(), other.slots_size()); ++slot) {
    proto::SlotAssignment& assignment = *config.mutable_slots(slot);
    if (assignment.command() >= other.slots(slot).command()) continue;
    assignment.set_command(other.slots(slot).command());
    assignment.set_request_hash(other.slots(slot).request_hash());
    if (assignment.node_id() != other.slots(slot).node_id()) continue;
    assignment.set_maintenance_end_unix_s(other.slots(slot).maintenance_end_unix_s());
  }
}

// Returns whether `config` lacks an assignment, a term or a command of `other`. After a rollback of etcd, it may do so
// with any version. A removal reverts nothing.
inline bool WouldRevertConfig(const proto::GroupConfig& config, const proto::GroupConfig& other) {
  return !config.slots().empty() && (GetLastAssignmentEpoch(config) < GetLastAssignmentEpoch(other) ||
                                     config.owner().term() < other.owner().term() || LacksCommand(config, other));
}

// Distinguishes configurations that were given one version before and after a rollback of etcd. It omits the addresses.
inline uint64_t HashGroupConfig(const proto::GroupConfig& config) {
  uint64_t hash = MixHash(MixHash(config.version(), config.owner().instance_id()), config.is_draining() ? 1 : 0);
  for (const auto& slot : config.slots()) hash = MixHash(MixHash(hash, slot.node_id()), slot.command());
  return MixHash(hash, config.drain_command());
}

inline uint64_t HashNodeProperties(const proto::NodeProperties& properties) {
  return ComputeChecksum(AsBytes(properties.SerializeAsString()));
}

}  // namespace stripecast
