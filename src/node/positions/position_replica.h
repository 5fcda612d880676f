#pragma once

#include <optional>
#include <set>

#include "node/membership/membership.h"
#include "node/positions/hint_client.h"
#include "node/positions/log_witness.h"
#include "node/positions/peer_leases.h"
#include "protocol/catalog.pb.h"
#include "protocol/stream_operation.pb.h"

namespace stripecast {

// This node's copy of its group's stream records, and the RPC methods that read and write it.
//
// A node cannot tell a current disk from a stale one. After each start, each assignment to a slot and each loss of
// archived records, it therefore copies from its peers before it answers a quorum read.
//
// All peers but one suffice where a position has a spare copy (see GetPositionWriteQuorum), unless the disk is empty,
// of 0.2.0, or restored from a backup together with too many of its peers. A smaller group also needs evidence that the
// disk is not old. Otherwise the node needs the last peer. Its group must admit viewers with that peer dead, so the
// node answers meanwhile, and marks the records that may be stale.
//
// A node that is new in its slot also copies from the slot's former holders. It must wait for them if most of the group
// is new. Not thread-safe.
class PositionReplica {
 public:
  using LeaseRecall = std::function<void(std::vector<StreamId>, Callback<>)>;

  // `on_written` runs for each record that the group's owner has written, or a peer's revocation has changed. For
  // `on_rescan`, see PeerLeases.
  // `stamp` is the node's catalog stamp, and must outlive this object.
  PositionReplica(NodeContext context, Membership& membership, const proto::CatalogStamp& stamp,
                  Callback<StreamId> on_written, Callback<> on_rescan);

  // Call once, before any other method.
  void Open(Completion<> done);

  // See PositionService::FenceObserver::RecallLeases. `recall` may be empty.
  void SetLeaseRecall(LeaseRecall recall) { recall_leases_ = std::move(recall); }

  [[nodiscard]] PositionStore& store() { return store_; }
  [[nodiscard]] ClaimAcceptor& claims() { return claims_; }
  [[nodiscard]] HintClient& hints() { return hints_; }

  // Returns whether the disk has had a copy of its peers' records since the node was given its slot.
  [[nodiscard]] bool HasCopiedRecords() const;
  // See NodeStatus.position_copy_error.
  [[nodiscard]] std::string DescribeCopyFailure() const {
    return catch_up_ == nullptr || HasCopiedRecords() ? "" : catch_up_->DescribeFailure();
  }
  [[nodiscard]] bool HasRestoredLog() const { return store_.log().catch_up_mark().is_restored(); }
  // See PositionService.
  [[nodiscard]] TimePoint GetLeaseEndTime() const { return leases_.GetEndTime(); }

  // Returns null unless the owner has written the pointer of a move to `group` since this node started.
  [[nodiscard]] const proto::GroupConfig* FindDestinationGroup(GroupIndex group) const {
    const auto config = destination_groups_.find(group);
    return config == destination_groups_.end() ? nullptr : &config->second;
  }

  // Declares the record of `id` current, because its viewer has just reported its position.
  void ConfirmRecord(StreamId id) {
    if (!has_caught_up_) confirmed_ids_.insert(id);
  }

 private:
  void AddMethods();
  void HandleWrite(proto::WriteStreams request, const RpcResponder& responder);
  void HandleRead(const proto::ReadStreams& request, const RpcResponder& responder);
  void HandleScan(const proto::ScanStreams& request, const RpcResponder& responder);
  void HandleFind(const proto::FindStreams& request, const RpcResponder& responder);
  void HandleShardAccess(proto::AccessShards request, const RpcResponder& responder);
  // Returns the fields of the response to a search of `group_id` that describe this node.
  [[nodiscard]] Result<proto::StreamPage> BeginSearch(uint64_t group_id) const;
  void HandleImport(const proto::ImportStreams& request, const RpcResponder& responder);
  void RelayOperation(const proto::StreamOperation& operation, const RpcResponder& responder);

  void HandleMembershipChange();
  void HandleDataLoss();
  void StartCatchUp();
  // Marks the log as restored if a peer's `page` proves that.
  void CheckForRollback(const proto::StreamPage& page);
  // Starts a copy from each running former holder of this node's slot that has none yet.
  void ImportFromFormerHolders();
  // Returns true if this node is new in its slot, and has copied neither from the group nor from all former holders.
  [[nodiscard]] bool AwaitsFormerHolder() const;
  [[nodiscard]] bool CanAnswerReads() const;
  [[nodiscard]] std::unexpected<Error> MakeCatchUpError() const;
  // Returns true if the catch-up is complete without one of the peers.
  [[nodiscard]] bool MayOmitOnePeer() const;
  void HandleCatchUpProgress();
  void SetCatchUpMark(WallTime time);
  void AdvanceCatchUpMark();

  NodeContext context_;
  Membership& membership_;
  Callback<StreamId> on_written_;
  LeaseRecall recall_leases_;
  PositionStore store_;
  ClaimAcceptor claims_;
  HintClient hints_;
  LogWitness witness_{membership_, store_.log()};
  PeerLeases leases_;

  std::optional<std::pair<uint64_t, uint64_t>> assignment_;  // The group id and the slot's epoch.
  std::unique_ptr<PositionImporter> catch_up_;
  std::map<std::string, PositionImporter> former_holder_imports_;  // By address.
  bool has_caught_up_ = false;
  std::set<StreamId> confirmed_ids_;  // The records that are current although the node has not caught up.
  std::unique_ptr<Timer> mark_timer_;
  std::map<uint64_t, PositionImporter> imports_;  // By the source's group id.
  std::map<GroupIndex, proto::GroupConfig> destination_groups_;
  TaskGroup shard_accesses_;
  Lifetime lifetime_;
};

}  // namespace stripecast
