#include "headend/cluster/node_poller.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>

#include "protocol/group_config.h"

namespace stripecast {
namespace {

constexpr uint32_t kUnreachableIntervalCount = 2;
constexpr Duration kObservationRetention = 1min;
constexpr Duration kMaxRecordAge = 3s;
constexpr double kRateSampleWeight = 0.2;

void UpdateObservation(proto::NodeReport report, TimePoint now, NodeObservation& observation) {
  const uint64_t previous_bytes = observation.report.status().storage().rebuild_done_bytes();
  const uint64_t current_bytes = report.status().storage().rebuild_done_bytes();
  if (previous_bytes > 0 && current_bytes >= previous_bytes) {
    const double sample = static_cast<double>(current_bytes - previous_bytes) /
                          ToSeconds(std::max(now - observation.receive_time, kControlInterval));
    const double previous_rate = observation.report.rebuild_bytes_per_second();
    report.set_rebuild_bytes_per_second(previous_rate > 0 ? std::lerp(previous_rate, sample, kRateSampleWeight)
                                                          : sample);
  }
  observation = {std::move(report), now, now};
}

bool MayRebuild(NodeId id, const proto::GroupConfig* assigned_config) {
  const auto slot = assigned_config == nullptr ? std::nullopt : FindSlot(*assigned_config, id);
  return !slot || assigned_config->slots(static_cast<int>(*slot)).needs_rebuild();
}

}  // namespace

NodePoller::NodePoller(HeadendContext context, ClusterState& state, Callback<> on_report)
    : context_(context),
      state_(state),
      on_report_(std::move(on_report)),
      timer_(context.runtime.loop.CreateTimer([this] { RunInterval(); })) {
  timer_->StartAfter(kControlInterval);
}

std::vector<GroupIndex> NodePoller::GetUnreachableGroups() const {
  std::vector<GroupIndex> groups;
  for (const auto& [group, count] : unreachable_interval_counts_) {
    if (count >= kUnreachableIntervalCount) groups.push_back(group);
  }
  return groups;
}

void NodePoller::RunInterval() {
  timer_->StartAfter(kControlInterval);
  const TimePoint now = context_.runtime.loop.Now();
  auto previous_counts = std::exchange(unreachable_interval_counts_, {});
  for (const proto::GroupConfig* config : state_.GetGroupConfigs()) {
    if ((state_.OwnsGroup(*config) || previous_counts.contains(config->group())) &&
        !state_.CanServeGroup(*config, now)) {
      unreachable_interval_counts_[config->group()] = previous_counts[config->group()] + 1;
    }
  }
  std::erase_if(state_.nodes, [&](const auto& node) {
    return now - node.second.receive_time > kObservationRetention && state_.records.FindNode(node.first) == nullptr;
  });
  std::erase_if(failed_nodes_, [this](NodeId id) { return !sent_versions_.contains(id); });
  sent_versions_.clear();
  PollChangedNodes();
}

void NodePoller::PollChangedNodes() {
  absl::flat_hash_set<NodeId> holders;
  absl::flat_hash_map<NodeId, const proto::GroupConfig*> former_configs;
  for (const proto::GroupConfig* config : state_.GetGroupConfigs()) {
    const bool should_poll = ShouldPollGroup(*config);
    for (const auto& slot : config->slots()) {
      const NodeId id{slot.node_id()};
      holders.insert(id);
      for (const auto& former : slot.former_holders()) former_configs[NodeId{former.node_id()}] = config;
      if (!should_poll) continue;
      const proto::NodeProperties* node = state_.records.FindNode(id);
      PollNode(id, node != nullptr ? node->internal_address() : slot.internal_address(), config);
    }
  }
  for (const auto& [name, record] : state_.records.nodes) {
    const proto::NodeProperties& node = record.value.properties();
    if (record.value.is_retired() || holders.contains(NodeId{node.node_id()})) continue;
    PollNode(NodeId{node.node_id()}, node.internal_address(), former_configs[NodeId{node.node_id()}]);
  }
}

bool NodePoller::ShouldPollGroup(const proto::GroupConfig& config) const {
  const std::string& owner_name = config.owner().name();
  if (owner_name == state_.self.name() || unreachable_interval_counts_.contains(config.group())) return true;
  // Without etcd, this head-end may claim the group from an owner that answers, but has restarted or lost its nodes.
  const auto lacks_relayed_report = [this](const proto::SlotAssignment& slot) {
    const auto node = state_.nodes.find(NodeId{slot.node_id()});
    return node == state_.nodes.end() || node->second.receive_time == node->second.direct_receive_time ||
           context_.runtime.loop.Now() - node->second.receive_time > 2 * kControlInterval;
  };
  if (!state_.is_metadata_available && std::ranges::any_of(config.slots(), lacks_relayed_report)) return true;
  const auto owner = state_.records.headends.find(owner_name);
  return owner == state_.records.headends.end() ||
         state_.GetHeadendSilence(owner_name, context_.runtime.loop.Now()) > 2 * kControlInterval ||
         std::ranges::count(owner->second.value.unreachable_groups(), config.group()) != 0;
}

void NodePoller::RefreshReports(const proto::GroupConfig& config, std::function<void()> done) {
  const auto pending_count = std::make_shared<int>(1);
  const auto count_answer = [pending_count, done = std::move(done)] {
    if (--*pending_count == 0) done();
  };
  for (const proto::SlotAssignment& slot : config.slots()) {
    const NodeId id{slot.node_id()};
    if (state_.FindReport(id, context_.runtime.loop.Now()) == nullptr) continue;
    const proto::NodeProperties* node = state_.records.FindNode(id);
    ++*pending_count;
    MarkNodeChanged(id);
    PollNode(id, node != nullptr ? node->internal_address() : slot.internal_address(), &config, count_answer);
  }
  count_answer();
}

void NodePoller::PollNode(NodeId id, const std::string& address, const proto::GroupConfig* assigned_config,
                          std::function<void()> on_answered) {
  const uint64_t version = assigned_config != nullptr ? assigned_config->version() : 0;
  const auto [sent_version, is_first] = sent_versions_.try_emplace(id, version);
  if (!is_first && std::exchange(sent_version->second, version) == version) return;

  if (MayRebuild(id, assigned_config) && !failed_nodes_.contains(id) &&
      state_.FindReport(id, context_.runtime.loop.Now()) == nullptr) {
    state_.awaited_nodes.insert(id);
  }
  const auto observation = state_.nodes.find(id);
  const proto::NodeReport& report =
      observation != state_.nodes.end() ? observation->second.report : proto::NodeReport::default_instance();
  const proto::GroupConfig* reported_config = state_.FindReportedGroup(report);
  proto::PollNode poll;
  poll.set_node_id(std::to_underlying(id));
  const proto::NodeProperties* recorded_properties = state_.records.FindNode(id);
  // Without etcd, this head-end cannot tell whether the node's record still exists there. After a loss of etcd, a node
  // may have registered before the stamp showed its mount point.
  const bool are_records_stale = context_.runtime.loop.Now() - state_.last_read_time > kMaxRecordAge;
  poll.set_needs_registration(recorded_properties == nullptr || state_.LacksListedMount(*recorded_properties) ||
                              are_records_stale);
  if (!are_records_stale && report.group_id() != 0 && state_.IsFormationLost(report)) {
    poll.set_lost_group_id(report.group_id());
  }
  if (recorded_properties != nullptr) poll.set_recorded_properties_hash(HashNodeProperties(*recorded_properties));
  if (reported_config != nullptr) poll.set_known_config_hash(HashGroupConfig(*reported_config));
  // A node must learn that it has left its previous group before it accepts another.
  if (reported_config != nullptr && reported_config->version() > report.config_version()) {
    *poll.mutable_config() = *reported_config;
  } else if (assigned_config != nullptr && assigned_config != reported_config) {
    *poll.mutable_config() = *assigned_config;
  }
  context_.rpc_client.Call<proto::NodeReport>(
      address, poll, kReportTimeout,
      lifetime_.Bind([this, id, on_answered = std::move(on_answered)](Result<proto::NodeReport> response) {
        HandleResponse(id, std::move(response));
        if (on_answered) on_answered();
      }));
}

void NodePoller::HandleResponse(NodeId id, Result<proto::NodeReport> response) {
  const TimePoint now = context_.runtime.loop.Now();
  state_.awaited_nodes.erase(id);
  state_.rejected_poll_times.erase(id);
  if (!response && response.error().code == ErrorCode::kUnauthenticated) state_.rejected_poll_times[id] = now;
  if (response) {
    failed_nodes_.erase(id);
    UpdateObservation(std::move(*response), now, state_.nodes[id]);
    return on_report_();
  }
  failed_nodes_.insert(id);
  // A refused connection shows before the timeout that the last report is obsolete. A relayed report stays valid.
  const auto node = state_.nodes.find(id);
  if (response.error().code != ErrorCode::kTimeout && node != state_.nodes.end() &&
      node->second.receive_time == node->second.direct_receive_time) {
    node->second.receive_time -= kReportTimeout;
  }
}

}  // namespace stripecast
