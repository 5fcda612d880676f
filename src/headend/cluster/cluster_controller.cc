#include "headend/cluster/cluster_controller.h"

#include "headend/cluster/cluster_status.h"
#include "headend/cluster/machine_status.h"
#include "headend/cluster/node_registry.h"
#include "headend/cluster/ownership_policy.h"

namespace stripecast {
namespace {

// A head-end takes groups from live ones only after this many successful rounds, which a crash loop does not reach.
constexpr uint64_t kRebalanceRoundCount = 6;
// The head-ends' shares look uneven while only some groups are adopted. After this long, the others may be lost.
constexpr Duration kMaxAdoptionDuration = 30s;

}  // namespace

ClusterController::ClusterController(HeadendContext context, proto::HeadendRecord self, SpareDelays spare_delays,
                                     uint32_t reserved_faults)
    : context_(context),
      loop_(context.runtime.loop),
      spare_delays_(spare_delays),
      state_{.self = std::move(self),
             .keys = &context.keys,
             .get_wall_time = [this] { return loop_.GetWallTime(); },
             .start_time = loop_.Now(),
             .reserved_faults = reserved_faults},
      store_(context.store, state_.self.name(), state_.records),
      view_(loop_, state_, events_),
      node_poller_(context, state_, [this] { view_.ScheduleRefresh(); }),
      headend_poller_(context, state_, events_, [this] { view_.ScheduleRefresh(); }),
      round_timer_(loop_.CreateTimer([this] { StartRound(); })) {
  context.rpc_server.AddMethod<proto::RegisterNode>(
      Role::kServer, lifetime_.Bind(std::bind_front(&ClusterController::RegisterNode, this)));
  round_timer_->StartAfter(0s);
}

void ClusterController::StartRound() {
  round_start_time_ = loop_.Now();
  UpdateAcceptance();
  store_.ReadChanges([this, waiters = std::exchange(state_waiters_, {})](const Result<>& read) mutable {
    for (Completion<>& waiter : waiters) PostResult(loop_, Completion<>(lifetime_.Bind(std::move(waiter))), read);
    if (!read) return FinishRound(read);
    state_.last_read_time = loop_.Now();
    if (state_.records.read_count == 1) headend_poller_.PollHeadends();
    PropagateRecords();
    if (const auto unique = CheckNameIsUnique(); !unique) return FinishRound(unique);
    WriteHeartbeat();
    ApplyPolicies();
  });
}

// Its answers would be refusals of valid tokens, or tickets that no node accepts, so clients must use another head-end.
void ClusterController::UpdateAcceptance() {
  const Result<> accepted = state_.CheckCredentialsAreAccepted(loop_.Now());
  context_.api.SetAvailability(state_.HasOtherAcceptedHeadend(state_.self.name(), loop_.Now()) ? accepted : Result<>());
  if (state_.self.is_rejected() == !accepted) return;
  state_.self.set_is_rejected(!accepted);
  view_.RecordEvent(accepted ? "headend_accepted" : "headend_rejected",
                    accepted ? fmt::format("the nodes accept {} again", state_.self.name()) : accepted.error().message);
}

Result<> ClusterController::CheckNameIsUnique() const {
  const std::string& name = state_.self.name();
  if (has_written_heartbeat_ && state_.IsHeadendLive(name, loop_.Now())) {
    const proto::HeadendRecord& recorded = state_.records.headends.at(name).value;
    if (recorded.instance_id() != state_.self.instance_id()) {
      return MakeError(ErrorCode::kAlreadyExists, "the head-end at {} is also named \"{}\"; rename one",
                       recorded.rpc_address(), name);
    }
  }
  return {};
}

void ClusterController::WriteHeartbeat() {
  const std::vector<GroupIndex> unreachable_groups = node_poller_.GetUnreachableGroups();
  state_.self.mutable_unreachable_groups()->Assign(unreachable_groups.begin(), unreachable_groups.end());
  const proto::CatalogStamp& stamp = state_.get_catalog_stamp();
  state_.self.set_catalog_epoch(stamp.epoch());
  state_.self.set_catalog_sequence(stamp.writers().empty() ? 0 : stamp.writers().rbegin()->sequence());
  store_.CommitUpdate({.headends = {state_.self}}, [this](const Result<>& written) {
    // An etcd that serves only reads has refused the other heartbeats too.
    for (auto& [name, record] : state_.records.headends) {
      if (!written && record.read_index < state_.records.read_count) ++record.read_index;
    }
    FinishRound(written);
  });
}

void ClusterController::FinishRound(const Result<>& result) {
  round_timer_->StartAt(round_start_time_ + kControlInterval);
  if (result && !state_.is_metadata_available) state_.metadata_return_time = loop_.Now();
  state_.is_metadata_available = result.has_value();
  if (!result) all_groups_time_ = loop_.Now();
  consecutive_round_count_ = result ? consecutive_round_count_ + 1 : 0;
  if (std::exchange(has_logged_failure_, !result) != !result) {
    view_.RecordEvent(result ? "metadata_available" : "metadata_unavailable",
                      fmt::format("{}: {}", state_.self.name(), result ? "etcd is reachable" : result.error().message));
  }
  if (!result) view_.ScheduleRefresh();  // Reports also expire while etcd is down.
  UpdateClusterMetrics(state_, view_, loop_.Now(), loop_.GetWallTime(), context_.runtime.metrics);
  if (result) has_written_heartbeat_ = true;
}

void ClusterController::ApplyPolicies() {
  view_.RefreshView();
  const TimePoint now = loop_.Now();
  std::vector<GroupChange> changes = PlanAdoptions(state_, now);
  const bool has_all_groups = state_.CheckNoGroupIsMissing(now).has_value();
  if (has_all_groups) all_groups_time_ = now;
  const bool should_rebalance = consecutive_round_count_ >= kRebalanceRoundCount &&
                                (has_all_groups || now - all_groups_time_ > kMaxAdoptionDuration);
  std::ranges::move(PlanTakeovers(state_, now, should_rebalance), std::back_inserter(changes));
  RecordDownMachines(state_, now, spare_delays_.node);
  SparePolicy spare_policy(state_, spare_delays_, now, loop_.GetWallTime());
  for (const auto& [index, group] : view_.GetGroups()) {
    if (!group.is_owned) continue;
    if (auto change = spare_policy.PlanChange(group)) changes.push_back(std::move(*change));
  }
  // A failed commit needs no handling: the next round decides again.
  for (const GroupChange& change : changes) {
    const GroupIndex group = change.config.group();
    if (!groups_with_pending_commit_.insert(group).second) continue;
    CommitChange(change, [this, group](const Result<>&) { groups_with_pending_commit_.erase(group); });
  }
}

void ClusterController::RegisterNode(const proto::RegisterNode& request, const RpcResponder& responder) {
  if (request.group_health().is_readable() &&
      state_.FindReport(NodeId{request.properties().node_id()}, loop_.Now()) == nullptr) {
    state_.readable_report_times[request.group_health().group()] = loop_.Now();
  }
  if (!state_.is_metadata_available) return responder.Fail(MakeError(ErrorCode::kUnavailable, "etcd is unavailable"));
  if (const auto mounted = CheckMountPoint(state_, request); !mounted) {
    proto::RegistrationResult result;
    result.set_rejection(mounted.error().message);
    return responder.Reply(result);
  }
  const auto update = PlanRegistration(state_, request, spare_delays_.node, loop_.Now(), loop_.GetWallTime());
  if (!update) return responder.Fail(ForwardError(update));
  if (update->nodes.empty()) return responder.Reply(proto::RegistrationResult());
  store_.CommitUpdate(*update, [this, node = request.properties(), responder](const Result<>& committed) {
    if (!committed) return responder.Fail(ForwardError(committed));
    view_.RecordEvent("node_registered",
                      fmt::format("{} has registered from {}", node.name(), node.internal_address()));
    node_poller_.MarkNodeChanged(NodeId{node.node_id()});
    PropagateRecords();
    responder.Reply(proto::RegistrationResult());
  });
}

void ClusterController::CommitChange(const GroupChange& change, Completion<> done) {
  CommitUpdate({.nodes = change.claimed_nodes, .groups = {change.config}},
               [this, type = change.event_type, message = change.event_message,
                done = std::move(done)](Result<> committed) mutable {
                 if (committed) view_.RecordEvent(type, message);
                 done(std::move(committed));
               });
}

void ClusterController::CommitUpdate(const ClusterUpdate& update, Completion<> done) {
  store_.CommitUpdate(update, [this, done = std::move(done)](Result<> committed) mutable {
    if (committed) PropagateRecords();
    done(std::move(committed));
  });
}

void ClusterController::PropagateRecords() {
  node_poller_.PollChangedNodes();
  view_.ScheduleRefresh();
}

}  // namespace stripecast
