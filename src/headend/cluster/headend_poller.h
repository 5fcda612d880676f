#pragma once

#include "headend/cluster/cluster_state.h"
#include "headend/cluster/event_log.h"
#include "headend/headend_context.h"

namespace stripecast {

// Exchanges node reports, admission figures and events with the other head-ends, so that each has the whole view while
// each node answers only one of them.
class HeadendPoller {
 public:
  HeadendPoller(HeadendContext context, ClusterState& state, EventLog& events, Callback<> on_report);

  // Polls now and then once in each kControlInterval.
  void PollHeadends();

 private:
  [[nodiscard]] proto::HeadendReport MakeReport(const proto::PollHeadend& poll) const;
  void ApplyReport(const std::string& name, proto::HeadendReport report);

  HeadendContext context_;
  ClusterState& state_;
  EventLog& events_;
  Callback<> on_report_;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace stripecast
