#pragma once

#include <set>

#include "headend/cluster/command_order.h"
#include "headend/cluster/group_change.h"
#include "headend/cluster/headend_poller.h"
#include "headend/cluster/node_poller.h"
#include "headend/cluster/spare_policy.h"
#include "headend/cluster/view_publisher.h"

namespace stripecast {

// Names the setting of a group's configuration that an operator's command has written.
struct GroupCommand {
  enum class Kind : uint8_t { kDrain, kMaintenance, kReplacement };
  Kind kind = Kind::kDrain;
  int slot = 0;  // Unused for kDrain.
};

// Makes the set of groups independent of etcd. Each guard fails with kUnavailable until the nodes have stored that set.
struct GroupGuards {
  // Runs before groups are formed, and again before their formation is acknowledged.
  std::function<void(Completion<>)> guard_formation = [](Completion<> done) { done({}); };
  // Runs after every removal check has succeeded.
  std::function<Result<>(GroupIndex, uint64_t command)> guard_removal = [](GroupIndex, uint64_t) { return Result<>(); };
  // Fails with kUnavailable unless nodes have stored that setting of the committed configuration.
  std::function<void(const proto::GroupConfig&, GroupCommand, Completion<>)> store_command =
      [](const proto::GroupConfig&, GroupCommand, Completion<> done) { done({}); };
};

// Makes the retirements of nodes independent of etcd.
struct RetirementGuards {
  // Completes when ClusterState::get_catalog_stamp has every change that was committed before this call.
  std::function<void(Completion<>)> refresh_stamp = [](Completion<> done) { done({}); };
  // Fails with kUnavailable unless the nodes have stored the retirement, which the cluster's records already have.
  std::function<void(const proto::NodeProperties&, uint64_t command, Completion<>)> store_retirement =
      [](const proto::NodeProperties&, uint64_t, Completion<> done) { done({}); };
};

// Turns a lost compare-and-swap, like any other failure of a commit, into kUnavailable, which clients retry.
inline std::unexpected<Error> MakeCommitError(const Error& error) {
  return MakeError(ErrorCode::kUnavailable, "cannot commit the change: {}; retry", error.message);
}

// One head-end's control loop. In each kControlInterval it reads etcd, writes its heartbeat and commits what the
// ownership and spare policies decide. Every write is a compare-and-swap, so a decision on stale records has no effect.
class ClusterController {
 public:
  ClusterController(HeadendContext context, proto::HeadendRecord self, SpareDelays spare_delays,
                    uint32_t reserved_faults = 0);

  [[nodiscard]] const ClusterState& state() const { return state_; }
  [[nodiscard]] const EventLog& events() const { return events_; }
  [[nodiscard]] ViewPublisher& view() { return view_; }
  [[nodiscard]] CommandOrder& commands() { return commands_; }

  [[nodiscard]] const GroupGuards& group_guards() const { return group_guards_; }
  void SetGroupGuards(GroupGuards guards) { group_guards_ = std::move(guards); }
  [[nodiscard]] const RetirementGuards& retirement_guards() const { return retirement_guards_; }
  void SetRetirementGuards(RetirementGuards guards) { retirement_guards_ = std::move(guards); }
  void SetStampSource(std::function<const proto::CatalogStamp&()> get_stamp) {
    state_.get_catalog_stamp = std::move(get_stamp);
  }

  // Runs `done` once state() includes every change that any head-end has committed before this call.
  void AwaitCurrentState(Completion<> done) { state_waiters_.push_back(std::move(done)); }

  // Runs `done` once state() has reports that the reachable holders of `config` have made after this call.
  void AwaitCurrentReports(const proto::GroupConfig& config, std::function<void()> done) {
    node_poller_.RefreshReports(config, std::move(done));
  }

  // Each writes to etcd and then sends any new configuration to the nodes.
  void CommitChange(const GroupChange& change, Completion<> done);
  void CommitUpdate(const ClusterUpdate& update, Completion<> done);

 private:
  void StartRound();
  void UpdateAcceptance();
  [[nodiscard]] Result<> CheckNameIsUnique() const;
  void WriteHeartbeat();
  void FinishRound(const Result<>& result);
  void ApplyPolicies();
  void RegisterNode(const proto::RegisterNode& request, const RpcResponder& responder);
  void PropagateRecords();

  HeadendContext context_;
  EventLoop& loop_;
  SpareDelays spare_delays_;
  ClusterState state_;
  EventLog events_;
  ClusterStore store_;
  ViewPublisher view_;
  NodePoller node_poller_;
  HeadendPoller headend_poller_;
  GroupGuards group_guards_;
  RetirementGuards retirement_guards_;
  CommandOrder commands_{context_, state_};

  std::unique_ptr<Timer> round_timer_;
  std::vector<Completion<>> state_waiters_;
  TimePoint round_start_time_;
  uint64_t consecutive_round_count_ = 0;
  // Of the last round that failed or in which no group was missing.
  TimePoint all_groups_time_ = loop_.Now();
  bool has_written_heartbeat_ = false;
  bool has_logged_failure_ = false;
  std::set<GroupIndex> groups_with_pending_commit_;
  Lifetime lifetime_;
};

}  // namespace stripecast
