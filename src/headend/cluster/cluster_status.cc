#include "headend/cluster/cluster_status.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <set>

#include "headend/cluster/group_change.h"
#include "headend/cluster/machine_status.h"
#include "headend/cluster/restored_nodes.h"
#include "headend/cluster/spare_policy.h"
#include "protocol/experience.h"
#include "protocol/machine.h"

namespace stripecast {
namespace {

constexpr double kMinRebuildBytesPerSecond = 100'000;
// GET /v1/titles?damaged=true lists the others.
constexpr size_t kMaxDamagedTitleCount = 100;

struct NodeEntry {
  const proto::NodeProperties* properties = nullptr;
  std::string_view state;
  const GroupView* group = nullptr;  // nullptr for a node without a slot.
  int slot = 0;
};

std::string_view GetSlotState(const GroupView& group, int slot, const proto::NodeReport* report) {
  if (HasSlot(group.unreachable_slots, slot)) return "down";
  if (report != nullptr && report->has_failed_disk()) return "disk_failed";
  if (HasSlot(group.suspected_slots, slot)) return "suspected";
  return HasSlot(group.unrebuilt_slots | group.unverified_slots, slot) ? "rebuilding" : "active";
}

std::string_view GetUnassignedState(const ClusterState& state, const proto::NodeReport* report) {
  if (report == nullptr) return "down";
  if (report->has_failed_disk()) return "disk_failed";
  if (report->is_spare()) return HasRetainedFiles(*report) ? "orphaned" : "spare";
  return state.FindReportedGroup(*report) != nullptr ? "replaced" : "orphaned";
}

std::string_view GetRedundancy(const GroupView& group, const DamageSummary& damage) {
  if (group.GetUnreliableSlots() == 0) return damage.CountReplicas(group.config.group()) == 0 ? "full" : "damaged";
  if (!group.IsReadable()) return "unavailable";
  return (group.suspected_slots | group.unreachable_slots) == 0 ? "rebuilding" : "degraded";
}

// Lists the slots in order, and then the other nodes. A name appears once.
std::vector<NodeEntry> ListNodes(const ClusterState& state, const ClusterView& view, TimePoint now) {
  std::vector<NodeEntry> entries;
  std::set<std::string_view> listed_names;
  for (const auto& [index, group] : view.GetGroups()) {
    for (int slot = 0; slot < group.config.slots_size(); ++slot) {
      // After a disk replacement, the record under the holder's name describes the running process.
      const proto::NodeProperties& holder = group.slots[slot].properties;
      const auto record = state.records.nodes.find(holder.name());
      const auto* properties = record == state.records.nodes.end() ? &holder : &record->second.value.properties();
      entries.push_back(
          {properties, GetSlotState(group, slot, state.FindReport(NodeId{holder.node_id()}, now)), &group, slot});
      listed_names.insert(holder.name());
    }
  }
  for (const auto& [name, record] : state.records.nodes) {
    if (record.value.is_retired() || listed_names.contains(name)) continue;
    const proto::NodeProperties& node = record.value.properties();
    entries.push_back({&node, GetUnassignedState(state, state.FindReport(NodeId{node.node_id()}, now))});
  }
  return entries;
}

Duration GetRemainingMaintenance(const NodeEntry& entry, WallTime wall_time) {
  return entry.group == nullptr ? 0s : GetMaintenanceEnd(*entry.group, entry.slot) - wall_time;
}

std::map<std::string_view, MachineStatus> SummarizeMachines(const ClusterState& state, std::span<const NodeEntry> nodes,
                                                            TimePoint now, WallTime wall_time) {
  std::map<std::string_view, MachineStatus> machines;
  for (const NodeEntry& entry : nodes) {
    const proto::NodeProperties& node = *entry.properties;
    machines[GetMachineName(node)].AddNode(
        node, entry.state, state.FindReport(NodeId{node.node_id()}, now),
        entry.group != nullptr ? std::optional(GetRemainingMaintenance(entry, wall_time)) : std::nullopt);
  }
  return machines;
}

Json DescribeRebuild(const GroupView& group, const proto::NodeReport& report) {
  const proto::StorageStatus& storage = report.status().storage();
  const uint64_t remaining_bytes =
      std::max(storage.rebuild_total_bytes(), storage.rebuild_done_bytes()) - storage.rebuild_done_bytes();
  const double rate = report.rebuild_bytes_per_second();
  // Replicas with a copy in another group can still be rebuilt.
  const std::string& error = report.status().position_copy_error();
  const bool is_blocked =
      (!group.IsReadable() || storage.rebuild_failure_ms() > 0 || !error.empty()) && rate < kMinRebuildBytesPerSecond;
  return {{"done_bytes", storage.rebuild_done_bytes()},
          {"total_bytes", storage.rebuild_total_bytes()},
          {"mbit", rate * 8e-6},
          {"is_blocked", is_blocked},
          {"error", error.empty() ? Json() : Json(error)},
          {"remaining_s", rate >= 1 && !is_blocked ? Json(static_cast<double>(remaining_bytes) / rate) : Json()}};
}

Json DescribeNode(const NodeEntry& entry, const proto::NodeReport& report, WallTime wall_time) {
  const proto::NodeProperties& node = *entry.properties;
  const proto::DeliveryStatus& delivery = report.status().delivery();
  const proto::StorageStatus& storage = report.status().storage();
  const bool has_slot = entry.group != nullptr;
  const Duration maintenance_remaining = GetRemainingMaintenance(entry, wall_time);
  return {{"name", node.name()},
          {"node_id", FormatId(NodeId{node.node_id()})},
          {"group", has_slot ? Json(entry.group->config.group()) : Json()},
          {"slot", has_slot ? Json(entry.slot) : Json()},
          {"state", entry.state},
          {"pid", node.process_id() != 0 ? Json(node.process_id()) : Json()},
          {"instance_id", report.node_id() != 0 ? Json(fmt::format("{:08x}", report.instance_id())) : Json()},
          {"machine", GetMachineName(node)},
          {"disk", node.disk().empty() ? Json() : Json(node.disk())},
          {"data_directory", node.data_directory()},
          {"failure_domain", node.failure_domain()},
          {"internal_address", node.internal_address()},
          {"viewer_address", node.viewer_address()},
          {"http_address", node.http_address()},
          {"public_url", node.public_url()},
          {"link_mbit", node.link_mbit()},
          {"egress_mbit", delivery.egress_mbit()},
          {"link_load", node.link_mbit() > 0 ? delivery.egress_mbit() / node.link_mbit() : 0},
          {"subscription_count", delivery.subscription_count()},
          {"requesting_stream_count", delivery.requesting_stream_count()},
          {"reconstructions_per_second", delivery.reconstructions_per_second()},
          {"active_chain_count", delivery.active_chain_count()},
          {"min_slack_s", delivery.has_min_slack_s() ? Json(delivery.min_slack_s()) : Json()},
          {"total_bytes", storage.total_bytes()},
          {"free_bytes", storage.free_bytes()},
          {"stored_bytes", storage.stored_bytes()},
          {"maintenance_remaining_s", maintenance_remaining > 0s ? Json(ToSeconds(maintenance_remaining)) : Json()},
          {"rebuild", entry.state == "rebuilding" ? DescribeRebuild(*entry.group, report) : Json()}};
}

// Returns whether clients are still given an address from which a slot's holder has moved.
bool HasStaleAddress(const GroupView& group) {
  return !std::ranges::equal(group.config.slots(), group.slots, [](const auto& assignment, const SlotView& slot) {
    const proto::NodeProperties& node = slot.properties;
    return node.internal_address().empty() || HasSameAddresses(node, assignment);
  });
}

Json DescribeGroup(const GroupView& group, const DamageSummary& damage) {
  Json faulty_slots = Json::array();
  Json irreplaceable_slots = Json::array();
  const SlotMask irreplaceable_mask = FindIrreplaceableSlots(group);
  bool has_shared_domain = false;
  for (int slot = 0; slot < group.config.slots_size(); ++slot) {
    has_shared_domain |= IsDomainOfOtherSlot(group.config, slot, group.config.slots(slot).failure_domain());
    if (HasSlot(group.GetFaultySlots(), slot)) faulty_slots.push_back(slot);
    if (HasSlot(irreplaceable_mask, slot)) irreplaceable_slots.push_back(slot);
  }
  const GroupLayout layout = GetGroupLayout(group.config);
  const bool has_capacity = group.IsReadable() && !group.config.is_draining();
  std::map<std::string, uint32_t> refusal_counts;
  for (const auto& refusals : group.admission.recent_refusals()) refusal_counts[refusals.resource()] = refusals.count();
  return {{"group", group.config.group()},
          {"size", group.config.slots_size()},
          {"parity_count", layout.scheme().parity_count()},
          {"reserved_faults", layout.reserved_fault_count()},
          {"tolerable_faults", group.CountTolerableFaults()},
          {"version", group.config.version()},
          {"owner", group.config.owner().name()},
          {"term", group.config.owner().term()},
          {"redundancy", GetRedundancy(group, damage)},
          {"faulty_slots", faulty_slots},
          {"irreplaceable_slots", irreplaceable_slots},
          {"damaged_replica_count", damage.CountReplicas(group.config.group())},
          {"is_draining", group.config.is_draining()},
          {"has_spare", group.has_spare},
          {"has_shared_failure_domain", has_shared_domain},
          {"has_stale_address", HasStaleAddress(group)},
          {"node_without_public_url", group.HasPublicUrls() ? Json() : Json(group.node_without_public_url)},
          {"is_admitting", group.admission.is_admitting() && group.IsReadable()},
          {"admitted_viewers", group.admission.admitted_viewers()},
          {"idle_viewers", group.admission.idle_viewers()},
          {"capacity_viewers", has_capacity ? group.admission.capacity_viewers() : 0},
          {"stalled_viewers", group.admission.stalled_viewers()},
          {"recent_stall_count", group.admission.recent_stall_count()},
          {"admitted_mbit", group.admission.admitted_mbit()},
          {"limiting_resource", group.admission.limiting_resource()},
          {"cpu_mbit", group.admission.cpu_mbit()},
          {"recent_refusals", refusal_counts},
          {"utilization", group.admission.utilization()}};
}

// Returns the groups that exist, but whose records were lost with etcd and whose nodes have no majority.
std::vector<GroupIndex> ListUnrestoredGroups(const ClusterState& state) {
  std::vector<GroupIndex> groups;
  for (const proto::GroupEntry& entry : state.get_catalog_stamp().groups()) {
    if (!entry.is_removed() && state.records.FindGroup(entry.group()) == nullptr) groups.push_back(entry.group());
  }
  return groups;
}

Json DescribeHeadends(const ClusterState& state, const ClusterView& view, TimePoint now) {
  std::map<std::string, int> group_counts;
  for (const auto& [index, group] : view.GetGroups()) ++group_counts[group.config.owner().name()];
  Json headends = Json::array();
  for (const auto& [name, record] : state.records.headends) {
    const proto::HeadendRecord& headend = name == state.self.name() ? state.self : record.value;
    if (headend.is_retired()) continue;
    headends.push_back({{"name", name},
                        {"pid", headend.process_id()},
                        {"instance_id", fmt::format("{:016x}", headend.instance_id())},
                        {"machine", headend.machine().empty() ? name : headend.machine()},
                        {"url", headend.url()},
                        {"rpc_address", headend.rpc_address()},
                        {"state", state.IsHeadendUp(name, now) ? "up" : "down"},
                        {"group_count", group_counts[name]}});
  }
  return headends;
}

uint32_t CountUnavailableStarts(const ClusterState& state, TimePoint now) {
  uint32_t total_count = state.unavailable_starts.GetCount(now);
  for (const auto& [name, count] : state.peer_unavailable_counts)
    total_count += state.GetHeadendSilence(name, now) < kRecentPeriod ? count : 0;
  return total_count;
}

void SetLabelledGauges(prometheus::Registry& metrics, const std::string& name, const std::string& help,
                       const std::string& label, const std::map<std::string_view, int>& counts) {
  auto& family = prometheus::BuildGauge().Name("stripecast_" + name).Help(help).Register(metrics);
  for (const auto& [value, count] : counts) family.Add({{label, std::string(value)}}).Set(count);
}

void SetToleranceGauges(prometheus::Registry& metrics, const ClusterView& view) {
  auto builder = prometheus::BuildGauge()
                     .Name("stripecast_group_tolerable_faults")
                     .Help("How many more faulty nodes the group survives");
  metrics.Remove(builder.Register(metrics));  // Drops the series of removed groups.
  auto& family = builder.Register(metrics);
  for (const auto& [index, group] : view.GetGroups()) {
    const uint32_t parity_count = GetErasureScheme(group.config).parity_count();
    family.Add({{"group", std::to_string(index)}, {"parity_count", std::to_string(parity_count)}})
        .Set(group.CountTolerableFaults());
  }
}

}  // namespace

Json MakeClusterStatus(const ClusterState& state, const ViewPublisher& view, const EventLog& events, TimePoint now,
                       WallTime wall_time) {
  Json status = {{"headend", state.self.name()},
                 {"time_unix_s", ToSeconds(wall_time.time_since_epoch())},
                 {"is_metadata_available", state.is_metadata_available},
                 {"is_starting", state.HasJustWoken(now) || std::ranges::any_of(view.GetGroups() | std::views::values,
                                                                                &GroupView::awaits_reports)},
                 {"recent_unavailable_count", CountUnavailableStarts(state, now)},
                 {"spare_count", state.GetSpares(now).size()},
                 {"nodes", Json::array()},
                 {"machines", Json::array()},
                 {"groups", Json::array()},
                 {"headends", DescribeHeadends(state, view, now)},
                 {"events", Json::array()}};
  const std::vector<NodeEntry> nodes = ListNodes(state, view, now);
  for (const auto& [name, machine] : SummarizeMachines(state, nodes, now, wall_time)) {
    status["machines"].push_back(machine.Describe(name));
  }
  for (const NodeEntry& entry : nodes) {
    const proto::NodeReport* report = state.FindReport(NodeId{entry.properties->node_id()}, now);
    status["nodes"].push_back(
        DescribeNode(entry, report != nullptr ? *report : proto::NodeReport::default_instance(), wall_time));
  }
  const DamageSummary damage = view.SummarizeDamage();
  const std::set<std::string> damaged_names = damage.list_title_names();
  status["damaged_title_count"] = damaged_names.size();
  status["damaged_titles"] = Json::array();
  for (const std::string& name : damaged_names | std::views::take(kMaxDamagedTitleCount)) {
    status["damaged_titles"].push_back(name);
  }
  for (const auto& [index, group] : view.GetGroups()) status["groups"].push_back(DescribeGroup(group, damage));
  status["unrestored_groups"] = ListUnrestoredGroups(state);
  for (const proto::ClusterEvent& event : events.GetRecentEvents()) {
    status["events"].push_back({{"time_unix_s", ToSeconds(Duration(event.time_unix_us()))},
                                {"type", event.type()},
                                {"message", event.message()}});
  }
  return status;
}

void UpdateClusterMetrics(const ClusterState& state, const ViewPublisher& view, TimePoint now, WallTime wall_time,
                          prometheus::Registry& metrics) {
  GetGauge(metrics, "metadata_available", "1 while this head-end can read and write etcd")
      .Set(state.is_metadata_available ? 1 : 0);
  if (!view.IsLoaded()) return;

  std::map<std::string_view, int> node_counts = {{"active", 0},   {"rebuilding", 0},  {"suspected", 0},
                                                 {"down", 0},     {"spare", 0},       {"replaced", 0},
                                                 {"orphaned", 0}, {"maintenance", 0}, {"disk_failed", 0}};
  const std::vector<NodeEntry> nodes = ListNodes(state, view, now);
  for (const NodeEntry& entry : nodes) {
    const bool is_down = entry.state == "down" || entry.state == "suspected";
    ++node_counts[is_down && GetRemainingMaintenance(entry, wall_time) > 0s ? "maintenance" : entry.state];
  }
  SetLabelledGauges(metrics, "cluster_nodes", "Nodes of the whole cluster", "state", node_counts);
  std::map<std::string_view, int> machine_counts = {{"up", 0}, {"degraded", 0}, {"down", 0}};
  for (const auto& [name, machine] : SummarizeMachines(state, nodes, now, wall_time))
    ++machine_counts[machine.GetState()];
  SetLabelledGauges(metrics, "cluster_machines", "Storage machines of the whole cluster", "state", machine_counts);

  std::map<std::string_view, int> group_counts = {
      {"full", 0}, {"damaged", 0}, {"rebuilding", 0}, {"degraded", 0}, {"unavailable", 0}};
  group_counts["unavailable"] = static_cast<int>(ListUnrestoredGroups(state).size());
  const DamageSummary damage = view.SummarizeDamage();
  int owned_count = 0;
  uint32_t viewer_count = 0;
  uint32_t idle_count = 0;
  uint32_t stalled_count = 0;
  int without_spare_count = 0;
  for (const auto& [index, group] : view.GetGroups()) {
    ++group_counts[GetRedundancy(group, damage)];
    viewer_count += group.admission.admitted_viewers();
    idle_count += group.admission.idle_viewers();
    stalled_count += group.is_owned ? group.admission.stalled_viewers() : 0;
    owned_count += group.is_owned ? 1 : 0;
    without_spare_count += group.has_spare ? 0 : 1;
  }
  SetLabelledGauges(metrics, "cluster_groups", "Groups of the whole cluster", "redundancy", group_counts);
  SetToleranceGauges(metrics, view);
  GetGauge(metrics, "cluster_groups_without_spare", "Groups that no live spare could join").Set(without_spare_count);
  GetGauge(metrics, "cluster_viewers", "Admitted viewers of the whole cluster").Set(viewer_count);
  GetGauge(metrics, "cluster_idle_viewers", "Admitted viewers that are paused or have left").Set(idle_count);
  GetStalledViewerGauge(metrics).Set(stalled_count);
  GetGauge(metrics, "owned_groups", "Groups that this head-end owns").Set(owned_count);

  std::map<std::string_view, int> headend_counts = {{"up", 0}, {"down", 0}};
  for (const auto& [name, record] : state.records.headends) {
    if (!record.value.is_retired()) ++headend_counts[state.IsHeadendUp(name, now) ? "up" : "down"];
  }
  SetLabelledGauges(metrics, "cluster_headends", "Head-ends of the whole cluster", "state", headend_counts);
}

}  // namespace stripecast
