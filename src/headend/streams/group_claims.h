#pragma once

#include <optional>
#include <vector>

#include "base/task.h"
#include "headend/streams/stream_context.h"
#include "protocol/group_claim.pb.h"

namespace stripecast {

// Decides for which groups this head-end performs stream operations: those that it owns, and those that it has claimed.
//
// A new term needs etcd. A head-end without etcd therefore claims a group whose nodes have had no request from its
// owner for kClaimTimeout. A claim is a number within the present term; once a read quorum has stored it, no request
// with a lower one completes. The configured owner starts with number 0, and takes the group back with a higher claim
// when it finds itself superseded. A new term ends all claims. A claim gives no right to change the catalog or the
// group's configuration. Not thread-safe.
class GroupClaims {
 public:
  // Runs with the number under which this head-end now serves the group, or with nullopt. Either ends the previous one.
  using Observer = Callback<GroupIndex, std::optional<uint64_t>>;

  GroupClaims(StreamContext context, Observer observer);

  // An observer for ClusterView::AddOwnershipObserver.
  void HandleOwnership(GroupIndex group, bool is_owned);

  [[nodiscard]] bool IsHeld(GroupIndex group) const;
  // Returns the RPC address of the head-end that serves the group: its owner, or while etcd is down, the one that
  // its nodes have named last.
  [[nodiscard]] const std::string& GetHolderAddress(const proto::GroupConfig& config) const;

 private:
  struct GroupState {
    std::optional<uint64_t> held_number;
    uint64_t highest_number = 0;       // That any node has reported.
    proto::ClaimStatus latest_status;  // By term and number.
    std::optional<Task<>> update;
  };

  void StartUpdates();
  Task<> UpdateClaim(GroupIndex group);
  // Sends a request for the claim `number` to all nodes of `group`, or to a random one. Returns the answers.
  Task<std::vector<proto::ClaimStatus>> CallNodes(GroupIndex group, proto::ClaimGroup::Kind kind, uint64_t number,
                                                  bool calls_all);
  void SetHeldNumber(GroupIndex group, std::optional<uint64_t> number);

  StreamContext context_;
  Observer observer_;
  std::map<GroupIndex, GroupState> states_;  // Of the present terms.
  std::unique_ptr<Timer> timer_;
};

}  // namespace stripecast
