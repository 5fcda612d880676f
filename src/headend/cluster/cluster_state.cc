#include "headend/cluster/cluster_state.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "auth/credentials.h"
#include "protocol/group_config.h"

namespace stripecast {
namespace {

constexpr uint64_t kHeartbeatTimeoutReadCount = 2;
constexpr uint64_t kRespondingHeartbeatTimeoutReadCount = 16;
constexpr Duration kMaxClockLead = kTicketLifetime - 1h;

Duration GetClockOffset(const proto::NodeReport& report, WallTime wall_time) {
  return WallTime(std::chrono::milliseconds(report.wall_clock_unix_ms())) - wall_time;
}

}  // namespace

const proto::NodeReport* ClusterState::FindReport(NodeId id, TimePoint now) const {
  const auto node = nodes.find(id);
  return node != nodes.end() && now - node->second.receive_time < kReportTimeout ? &node->second.report : nullptr;
}

std::vector<const proto::NodeReport*> ClusterState::GetGroupReports(const proto::GroupConfig& config,
                                                                    TimePoint now) const {
  std::vector<const proto::NodeReport*> reports;
  for (const auto& slot : config.slots()) {
    const proto::NodeReport* report = FindReport(NodeId{slot.node_id()}, now);
    if (report != nullptr && report->group_id() == config.group_id()) reports.push_back(report);
  }
  return reports;
}

int ClusterState::CountReachableSlots(const proto::GroupConfig& config, TimePoint now) const {
  const auto is_direct = [&](const proto::NodeReport* report) {
    const auto& time = nodes.at(NodeId{report->node_id()}).direct_receive_time;
    return time && now - *time < kReportTimeout;
  };
  return static_cast<int>(std::ranges::count_if(GetGroupReports(config, now), is_direct));
}

bool ClusterState::CanReachMajority(const proto::GroupConfig& config, TimePoint now) const {
  return std::cmp_greater_equal(CountReachableSlots(config, now), GetMajority(config.slots_size()));
}

bool ClusterState::CanServeGroup(const proto::GroupConfig& config, TimePoint now) const {
  if (!CanReachMajority(config, now)) return false;
  const uint32_t read_quorum = GetQuorumPolicy(config).GetReadQuorum();
  if (std::cmp_greater_equal(CountReachableSlots(config, now), read_quorum)) return true;
  const std::vector<const proto::NodeReport*> reports = GetGroupReports(config, now);
  uint32_t working_count = 0;
  for (int slot = 0; slot < config.slots_size(); ++slot)
    working_count += GetSuspicionDuration(config, slot, reports) == 0s ? 1 : 0;
  return working_count < read_quorum;
}

const proto::GroupConfig* ClusterState::FindReportedGroup(const proto::NodeReport& report) const {
  const proto::GroupConfig* config = records.FindGroup(report.group());
  return !report.is_spare() && config != nullptr && config->group_id() == report.group_id() ? config : nullptr;
}

std::vector<const proto::GroupConfig*> ClusterState::GetGroupConfigs() const {
  std::vector<const proto::GroupConfig*> configs;
  for (const auto& [group, record] : records.groups) {
    if (!record.value.slots().empty()) configs.push_back(&record.value);
  }
  return configs;
}

bool ClusterState::OwnsGroup(const proto::GroupConfig& config) const {
  const proto::GroupEntry* entry = FindGroupEntry(get_catalog_stamp(), config.group());
  return config.owner().instance_id() == self.instance_id() && (entry == nullptr || !entry->is_removed()) &&
         !LacksReportedChange(config);
}

bool ClusterState::LacksReportedChange(const proto::GroupConfig& config) const {
  const auto has_later_config = [&](const proto::SlotAssignment& slot) {
    const auto node = nodes.find(NodeId{slot.node_id()});
    if (node == nodes.end()) return false;
    const proto::GroupConfig& reported = node->second.report.config();
    return reported.group_id() == config.group_id() && WouldRevertConfig(config, reported);
  };
  return std::ranges::any_of(config.slots(), has_later_config) || IsConfigOutdated(config);
}

// A report has a configuration only if that differed from its poller's record, which may since have been rolled back.
bool ClusterState::IsConfigOutdated(const proto::GroupConfig& config) const {
  TimePoint latest_time = TimePoint::min();
  std::optional<TimePoint> evidence_time;
  for (const auto& slot : config.slots()) {
    const auto node = nodes.find(NodeId{slot.node_id()});
    if (node == nodes.end() || node->second.report.group_id() != config.group_id()) continue;
    const auto& [report, time, direct_time] = node->second;
    latest_time = std::max(latest_time, time);
    if (report.config_version() > config.version() || report.owner_term() > config.owner().term()) {
      evidence_time = std::max(evidence_time.value_or(time), time);
    }
  }
  return evidence_time && latest_time - *evidence_time < kReportTimeout;
}

Result<> ClusterState::CheckNoGroupIsMissing(TimePoint now) const {
  const auto make_error = [](GroupIndex group) {
    return MakeError(ErrorCode::kUnavailable,
                     "group {} is being restored from its nodes, which needs a majority of them; retry", group);
  };
  for (const proto::GroupEntry& entry : get_catalog_stamp().groups()) {
    if (!entry.is_removed() && records.FindGroup(entry.group()) == nullptr) return make_error(entry.group());
  }
  for (const auto& [id, node] : nodes) {
    if (!node.report.is_spare() && records.FindGroup(node.report.group()) == nullptr &&
        now - node.receive_time < kMaxRegistrationDelay) {
      return make_error(node.report.group());
    }
  }
  for (const proto::GroupConfig* config : GetGroupConfigs()) {
    if (IsConfigOutdated(*config)) return make_error(config->group());
  }
  return {};
}

Result<> ClusterState::CheckGroupsAreCurrent(TimePoint now) const {
  if (auto complete = CheckNoGroupIsMissing(now); !complete) return complete;
  if (now - start_time >= kMaxRegistrationDelay || (!records.groups.empty() && !nodes.empty())) return {};
  return MakeError(ErrorCode::kUnavailable, "the head-end has just started, and may not have heard every node; retry");
}

Result<> ClusterState::CheckSparesAreKnown(TimePoint now) const {
  const auto will_register = [&](const auto& node) {
    return node.second.report.is_spare() && records.FindNode(node.first) == nullptr &&
           !IsNodeRetired(get_catalog_stamp(), std::to_underlying(node.first)) &&
           now - node.second.receive_time < kMaxRegistrationDelay;
  };
  // A head-end that has started since the loss has not heard of those spares at all.
  const bool may_have_lost_records = records.nodes.empty() || get_catalog_stamp().epoch() > 0 ||
                                     std::ranges::any_of(GetGroupConfigs(), &proto::GroupConfig::is_adopted);
  if (awaited_nodes.empty() && std::ranges::none_of(nodes, will_register) &&
      (!may_have_lost_records || now - metadata_return_time >= kMaxRegistrationDelay)) {
    return {};
  }
  return MakeError(ErrorCode::kUnavailable, "there are too few spares, but some nodes may have yet to register; retry");
}

bool ClusterState::IsFormationLost(const proto::NodeReport& report) const {
  const proto::GroupEntry* entry = FindGroupEntry(get_catalog_stamp(), report.group());
  if (report.is_spare() || (entry != nullptr && entry->group_id() == report.group_id())) return false;
  if (const proto::GroupConfig* recorded = records.FindGroup(report.group())) {
    return recorded->group_id() != report.group_id() && (entry != nullptr || !recorded->slots().empty());
  }
  const std::vector<const proto::GroupConfig*> configs = GetGroupConfigs();
  const auto is_free = [&configs](const proto::SlotAssignment& slot) {
    return std::ranges::none_of(configs,
                                [&slot](const auto* config) { return IsGroupMember(*config, NodeId{slot.node_id()}); });
  };
  return report.has_config() &&
         std::ranges::count_if(report.config().slots(), is_free) < GetMajority(report.config().slots_size());
}

bool ClusterState::HasOtherKeys(const proto::NodeReport& report) const {
  return !report.key_ids().empty() && (std::ranges::count(report.key_ids(), keys->active_key_id) == 0 ||
                                       !keys->keys.contains(report.active_key_id()));
}

bool ClusterState::HasLaterClock(const proto::NodeReport& report) const {
  return report.wall_clock_unix_ms() != 0 && GetClockOffset(report, get_wall_time()) > kMaxClockLead;
}

Result<> ClusterState::CheckCredentialsAreAccepted(TimePoint now) const {
  int key_count = 0;
  int clock_count = 0;
  int accepting_count = 0;
  for (const proto::GroupConfig* config : GetGroupConfigs()) {
    for (const proto::SlotAssignment& slot : config->slots()) {
      const auto rejection = rejected_poll_times.find(NodeId{slot.node_id()});
      if (rejection != rejected_poll_times.end() && now - rejection->second < kReportTimeout) {
        ++key_count;
      } else if (const proto::NodeReport* report = FindReport(NodeId{slot.node_id()}, now)) {
        ++(HasOtherKeys(*report) ? key_count : (HasLaterClock(*report) ? clock_count : accepting_count));
      }
    }
  }
  // One node proves nothing, and may merely be the first to answer.
  if (key_count + clock_count <= std::max(accepting_count, 1)) return {};
  return MakeError(ErrorCode::kUnavailable, "most nodes have {} than head-end {}; {}",
                   key_count >= clock_count ? "other keys" : "a far later clock", self.name(),
                   key_count >= clock_count ? "copy the current key_file to every server" : "correct the clocks");
}

Duration ClusterState::GetPeerClockOffset(const proto::SlotAssignment& slot,
                                          std::span<const proto::NodeReport* const> reports) const {
  std::vector<Duration> offsets;
  for (const proto::NodeReport* report : reports) {
    if (report->node_id() != slot.node_id() && report->wall_clock_unix_ms() != 0) {
      offsets.push_back(GetClockOffset(*report, get_wall_time()));
    }
  }
  if (offsets.empty()) return {};
  // Of two middle clocks, this head-end's decides.
  if (offsets.size() % 2 == 0) offsets.emplace_back();
  std::ranges::sort(offsets);
  const Duration median = offsets[offsets.size() / 2];
  // The age of the reports explains a smaller offset.
  return std::chrono::abs(median) <= kReportTimeout + kControlInterval ? 0s : median;
}

bool ClusterState::LacksListedMount(const proto::NodeProperties& node) const {
  const proto::StampEntry& entry = GetStampEntry(get_catalog_stamp(), {proto::StampEntry::MOUNT_POINT, node.name()});
  return entry.node_id() != node.node_id() && LacksMount(node, entry.mount_point());
}

std::vector<Spare> ClusterState::GetSpares(TimePoint now) const {
  // A holder that returns with a new disk has a new id and its old name, and is reserved for its own slot.
  absl::flat_hash_set<std::string_view> reserved_names;
  absl::flat_hash_set<uint64_t> reserved_ids;
  absl::flat_hash_set<std::string_view> maintained_machines;
  for (const proto::GroupConfig* config : GetGroupConfigs()) {
    for (const auto& slot : config->slots()) {
      reserved_names.insert(slot.node_name());
      reserved_ids.insert(slot.node_id());
      for (const auto& former : slot.former_holders()) reserved_ids.insert(former.node_id());
      const WallTime maintenance_end{std::chrono::seconds(slot.maintenance_end_unix_s())};
      if (maintenance_end == WallTime() || maintenance_end <= get_wall_time()) continue;
      const proto::NodeProperties* holder = records.FindNode(NodeId{slot.node_id()});
      if (holder != nullptr && !holder->machine().empty()) maintained_machines.insert(holder->machine());
    }
  }
  std::vector<Spare> spares;
  for (const auto& [name, record] : records.nodes) {
    const proto::NodeProperties& node = record.value.properties();
    if (record.value.is_retired() || reserved_ids.contains(node.node_id()) || reserved_names.contains(name)) continue;
    if (IsNodeRetired(get_catalog_stamp(), node.node_id()) || LacksListedMount(node)) continue;
    const proto::NodeReport* report = FindReport(NodeId{node.node_id()}, now);
    if (report != nullptr && report->is_spare() && !report->has_failed_disk() && !RefusesViewers(*report) &&
        !HasRetainedFiles(*report)) {
      spares.push_back({node, report->status().storage()});
    }
  }
  std::ranges::stable_sort(spares, {}, [&](const Spare& spare) {
    return std::tuple(maintained_machines.contains(spare.properties.machine()), spare.storage.has_known_damage(),
                      records.nodes.at(spare.properties.name()).revision);
  });
  return spares;
}

bool ClusterState::IsHeadendLive(const std::string& name, TimePoint now) const {
  return HasRecentHeartbeat(name, now) &&
         !(records.headends.at(name).value.is_rejected() && HasOtherAcceptedHeadend(name, now));
}

bool ClusterState::HasOtherAcceptedHeadend(const std::string& name, TimePoint now) const {
  return std::ranges::any_of(records.headends, [&](const auto& entry) {
    return entry.first != name && !entry.second.value.is_rejected() && HasRecentHeartbeat(entry.first, now);
  });
}

bool ClusterState::HasRecentHeartbeat(const std::string& name, TimePoint now) const {
  const auto record = records.headends.find(name);
  if (record == records.headends.end() || record->second.value.is_retired()) return false;
  if (record->second.value.instance_id() == self.instance_id()) return true;

  return records.read_count - record->second.read_index < (GetHeadendSilence(name, now) < kReportTimeout
                                                               ? kRespondingHeartbeatTimeoutReadCount
                                                               : kHeartbeatTimeoutReadCount);
}

bool ClusterState::IsHeadendUp(const std::string& name, TimePoint now) const {
  return IsHeadendLive(name, now) &&
         (is_metadata_available || name == self.name() || GetHeadendSilence(name, now) < kReportTimeout);
}

Duration ClusterState::GetHeadendSilence(const std::string& name, TimePoint now) const {
  const auto response = headend_response_times.find(name);
  return now - (response != headend_response_times.end() ? response->second : start_time);
}

bool HasRetainedFiles(const proto::NodeReport& report) {
  const proto::GroupConfig& config = report.removed_group();
  return config.has_file_retention() && report.status().storage().stored_bytes() > 0 &&
         std::ranges::count(config.file_retention().exempt_node_ids(), report.node_id()) == 0;
}

bool LacksMount(const proto::NodeProperties& node, const std::string& mount_point) {
  return node.mount_point().size() < mount_point.size() && (node.data_directory() + "/").starts_with(mount_point + "/");
}

Duration GetSuspicionDuration(const proto::GroupConfig& config, int slot,
                              std::span<const proto::NodeReport* const> reports) {
  std::vector<Duration> durations;
  for (const proto::NodeReport* report : reports) {
    if (report->config_version() < config.slots(slot).epoch() || slot >= report->suspicion_ms_size()) continue;
    if (report->suspicion_ms(slot) > 0) durations.emplace_back(std::chrono::milliseconds(report->suspicion_ms(slot)));
  }
  const auto majority = GetMajority(config.slots_size());
  if (std::cmp_less(durations.size(), majority)) return Duration::zero();
  std::ranges::sort(durations, std::greater());
  return durations[majority - 1];
}

}  // namespace stripecast
