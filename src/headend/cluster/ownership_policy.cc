#include "headend/cluster/ownership_policy.h"

#include <algorithm>

#include "protocol/group_config.h"

namespace stripecast {
namespace {

// An unreachable node may have a later version and term than the reachable majority. An adoption must exceed both.
constexpr uint64_t kAdoptionIncrement = 1000;

bool IsGroupUnreachable(const proto::HeadendRecord& headend, GroupIndex group) {
  return std::ranges::count(headend.unreachable_groups(), group) != 0;
}

// A partitioned head-end has lost a group to one that can reach it. It keeps its other groups but receives none.
bool IsPartitioned(const ClusterRecords& records, const proto::HeadendRecord& headend) {
  return std::ranges::any_of(headend.unreachable_groups(), [&](GroupIndex group) {
    const proto::GroupConfig* config = records.FindGroup(group);
    return config != nullptr && config->owner().name() != headend.name();
  });
}

std::vector<std::string> SelectEligibleHeadends(const ClusterState& state, TimePoint now) {
  std::vector<std::string> connected;
  std::vector<std::string> partitioned;
  for (const auto& [name, record] : state.records.headends) {
    if (state.IsHeadendLive(name, now))
      (IsPartitioned(state.records, record.value) ? partitioned : connected).push_back(name);
  }
  return connected.empty() ? partitioned : connected;
}

GroupChange TakeGroup(const ClusterState& state, const proto::GroupConfig& config) {
  GroupChange change(config, "owner_changed",
                     state.self.name() + " replaces " + config.owner().name() + " as the owner");
  change.SetOwner(state.self, state.reserved_faults);
  return change;
}

// A report from before a loss of etcd names its version, but has no configuration if this head-end knew that version.
bool IsLaterVersionReported(const ClusterState& state, const proto::GroupConfig& config, uint64_t version,
                            TimePoint now) {
  return std::ranges::any_of(state.GetGroupReports(config, now), [&](const proto::NodeReport* report) {
    return !report->has_config() && report->config_version() > version;
  });
}

std::pair<uint64_t, uint64_t> GetConfigRank(const proto::GroupConfig& config) {
  return {GetLastAssignmentEpoch(config), config.version()};
}

// Returns whether a node has a configuration that does not precede the recorded one.
bool IsConfigLost(const ClusterState& state, const proto::GroupConfig& reported) {
  const proto::GroupConfig* recorded = state.records.FindGroup(reported.group());
  if (recorded == nullptr) return true;
  if (recorded->group_id() != reported.group_id()) {
    // A snapshot can bring back a formation that etcd had lost, and whose index the listed group has taken.
    const proto::GroupEntry* entry = FindGroupEntry(state.get_catalog_stamp(), reported.group());
    return recorded->slots().empty() ||
           (entry != nullptr && entry->group_id() == reported.group_id() && !entry->is_removed());
  }
  return WouldRevertConfig(*recorded, reported) ||
         (recorded->version() <= reported.version() && HashGroupConfig(*recorded) != HashGroupConfig(reported));
}

// Returns whether `config` is that of a new, empty group, whose formation etcd lost before it had reached every member,
// and a majority of the members has joined it or is free to.
bool CanCompleteFormation(const ClusterState& state, const proto::GroupConfig& config, TimePoint now) {
  if (config.version() != 1 || FindGroupEntry(state.get_catalog_stamp(), config.group()) != nullptr) return false;
  for (const proto::NodeReport* report : state.GetGroupReports(config, now)) {
    if (report->status().storage().stored_bytes() > 0) return false;
  }
  const auto is_free_member = [&](const Spare& spare) {
    const NodeId id{spare.properties.node_id()};
    const proto::NodeReport& report = *state.FindReport(id, now);
    return FindSlot(config, id) && (!report.has_removed_group() || report.removed_group().group() < config.group());
  };
  return state.CountReachableSlots(config, now) + std::ranges::count_if(state.GetSpares(now), is_free_member) >=
         GetMajority(config.slots_size());
}

}  // namespace

std::map<GroupIndex, std::string> AssignOwners(const std::map<GroupIndex, std::string>& current,
                                               const std::vector<std::string>& headends, bool should_rebalance) {
  std::map<std::string, std::vector<GroupIndex>> shares;
  for (const std::string& name : headends) shares.try_emplace(name);
  const auto count_groups = [](const auto& share) { return share.second.size(); };

  std::vector<GroupIndex> unowned_groups;
  for (const auto& [group, owner] : current) (shares.contains(owner) ? shares[owner] : unowned_groups).push_back(group);
  for (const GroupIndex group : unowned_groups)
    std::ranges::min_element(shares, {}, count_groups)->second.push_back(group);
  while (should_rebalance) {
    auto& smallest = std::ranges::min_element(shares, {}, count_groups)->second;
    auto& largest = std::ranges::max_element(shares, {}, count_groups)->second;
    if (largest.size() <= smallest.size() + 1) break;
    smallest.push_back(largest.back());
    largest.pop_back();
  }

  std::map<GroupIndex, std::string> owners;
  for (const auto& [name, groups] : shares) {
    for (const GroupIndex group : groups) owners[group] = name;
  }
  return owners;
}

const proto::HeadendRecord& SelectNewOwner(const ClusterState& state, TimePoint now) {
  std::map<std::string, int> group_counts;
  for (const proto::GroupConfig* config : state.GetGroupConfigs()) ++group_counts[config->owner().name()];
  const std::vector<std::string> headends = SelectEligibleHeadends(state, now);
  const auto owner =
      std::ranges::min_element(headends, {}, [&](const std::string& name) { return group_counts[name]; });
  return owner == headends.end() ? state.self : state.records.headends.at(*owner).value;
}

std::vector<GroupChange> PlanTakeovers(const ClusterState& state, TimePoint now, bool should_rebalance) {
  const std::vector<std::string> headends = SelectEligibleHeadends(state, now);
  std::vector<GroupChange> changes;
  std::map<GroupIndex, std::string> current_owners;
  for (const proto::GroupConfig* config : state.GetGroupConfigs()) {
    const std::string& owner = config->owner().name();
    const bool is_owner_live = state.IsHeadendLive(owner, now);
    const bool should_take = owner == state.self.name()
                                 ? config->owner().instance_id() != state.self.instance_id()
                                 : is_owner_live &&
                                       IsGroupUnreachable(state.records.headends.at(owner).value, config->group()) &&
                                       state.CanServeGroup(*config, now);
    if (should_take) {
      changes.push_back(TakeGroup(state, *config));
    } else if (!is_owner_live || std::ranges::binary_search(headends, owner)) {
      current_owners[config->group()] = owner;
    }
  }
  if (!changes.empty() || headends.empty()) return changes;
  for (const auto& [group, owner] : AssignOwners(current_owners, headends, should_rebalance)) {
    if (owner == state.self.name() && current_owners[group] != owner) {
      changes.push_back(TakeGroup(state, *state.records.FindGroup(group)));
    }
  }
  return changes;
}

std::vector<GroupChange> PlanAdoptions(const ClusterState& state, TimePoint now) {
  std::map<uint64_t, const proto::GroupConfig*> latest_configs;
  for (const auto& [id, node] : state.nodes) {
    if (!node.report.has_config() || !IsConfigLost(state, node.report.config())) continue;
    const proto::GroupConfig*& latest = latest_configs[node.report.group_id()];
    if (latest == nullptr || GetConfigRank(*latest) < GetConfigRank(node.report.config()))
      latest = &node.report.config();
  }

  std::vector<GroupChange> changes;
  for (const auto& [group_id, config] : latest_configs) {
    const proto::GroupConfig* recorded = state.records.FindGroup(config->group());
    if (recorded == nullptr || recorded->group_id() != group_id) recorded = config;
    const uint64_t version = std::max(config->version(), recorded->version());
    if (!state.CanReachMajority(*config, now) && !CanCompleteFormation(state, *config, now)) continue;
    if (IsLaterVersionReported(state, *config, version, now)) continue;
    const bool has_later_assignment = GetLastAssignmentEpoch(*recorded) > GetLastAssignmentEpoch(*config);
    GroupChange& change = changes.emplace_back(has_later_assignment ? *recorded : *config, "group_adopted",
                                               fmt::format("restored from version {} on its nodes", config->version()));
    MergeCommands(*recorded, change.config);
    for (const proto::NodeReport* report : state.GetGroupReports(*config, now)) {
      MergeCommands(report->config(), change.config);
    }
    change.config.set_is_adopted(true);
    change.config.set_version(version + kAdoptionIncrement);
    change.config.mutable_owner()->set_term(std::max(config->owner().term(), recorded->owner().term()) +
                                            kAdoptionIncrement);
    // Nodes register at any head-end, and a handover would repeat the restore of the group's titles.
    const std::string& owner = config->owner().name();
    const bool keeps_owner = owner != state.self.name() && state.IsHeadendLive(owner, now);
    change.SetOwner(keeps_owner ? state.records.headends.at(owner).value : state.self, state.reserved_faults);
  }
  return changes;
}

}  // namespace stripecast
