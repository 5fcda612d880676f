#pragma once

#include <optional>

#include "node/membership/membership.h"
#include "node/position/position_importer.h"

namespace stripecast {

// This node's copy of its group's stream records, and the RPC methods that read and write it.
//
// A node cannot tell a current disk from a stale one. After each start, each assignment to a slot and each loss of
// archived records, it therefore copies from its peers before it answers a quorum read. Not thread-safe.
class PositionReplica {
 public:
  // `on_written` runs for each record that the group's owner has written.
  PositionReplica(NodeContext context, Membership& membership, Callback<StreamId> on_written);

  // Call once, before any other method.
  void Open(Completion<> done);

  [[nodiscard]] PositionStore& store() { return store_; }

  // Fails unless this node holds a slot of the fence's group and knows of no later term.
  [[nodiscard]] Result<> CheckOwner(const proto::OwnerFence& fence) const;

 private:
  void AddMethods();
  void HandleWrite(const proto::WriteStreams& request, const RpcResponder& responder);
  void HandleRead(const proto::ReadStreams& request, const RpcResponder& responder);
  void HandleScan(const proto::ScanStreams& request, const RpcResponder& responder);
  void HandleImport(const proto::ImportStreams& request, const RpcResponder& responder);

  void HandleMembershipChange();
  void HandleDataLoss();
  void StartCatchUp();
  [[nodiscard]] bool HasCaughtUp();
  void AdvanceCatchUpMark();

  NodeContext context_;
  Membership& membership_;
  Callback<StreamId> on_written_;
  PositionStore store_;

  std::optional<std::pair<uint64_t, uint64_t>> assignment_;  // The group id and the slot's epoch.
  std::unique_ptr<PositionImporter> catch_up_;
  TimePoint catch_up_start_time_;
  std::unique_ptr<Timer> mark_timer_;
  std::map<uint64_t, PositionImporter> imports_;  // By the source's group id.
  Lifetime lifetime_;
};

}  // namespace stripecast
