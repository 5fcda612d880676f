#include "headend/recovery/command_recorder.h"

#include "base/task_completion.h"
#include "io/loop_tasks.h"
#include "protocol/catalog_stamp.h"
#include "protocol/group_config.h"

namespace stripecast {
namespace {

constexpr Duration kMajorityTimeout = 1s;
constexpr Duration kMajorityPollInterval = 5ms;

proto::StampEntry MakeDrainEntry(const proto::GroupConfig& config) {
  proto::StampEntry entry = MakeStampEntry({proto::StampEntry::DRAIN, config.group_id()}, config.drain_command());
  entry.set_is_enabled(config.is_draining());
  return entry;
}

proto::StampEntry MakeMaintenanceEntry(const proto::GroupConfig& config, int slot) {
  const proto::SlotAssignment& assignment = config.slots(slot);
  proto::StampEntry entry =
      MakeStampEntry({proto::StampEntry::MAINTENANCE, config.group_id(), std::to_string(slot)}, assignment.command());
  entry.set_node_id(assignment.node_id());
  entry.set_end_unix_s(assignment.maintenance_end_unix_s());
  entry.set_request_hash(assignment.request_hash());
  return entry;
}

// Returns a configuration with only the commands that `stamp` has for the group of `config`, for MergeCommands.
proto::GroupConfig ReadStampCommands(const proto::CatalogStamp& stamp, const proto::GroupConfig& config) {
  proto::GroupConfig commands;
  const proto::StampEntry& drain = GetStampEntry(stamp, {proto::StampEntry::DRAIN, config.group_id()});
  commands.set_drain_command(drain.command());
  commands.set_is_draining(drain.is_enabled());
  for (int slot = 0; slot < config.slots_size(); ++slot) {
    const std::string name = std::to_string(slot);
    const proto::StampEntry& entry = GetStampEntry(stamp, {proto::StampEntry::MAINTENANCE, config.group_id(), name});
    proto::SlotAssignment& assignment = *commands.add_slots();
    assignment.set_command(entry.command());
    assignment.set_node_id(entry.node_id());
    assignment.set_maintenance_end_unix_s(entry.end_unix_s());
    assignment.set_request_hash(entry.request_hash());
  }
  return commands;
}

}  // namespace

void CommandRecorder::StoreCommand(const proto::GroupConfig& config, GroupCommand command, Completion<> done) {
  calls_.AddTask(ReportCompletion(StoreOnNodes(config, command), std::move(done)));
}

Task<> CommandRecorder::StoreOnNodes(proto::GroupConfig config, GroupCommand command) {
  const TimePoint deadline = context_.loop.Now() + kMajorityTimeout;
  while (context_.loop.Now() < deadline) {
    if (IsStoredByGroup(config, command)) co_return {};
    co_await SleepFor(context_.loop, kMajorityPollInterval);
  }
  if (command.kind == GroupCommand::Kind::kReplacement) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "slot {} of group {} is assigned to {}, but only etcd has stored that; start that node",
                        command.slot, config.group(), config.slots(command.slot).node_name());
  }
  const proto::StampEntry entry =
      command.kind == GroupCommand::Kind::kDrain ? MakeDrainEntry(config) : MakeMaintenanceEntry(config, command.slot);
  const CatalogStore::StateEdit add_entry = [entry](CatalogStore::StateDraft& draft) {
    MergeStampEntry(*draft.state.mutable_stamp(), entry);
    return Result<>();
  };
  co_return co_await detector_.UpdateDurableState(add_entry);
}

// A report lacks a configuration if that equals the head-end's record. An adoption takes the latest assignment that any
// node has, and a replacement is of no use without its new holder, so that node suffices for it.
bool CommandRecorder::IsStoredByGroup(const proto::GroupConfig& config, GroupCommand command) const {
  std::vector<const proto::NodeReport*> reports = controller_.state().GetGroupReports(config, context_.loop.Now());
  std::erase_if(reports, [&config](const proto::NodeReport* report) {
    return report->config_version() < config.version() ||
           (report->has_config() && LacksCommand(report->config(), config));
  });
  return std::ssize(reports) >= GetMajority(config.slots_size()) ||
         (command.kind == GroupCommand::Kind::kReplacement &&
          std::ranges::count(reports, config.slots(command.slot).node_id(), &proto::NodeReport::node_id) > 0);
}

void CommandRecorder::RestoreCommands() {
  if (commits_.running_count() != 0) return;
  for (const auto& [index, group] : context_.cluster.GetGroups()) {
    if (!group.is_owned) continue;
    const proto::GroupConfig commands = ReadStampCommands(context_.store.state().stamp(), group.config);
    if (!LacksCommand(group.config, commands)) continue;
    // The view may be older than the record, on whose revision the commit is conditional.
    const proto::GroupConfig* recorded = controller_.state().records.FindGroup(index);
    if (recorded == nullptr || HashGroupConfig(*recorded) != HashGroupConfig(group.config)) continue;
    GroupChange change(group.config, "command_restored", "restored a drain flag or maintenance period that etcd lost");
    MergeCommands(commands, change.config);
    commits_.AddTask(CallAsync(&ClusterController::CommitChange, controller_, change));
  }
}

}  // namespace stripecast
