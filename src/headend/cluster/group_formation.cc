#include "headend/cluster/group_formation.h"

#include <algorithm>
#include <deque>
#include <span>

#include "headend/cluster/ownership_policy.h"

namespace stripecast {
namespace {

// Pads each number in `name` with zeros.
std::string MakeNaturalSortKey(std::string_view name) {
  constexpr std::string_view kDigits = "0123456789";
  std::string key;
  while (!name.empty()) {
    const size_t digit_count = std::min(name.find_first_not_of(kDigits), name.size());
    key += digit_count == 0 ? std::string(1, name.front()) : fmt::format("{:0>10}", name.substr(0, digit_count));
    name.remove_prefix(std::max<size_t>(digit_count, 1));
  }
  return key;
}

// Nodes can report groups that etcd has lost.
GroupIndex GetNextGroupIndex(const ClusterState& state) {
  GroupIndex index = state.records.groups.empty() ? 0 : state.records.groups.rbegin()->first + 1;
  for (const auto& [id, node] : state.nodes) {
    if (!node.report.is_spare()) index = std::max(index, node.report.group() + 1);
    if (node.report.has_removed_group()) index = std::max(index, node.report.removed_group().group() + 1);
  }
  return index;
}

}  // namespace

Result<std::vector<std::vector<proto::NodeProperties>>> SelectGroupMembers(std::vector<Spare> spares,
                                                                           size_t group_count, size_t group_size) {
  std::multimap<std::string, proto::NodeProperties> nodes_by_name;
  for (Spare& spare : spares) {
    std::string key = MakeNaturalSortKey(spare.properties.name());
    nodes_by_name.emplace(std::move(key), std::move(spare.properties));
  }
  std::vector<proto::NodeProperties> nodes;
  std::map<std::string, std::deque<size_t>> indexes_by_domain;
  for (auto& [key, node] : nodes_by_name) {
    indexes_by_domain[node.failure_domain()].push_back(nodes.size());
    nodes.push_back(std::move(node));
  }
  std::vector<std::deque<size_t>*> domains;
  for (auto& [name, indexes] : indexes_by_domain) domains.push_back(&indexes);

  // Taking from the largest domains leaves the most choices. A domain can give one node to each remaining group.
  std::vector<std::vector<proto::NodeProperties>> groups;
  while (groups.size() < group_count) {
    if (domains.size() < group_size) {
      return MakeError(ErrorCode::kFailedPrecondition,
                       "cannot form {} more groups of {} nodes with distinct failure domains from {} unassigned nodes "
                       "in {} failure domains; start more nodes",
                       group_count, group_size, nodes.size(), indexes_by_domain.size());
    }
    const auto get_rank = [remaining_count = group_count - groups.size()](const std::deque<size_t>* domain) {
      return std::pair(remaining_count - std::min(domain->size(), remaining_count), domain->front());
    };
    std::ranges::sort(domains, {}, get_rank);
    const std::span selected(domains.begin(), group_size);
    std::ranges::sort(selected, {}, [](const std::deque<size_t>* domain) { return domain->front(); });
    auto& members = groups.emplace_back();
    for (std::deque<size_t>* domain : selected) {
      members.push_back(nodes[domain->front()]);
      domain->pop_front();
    }
    std::erase_if(domains, [](const std::deque<size_t>* domain) { return domain->empty(); });
  }
  return groups;
}

Result<GroupChange> PlanNextGroup(const ClusterState& state, TimePoint now, size_t missing_count, ErasureScheme scheme,
                                  uint64_t group_id) {
  const auto groups = SelectGroupMembers(state.GetSpares(now), missing_count, scheme.group_size());
  if (!groups) {
    const Result<> known = state.CheckSparesAreKnown(now);
    return known ? ForwardError(groups) : ForwardError(known);
  }
  const GroupIndex index = GetNextGroupIndex(state);
  if (index >= kGroupIndexLimit) {
    return MakeError(ErrorCode::kFailedPrecondition, "cannot form a group: all {} indexes have been used",
                     kGroupIndexLimit);
  }

  proto::GroupConfig empty_config;
  empty_config.set_group(index);
  empty_config.set_group_id(group_id);
  empty_config.set_parity_count(scheme.parity_count());
  GroupChange change(
      empty_config, "group_formed",
      fmt::format("formed with {} nodes as {}+{}", scheme.group_size(), scheme.data_count(), scheme.parity_count()));
  for (const proto::NodeProperties& node : groups->front()) {
    change.config.add_slots();
    change.AssignSlot(change.config.slots_size() - 1, node);
  }
  change.SetOwner(SelectNewOwner(state, now), state.reserved_faults);
  return change;
}

}  // namespace stripecast
