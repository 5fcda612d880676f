#include "headend/cluster/headend_poller.h"

namespace stripecast {

HeadendPoller::HeadendPoller(HeadendContext context, ClusterState& state, EventLog& events, Callback<> on_report)
    : context_(context),
      state_(state),
      events_(events),
      on_report_(std::move(on_report)),
      timer_(context.runtime.loop.CreateTimer([this] { PollHeadends(); })) {
  context.rpc_server.AddMethod<proto::PollHeadend>(
      Role::kServer, lifetime_.Bind([this](const proto::PollHeadend& poll, const RpcResponder& responder) {
        if (poll.name() == state_.self.name()) return responder.Reply(MakeReport(poll));
        responder.Fail(MakeError(ErrorCode::kNotFound, "this is head-end {}, not {}", state_.self.name(), poll.name()));
      }));
}

void HeadendPoller::PollHeadends() {
  timer_->StartAfter(kControlInterval);
  const TimePoint now = context_.runtime.loop.Now();
  if (now - std::exchange(state_.last_poll_time, now).value_or(now) > kMaxPollGap) state_.wake_time = now;
  for (const auto& [name, record] : state_.records.headends) {
    if (name == state_.self.name() || record.value.is_retired()) continue;
    proto::PollHeadend poll;
    poll.set_name(name);
    poll.set_last_event_unix_us(events_.GetLastEventTime(name));
    poll.set_needs_all_events(!state_.headend_response_times.contains(name));
    context_.rpc_client.Call<proto::HeadendReport>(record.value.rpc_address(), poll, kReportTimeout,
                                                   lifetime_.Bind([this, name](Result<proto::HeadendReport> report) {
                                                     if (report) ApplyReport(name, std::move(*report));
                                                   }));
  }
}

proto::HeadendReport HeadendPoller::MakeReport(const proto::PollHeadend& poll) const {
  // The receiver treats a report as new, so one that will soon time out here is omitted.
  const TimePoint expiry_check_time = context_.runtime.loop.Now() + (kReportTimeout / 2);
  proto::HeadendReport report;
  for (const proto::GroupConfig* config : state_.GetGroupConfigs()) {
    if (!state_.OwnsGroup(*config)) continue;
    for (const proto::NodeReport* node : state_.GetGroupReports(*config, expiry_check_time)) {
      // A report that was relayed twice could circulate as a new one for good.
      const NodeObservation& observation = state_.nodes.at(NodeId{node->node_id()});
      if (observation.receive_time == observation.direct_receive_time) *report.add_nodes() = *node;
    }
    const auto admission = state_.admission.find(config->group());
    if (admission == state_.admission.end()) continue;
    auto& group = *report.add_groups();
    group.set_group(config->group());
    *group.mutable_admission() = admission->second;
  }
  for (auto& event : poll.needs_all_events() ? events_.GetRecentEvents()
                                             : events_.GetEventsAfter(state_.self.name(), poll.last_event_unix_us())) {
    *report.add_events() = std::move(event);
  }
  report.set_recent_unavailable_count(state_.unavailable_starts.GetCount(context_.runtime.loop.Now()));
  return report;
}

void HeadendPoller::ApplyReport(const std::string& name, proto::HeadendReport report) {
  const TimePoint now = context_.runtime.loop.Now();
  state_.headend_response_times[name] = now;
  for (proto::NodeReport& node : *report.mutable_nodes()) {
    // A deposed owner that cannot read etcd may not know yet.
    const proto::GroupConfig* config = state_.FindReportedGroup(node);
    if (config != nullptr && state_.OwnsGroup(*config) && node.owner_term() <= config->owner().term()) continue;
    NodeObservation& observation = state_.nodes[NodeId{node.node_id()}];
    if (observation.receive_time == observation.direct_receive_time &&
        now - observation.receive_time < kReportTimeout / 2) {
      continue;  // Only a direct report has the configuration that this head-end lacks.
    }
    observation.report = std::move(node);
    observation.receive_time = now;
  }
  for (const auto& group : report.groups()) state_.admission[group.group()] = group.admission();
  for (proto::ClusterEvent& event : *report.mutable_events()) {
    if (event.headend().empty()) event.set_headend(name);
    events_.MergeEvent(std::move(event));
  }
  state_.peer_unavailable_counts[name] = report.recent_unavailable_count();
  on_report_();
}

}  // namespace stripecast
