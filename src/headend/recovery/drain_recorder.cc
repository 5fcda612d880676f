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
  const CatalogStore::StateEdit set_flag = [config](CatalogStore::StateDraft& draft) {
    for (proto::GroupEntry& entry : *draft.state.mutable_stamp()->mutable_groups()) {
      if (entry.group_id() != config.group_id() || entry.drain_command() >= config.drain_command()) continue;
      entry.set_drain_command(config.drain_command());
      entry.set_is_draining(config.is_draining());
    }
    return Result<>();
  };
  Result<> result = co_await CallAsync(&CatalogStore::UpdateState, context_.store, set_flag);
  if (result) result = co_await CallAsync(&RollbackDetector::ConfirmState, detector_);
  if (result) result = detector_.CheckQuorum();
  if (!result) co_return result;
  const proto::GroupEntry* entry = FindGroupEntry(context_.store.state().stamp(), config.group());
  if (entry != nullptr && entry->drain_command() >= config.drain_command()) co_return {};
  co_return MakeError(ErrorCode::kUnavailable, "no majority of the nodes of group {} has stored its drain flag; retry",
                      config.group());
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
  for (const proto::GroupEntry& entry : context_.store.state().stamp().groups()) {
    const GroupView* group = context_.cluster.FindGroup(entry.group());
    if (group == nullptr || !group->is_owned || group->config.group_id() != entry.group_id() ||
        group->config.drain_command() >= entry.drain_command()) {
      continue;
    }
    // The view may be older than the record, on whose revision the commit is conditional.
    const proto::GroupConfig* recorded = controller_.state().records.FindGroup(entry.group());
    if (recorded == nullptr || HashGroupConfig(*recorded) != HashGroupConfig(group->config)) continue;
    GroupChange change = PlanDrain(*group, entry.is_draining());
    change.config.set_drain_command(entry.drain_command());
    commits_.AddTask(CallAsync(&ClusterController::CommitChange, controller_, change));
  }
}

}  // namespace stripecast
