#include "headend/recovery/drain_recorder.h"

#include "base/task_completion.h"
#include "headend/cluster/operator_requests.h"
#include "io/loop_tasks.h"
#include "protocol/catalog_stamp.h"
#include "protocol/group_config.h"

namespace stripecast {
namespace {

constexpr Duration kMajorityTimeout = 1s;
constexpr Duration kMajorityPollInterval = 5ms;

}  // namespace

void DrainRecorder::StoreDrain(const proto::GroupConfig& config, Completion<> done) {
  calls_.AddTask(ReportCompletion(StoreOnNodes(config), std::move(done)));
}

Task<> DrainRecorder::StoreOnNodes(proto::GroupConfig config) {
  const TimePoint deadline = context_.loop.Now() + kMajorityTimeout;
  while (context_.loop.Now() < deadline) {
    if (IsStoredByMajority(config)) co_return {};
    co_await SleepFor(context_.loop, kMajorityPollInterval);
  }
  proto::StampEntry drain = MakeStampEntry({proto::StampEntry::DRAIN, config.group_id()}, config.drain_command());
  drain.set_is_enabled(config.is_draining());
  const CatalogStore::StateEdit add_drain = [drain](CatalogStore::StateDraft& draft) {
    MergeStampEntry(*draft.state.mutable_stamp(), drain);
    return Result<>();
  };
  co_return co_await detector_.UpdateDurableState(add_drain);
}

// A report lacks a configuration if that equals the head-end's record.
bool DrainRecorder::IsStoredByMajority(const proto::GroupConfig& config) const {
  const auto has_command = [&config](const proto::NodeReport* report) {
    return report->config_version() >= config.version() &&
           (!report->has_config() || report->config().drain_command() >= config.drain_command());
  };
  return std::ranges::count_if(controller_.state().GetGroupReports(config, context_.loop.Now()), has_command) >=
         GetMajority(config.slots_size());
}

void DrainRecorder::RestoreDrains() {
  if (commits_.running_count() != 0) return;
  for (const auto& [index, group] : context_.cluster.GetGroups()) {
    const proto::StampEntry& drain =
        GetStampEntry(context_.store.state().stamp(), {proto::StampEntry::DRAIN, group.config.group_id()});
    if (!group.is_owned || group.config.drain_command() >= drain.command()) continue;
    // The view may be older than the record, on whose revision the commit is conditional.
    const proto::GroupConfig* recorded = controller_.state().records.FindGroup(index);
    if (recorded == nullptr || HashGroupConfig(*recorded) != HashGroupConfig(group.config)) continue;
    GroupChange change = PlanDrain(group, drain.is_enabled());
    change.config.set_drain_command(drain.command());
    commits_.AddTask(CallAsync(&ClusterController::CommitChange, controller_, change));
  }
}

}  // namespace stripecast
