#include "headend/cluster/view_publisher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <ranges>

#include "headend/cluster/restored_nodes.h"
#include "headend/cluster/spare_policy.h"
#include "protocol/machine.h"

namespace stripecast {
namespace {

constexpr Duration kRefreshDelay = 50ms;

// A node that was down when etcd lost its records has none. It is assumed to have the hardware of a peer.
proto::NodeProperties InferSlotProperties(const ClusterRecords& records, const proto::GroupConfig& config,
                                          const proto::SlotAssignment& assignment) {
  proto::NodeProperties properties;
  properties.set_node_id(assignment.node_id());
  properties.set_name(assignment.node_name());
  properties.set_failure_domain(assignment.failure_domain());
  properties.set_internal_address(assignment.internal_address());
  for (const auto& slot : config.slots()) {
    if (const auto* peer = records.FindNode(NodeId{slot.node_id()})) {
      properties.set_link_mbit(peer->link_mbit());
      properties.set_disk_mib_s(peer->disk_mib_s());
      properties.set_disk_iops(peer->disk_iops());
      properties.set_cache_mib(peer->cache_mib());
    }
  }
  return properties;
}

bool IsSlotComplete(const proto::GroupConfig& config, int slot, const proto::NodeReport& report) {
  return report.group_id() == config.group_id() &&
         report.status().storage().complete_epoch() == config.slots(slot).epoch();
}

// A loss needs more slots than the group tolerates, so damage that fewer report can be repaired, although they may not
// know yet.
SlotMask FindSlotsWithRepairableDamage(const GroupView& view) {
  std::map<uint64_t, SlotMask> slots_by_replica;
  for (SlotIndex slot = 0; slot < view.slots.size(); ++slot) {
    for (const uint64_t id : view.slots[slot].status.storage().damaged_replica_ids())
      slots_by_replica[id] |= GetSlotBit(slot);
  }
  SlotMask mask = 0;
  for (const auto& [id, slots] : slots_by_replica) mask |= view.CanTolerate(slots) ? slots : 0;
  return mask;
}

std::string FindNodeWithoutPublicUrl(const proto::GroupConfig& config, std::span<const Spare> spares) {
  for (const proto::SlotAssignment& slot : config.slots()) {
    if (slot.public_url().empty()) return slot.node_name();
  }
  for (const Spare& spare : spares) {
    if (spare.properties.public_url().empty()) return spare.properties.name();
  }
  return {};
}

// Overwrites every field of `view`.
void UpdateGroupView(const ClusterState& state, const proto::GroupConfig& config, std::span<const Spare> spares,
                     TimePoint now, GroupView& view) {
  view.config = config;
  view.is_owned = state.OwnsGroup(config);
  view.is_config_outdated = !view.is_owned && state.LacksReportedChange(config);
  view.slots.resize(config.slots_size());
  view.suspected_slots = view.unreachable_slots = view.unrebuilt_slots = view.unverified_slots = 0;
  view.has_spare = false;
  view.node_without_public_url = FindNodeWithoutPublicUrl(config, spares);
  SlotMask rebuilding_slots = 0;
  const std::vector<const proto::NodeReport*> reports = state.GetGroupReports(config, now);
  for (int slot = 0; slot < config.slots_size(); ++slot) {
    const proto::SlotAssignment& assignment = config.slots(slot);
    const NodeId id{assignment.node_id()};
    if (const proto::NodeProperties* properties = state.records.FindNode(id)) {
      view.slots[slot].properties = *properties;
    } else {
      view.slots[slot].properties = InferSlotProperties(state.records, config, assignment);
    }
    view.slots[slot].peer_clock_offset = state.GetPeerClockOffset(assignment, reports);
    const auto node = state.nodes.find(id);
    view.slots[slot].status =
        node != state.nodes.end() ? node->second.report.status() : proto::NodeStatus::default_instance();

    const proto::NodeReport* report = state.FindReport(id, now);
    const bool is_unrebuilt = report != nullptr ? !IsSlotComplete(config, slot, *report) : assignment.needs_rebuild();
    if (is_unrebuilt) view.unrebuilt_slots |= GetSlotBit(slot);
    if (report == nullptr) {
      view.unreachable_slots |= GetSlotBit(slot);
      // The other slot of a lost stripe reports it too, and no repair would withdraw this report.
      view.slots[slot].status.mutable_storage()->clear_damaged_replica_ids();
    } else if (report->status().storage().has_unverified_data() || report->has_failed_disk()) {
      view.unverified_slots |= GetSlotBit(slot);
    }
    if (report != nullptr && (is_unrebuilt || assignment.needs_rebuild())) rebuilding_slots |= GetSlotBit(slot);
    // The group suspects a failed disk only while no other slot is faulty, and cannot see a node's keys, clock or
    // certificate.
    const bool cannot_serve = report != nullptr && (report->has_unreadable_disk() || state.RefusesViewers(*report));
    if (cannot_serve || GetSuspicionDuration(config, slot, reports) > 0s) view.suspected_slots |= GetSlotBit(slot);
  }
  view.silent_slots = reports.empty() ? 0 : view.unreachable_slots;
  for (const proto::NodeReport* report : reports) view.silent_slots &= ~report->connected_slots();
  if (view.GetFaultySlots() == 0) view.unverified_slots |= FindSlotsWithRepairableDamage(view);
  for (int slot = 0; slot < config.slots_size() && !view.has_spare; ++slot) {
    const bool is_relevant = view.suspected_slots == 0 || HasSlot(view.suspected_slots, slot);
    view.has_spare = is_relevant && FindSpare(view, slot, spares) != nullptr;
  }
  view.may_rebuild = view.has_spare || rebuilding_slots != 0 || !state.awaited_nodes.empty();
  const auto admission = state.admission.find(config.group());
  view.admission = admission != state.admission.end() ? admission->second : proto::AdmissionStatus::default_instance();
  if (!view.is_owned && state.GetHeadendSilence(config.owner().name(), now) >= kReportTimeout) {
    view.admission.set_is_admitting(false);
  }
}

}  // namespace

ViewPublisher::ViewPublisher(EventLoop& loop, ClusterState& state, EventLog& events)
    : loop_(loop), state_(state), events_(events), refresh_timer_(loop.CreateTimer([this] { RefreshView(); })) {}

bool ViewPublisher::IsGroupRemoved(GroupIndex group) const {
  const proto::GroupConfig* config = state_.records.FindGroup(group);
  const auto is_missing = [this](const auto& entry) { return !entry.is_removed() && !groups_.contains(entry.group()); };
  return config != nullptr && config->slots().empty() &&
         std::ranges::none_of(state_.get_catalog_stamp().groups(), is_missing);
}

void ViewPublisher::ScheduleRefresh() {
  if (!refresh_timer_->IsRunning()) refresh_timer_->StartAfter(kRefreshDelay);
}

void ViewPublisher::RefreshView() {
  refresh_timer_->Cancel();
  for (const auto& [group, view] : groups_) {
    if (view.is_owned && get_admission_status_) state_.admission[group] = get_admission_status_(group);
  }
  const TimePoint now = loop_.Now();
  const std::vector<Spare> spares = state_.GetSpares(now);
  if (!is_loaded_) load_time_ = now;
  previous_groups_.swap(groups_);
  auto reusable_groups = std::exchange(groups_, {});
  for (const proto::GroupConfig* config : state_.GetGroupConfigs()) {
    GroupView& view = groups_[config->group()] = std::move(reusable_groups[config->group()]);
    UpdateGroupView(state_, *config, spares, now, view);
    view.awaits_reports = now - load_time_ < kReportTimeout && !view.CanTolerate(view.unreachable_slots);
    previous_groups_.try_emplace(config->group());
  }
  is_loaded_ = state_.records.read_count > 0;

  const GroupView absent_group;
  for (const auto& [group, previous] : previous_groups_) {
    const GroupView* current = FindGroup(group);
    PublishChanges(group, previous, current != nullptr ? *current : absent_group);
  }
}

void ViewPublisher::PublishChanges(GroupIndex group, const GroupView& previous, const GroupView& current) {
  const bool is_same_term = previous.is_owned == current.is_owned &&
                            previous.config.group_id() == current.config.group_id() &&
                            previous.config.owner().term() == current.config.owner().term();
  if (!is_same_term) {
    for (auto& observer : ownership_observers_) observer(group, false);
  }
  if (current.is_owned && !is_same_term) {
    for (auto& observer : ownership_observers_) observer(group, true);
  }
  if (!current.is_owned) return;
  const SlotMask reported_slots = previous.is_owned ? FindIrreplaceableSlots(previous) & previous.suspected_slots : 0;
  const SlotMask blocked_slots = FindIrreplaceableSlots(current) & current.suspected_slots & ~reported_slots;
  for (int slot = 0; slot < current.config.slots_size(); ++slot) {
    if (HasSlot(blocked_slots, slot)) RecordEvent("replacement_blocked", DescribeIrreplaceableSlot(current, slot));
    const proto::SlotAssignment& assignment = current.config.slots(slot);
    const bool was_suspected =
        HasSlot(previous.suspected_slots, slot) && assignment.epoch() <= previous.config.version();
    const bool is_suspected = HasSlot(current.suspected_slots, slot);
    if (is_suspected == was_suspected || (was_suspected && HasSlot(current.unreachable_slots, slot))) continue;
    const proto::NodeReport* report = state_.FindReport(NodeId{assignment.node_id()}, loop_.Now());
    const proto::NodeProperties& node = current.slots[slot].properties;
    std::string cause = "is suspected by a majority";
    if (report != nullptr && report->has_failed_disk()) {
      cause = fmt::format("cannot {} {}; {}", report->has_unreadable_disk() ? "read" : "write to",
                          DescribeDisk(node.machine(), node.disk(), node.data_directory()), kFailedDiskRemedy);
    }
    if (report != nullptr && state_.HasOtherKeys(*report))
      cause = "has other keys than this head-end; copy key_file to it";
    if (report != nullptr && state_.HasLaterClock(*report))
      cause = "has a clock that is so far ahead of this head-end's that it rejects tickets; correct the clocks";
    if (report != nullptr && report->has_expired_certificate()) cause = "has an expired certificate";
    RecordEvent(is_suspected ? "node_suspected" : "node_recovered",
                fmt::format("group {} slot {}: {} {}", group, slot, assignment.node_name(),
                            is_suspected ? cause : "has recovered"));
  }
}

Result<> ViewPublisher::RunRemovalChecks(GroupIndex group) const {
  for (const auto& check : std::views::reverse(removal_checks_)) {
    if (auto result = check(group); !result) return result;
  }
  return {};
}

std::vector<proto::HeadendRecord> ViewPublisher::GetLiveHeadends() const {
  std::vector<proto::HeadendRecord> headends = {state_.self};
  for (const auto& [name, record] : state_.records.headends) {
    if (name != state_.self.name() && state_.IsHeadendLive(name, loop_.Now())) headends.push_back(record.value);
  }
  std::ranges::sort(headends, {}, &proto::HeadendRecord::name);
  return headends;
}

void ViewPublisher::RecordEvent(const std::string& type, const std::string& message) {
  spdlog::info("{}: {}", type, message);
  proto::ClusterEvent event;
  event.set_time_unix_us(loop_.GetWallTime().time_since_epoch().count());
  event.set_type(type);
  event.set_message(message);
  events_.AddEvent(state_.self.name(), std::move(event));
}

}  // namespace stripecast
