#pragma once

#include <map>
#include <set>

#include "headend/recovery/rollback_detector.h"
#include "protocol/page_budget.h"

namespace stripecast {

// Waits for every node of `group`, and fails unless a write quorum has stored the markers.
Task<> PutMarkers(RpcClient& client, const proto::GroupConfig& group, proto::PutMarkersRequest request);

// It is the same for each command, so that a node keeps one such tombstone for a title.
ReplicaId MakeRightsTombstoneId(const proto::TitleRecord& title, const proto::GroupConfig& group);
// Returns a tombstone without a replica, which gives `group` the rights and the preparation of `title`. It withdraws no
// version: while IsWithdrawalPending holds, it names the earliest replaced one, which any later version overrides.
proto::ReplicaMarker MakeRightsTombstone(proto::TitleRecord title, const proto::GroupConfig& group);

// Delivers commit markers and tombstones to the nodes. A marker stays pending in the catalog until every current holder
// of a slot has it, so delivery survives the failure of nodes and head-ends.
//
// The nodes' markers must describe a valid catalog at every moment, since etcd may be lost at any. So a marker is sent
// only from a confirmed state, and one that withdraws a replica only after its successor's is on a write quorum.
// A replaced version is withdrawn only while its successor is readable, and has each prepared copy that it can get.
// Until then the replacement is not acknowledged, and the loss of the successor's group reinstates the old version.
class MarkerSender {
 public:
  MarkerSender(const CatalogContext& context, RollbackDetector& detector) : context_(context), detector_(detector) {}

  // Returns whether a node may be given the present marker of `replica`.
  [[nodiscard]] bool IsSendable(const proto::TitleRecord& title, const proto::ReplicaRecord& replica) const;
  // Returns whether a pending marker of an owned group waits for RollbackDetector::ConfirmState.
  [[nodiscard]] bool NeedsConfirmation() const;

  // Sends each node of the owned groups the pending markers that it has not acknowledged. Call it periodically.
  // The work of one call is bounded, so a backlog delays neither heartbeats nor other updates for long.
  void SendPendingMarkers();

  // Makes one attempt to send the pending markers of `title`, the present record, in any group. It succeeds once the
  // publication or deletion of the last version, and the withdrawal of all others, would survive the loss of etcd.
  // With `is_media_change`, it also fails while IsTrackChangePending holds. Without it, a replaced version that must
  // stay is no failure, and its groups get a MakeRightsTombstone instead of the withdrawal.
  Task<> SendTitleMarkers(proto::TitleRecord title, bool is_media_change);
  // Does the same, but succeeds only once the title's preparation would survive that loss too. One group with
  // each part suffices, because a restore reads every group and takes the count of the latest marker.
  Task<> StorePreparation(proto::TitleRecord title);

 private:
  struct Delivery {
    uint64_t revision = 0;
    std::set<uint64_t> acknowledging_node_ids;
  };
  struct GroupDeliveries {
    std::map<TitleId, std::map<ReplicaId, Delivery>> by_title;
    TitleId next_title_id{};  // Where the next scan of the group's pending titles starts.
  };
  // A write quorum has the marker of `revision`.
  struct Receipt {
    ReplicaId replica_id;
    uint64_t revision;
    bool is_on_every_node;
  };
  struct Batch {
    proto::PutMarkersRequest request;
    PageBudget budget;
  };
  using Requests = std::map<SlotIndex, Batch>;

  // Fails with kUnavailable while a replaced version must stay, because its successor is not readable and may be
  // abandoned, or has yet to get its prepared copies.
  [[nodiscard]] Result<> CheckSuccessor(const proto::TitleRecord& title) const;
  // Returns whether the current version lacks a prepared copy that is worth waiting for.
  [[nodiscard]] bool MayGetFurtherCopy(const proto::TitleRecord& title) const;
  [[nodiscard]] bool IsConfirmed(const proto::TitleRecord& title) const;
  // Sends the pending markers of the serving replicas, or of the others, and clears `needs_marker_quorum` in `title`
  // for those that reach a write quorum.
  Task<> SendToAllGroups(proto::TitleRecord& title, const proto::CatalogStamp& stamp, bool is_serving);
  // Stores a MakeRightsTombstone in each group that would serve a replaced version after a loss of etcd.
  Task<> SendRightsToPredecessors(proto::TitleRecord title, proto::CatalogStamp stamp);
  // `group_count` groups share the work of one call.
  void SendGroupMarkers(const GroupView& group, size_t group_count);
  // Adds the pending markers of `title` to `requests`, or records their delivery. Returns whether the title now waits
  // for a node that answers or for etcd.
  bool AdvanceTitle(const GroupView& group, const proto::TitleRecord& title, Requests& requests);
  void SendRequest(const std::string& address, const proto::PutMarkersRequest& request);
  void RecordReceipts(const proto::TitleRecord& title, std::vector<Receipt> receipts);

  const CatalogContext& context_;
  RollbackDetector& detector_;
  std::map<GroupIndex, GroupDeliveries> deliveries_;
  std::set<uint64_t> recording_title_ids_;
  GroupIndex last_recording_group_ = 0;
  bool has_unconfirmed_title_ = false;  // In the last scan.
  // For each node that has a request in progress or has failed one: when the next may be sent.
  std::map<uint64_t, TimePoint> next_send_times_;
  // By title id and version: since when no group has been able to take a prepared copy that it lacks.
  mutable std::map<std::pair<uint64_t, uint64_t>, TimePoint> no_target_times_;
  Lifetime lifetime_;
};

}  // namespace stripecast
