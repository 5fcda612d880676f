#include "node/push/load_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "protocol/group_config.h"

namespace stripecast {
namespace {

// Clearly below the slack guard, so that a burst of seeks does not make a node late.
constexpr Duration kMinSlack = 1200ms;
constexpr Duration kMaxDeferredBacklog = 500ms;
// In a shortfall, the streams that play on may fill this share of the time until their deadlines.
constexpr double kShortfallRateShare = 0.9;
// They also keep some slack, or each fluctuation would stall more of them. It starts low, because the buffers can
// absorb a short shortfall, and grows by kShortfallSlackGrowth seconds with each second of shedding.
constexpr Duration kMinShortfallSlack = 500ms;
constexpr Duration kMaxShortfallSlack = 2s;
constexpr double kShortfallSlackGrowth = 0.15;
// A shortfall can be measured only while work is waiting, so it is assumed to last this much longer.
constexpr Duration kShortfallDuration = 3s;
// Seek loops fill any node, at a cost that looks like a shortfall. It is not reported while reserved work takes
// less than this share of the measured rate.
constexpr double kMaxUnaffectedShare = 0.5;
// A second unit is due after about this time, so it overtakes the units of streams that have a full buffer.
constexpr Duration kSecondUnitLeadTime = 2s;
// A longer backlog may, on another node or after a failover, age until such a unit no longer overtakes it.
constexpr Duration kMaxOvertakenBacklog = 700ms;
// Makes a viewer fill its buffer before the first frame, so that its next units too wait for their nodes' slack.
constexpr Duration kOverloadBacklog = 1s;
constexpr Duration kMinStartupBacklogDuration = 2s;
// The admission forecast starts from an empty queue, so it holds only while the units keep this much slack.
constexpr Duration kMinAdmissionSlack = 2s;
constexpr Duration kMaxDeliveryGap = 500ms;
// Covers the viewers' hold-down, and the units that are released during it.
constexpr Duration kFaultMemory = 20s;

// Peers' requests do not wait behind viewers' messages, so background work would take the CPU time that those need.
constexpr Duration kMaxSpareInputDelay = 50ms;

// Refilling the buffers of shed streams takes at most this long once no node has a long queue of their units.
constexpr Duration kRecoveryDuration = 10s;

}  // namespace

LoadMonitor::LoadMonitor(EventLoop& loop, Membership& membership, DataPath& data_path,
                         const InputScheduler& input_scheduler, Callback<const proto::NodeLoad&> on_measured)
    : loop_(loop),
      membership_(membership),
      data_path_(data_path),
      input_scheduler_(input_scheduler),
      on_measured_(std::move(on_measured)),
      timer_(loop_.CreateTimer([this] { Update(); })) {
  proto::NodeLoad load;
  load.set_capacity_share(1);
  membership.SetLoad(load);
  data_path.disk_scheduler().SetBackgroundCondition(
      [this] { return input_scheduler_.GetDelay() < kMaxSpareInputDelay; });
  timer_->StartAfter(kHeartbeatInterval);
}

WorkClass LoadMonitor::GetChainClass(SlotIndex slot) const {
  if (update_time_ - unreachable_times_[slot] < kFaultMemory) return WorkClass::kScheduled;
  if (group_load_.are_most_slots_slow) return WorkClass::kExcess;
  return update_time_ - fault_times_[slot] < kFaultMemory ? WorkClass::kScheduled : WorkClass::kStartup;
}

Duration LoadMonitor::EstimateStartupBacklog() const {
  return std::max(
      {GetBacklog(WorkClass::kStartup),
       data_path_.disk_scheduler().queue().GetBacklog({WorkClass::kScheduled, loop_.Now() + kSecondUnitLeadTime}),
       GetBacklog(WorkClass::kScheduled) - kMaxOvertakenBacklog,
       is_peer_late_ || update_time_ < shortfall_end_time_ ? kOverloadBacklog : 0s});
}

bool LoadMonitor::HasStartupBacklog() const {
  return update_time_ < shortfall_end_time_ || update_time_ - empty_queue_time_ >= kMinStartupBacklogDuration ||
         data_path_.disk_scheduler().queue().IsBehindSchedule(kMinAdmissionSlack, loop_.Now());
}

std::optional<TimePoint> LoadMonitor::FindSheddingTime() const {
  return shedding_time_ && update_time_ < *shedding_time_ + kRecoveryDuration ? shedding_time_ : std::nullopt;
}

Duration LoadMonitor::GetShortfallSlack(TimePoint now) const {
  const double shedding_s = FindSheddingTime() ? ToSeconds(now - shedding_start_time_) : 0;
  return std::min(kMinShortfallSlack + FromSeconds(kShortfallSlackGrowth * shedding_s), kMaxShortfallSlack);
}

SlackUse LoadMonitor::ChooseSlackUse(const proto::NodeLoad& load, size_t unsuspected_slot_count) const {
  // In a shortfall, a stalled stream that continued on the others' slack would displace one of them.
  if (load.capacity_share() < kMinCapacityShare || load.has_admission_cutoff() || group_load_.are_most_slots_slow)
    return SlackUse::kStartup;
  const bool can_fail_over = unsuspected_slot_count > GetErasureScheme(membership_.GetGroupConfig()).data_count();
  // Without a shortfall before it, even a burst of seeks ends in time with the whole slack guard.
  return !can_fail_over && FindSheddingTime() ? SlackUse::kOverdueStartup : SlackUse::kDeferred;
}

void LoadMonitor::Update() {
  timer_->StartAfter(kHeartbeatInterval);
  const TimePoint now = loop_.Now();
  const proto::NodeLoad load = MeasureLoad(now);
  membership_.SetLoad(load);

  std::vector<proto::NodeLoad> loads = membership_.ListPeerLoads();
  is_peer_late_ = std::ranges::any_of(loads, &proto::NodeLoad::is_late);
  const SlotMask suspected_slots = membership_.GetSuspectedSlots();
  if (const auto slot = membership_.GetSlot(); slot && !HasSlot(suspected_slots, *slot)) loads.push_back(load);
  group_load_ = SummarizeGroupLoad(loads, GetGroupLayout(membership_.GetGroupConfig()).IsReserveInUse(suspected_slots));
  data_path_.disk_scheduler().SetAdmissionCutoff(group_load_.admission_cutoff);
  data_path_.disk_scheduler().SetSlackUse(ChooseSlackUse(load, loads.size()));
  if (!FindSheddingTime()) shedding_start_time_ = now;
  lowest_cutoff_ = std::min(FindSheddingTime() ? lowest_cutoff_ : kNoCutoff, group_load_.admission_cutoff);
  if (group_load_.admission_cutoff != kNoCutoff || (group_load_.is_late && FindSheddingTime())) shedding_time_ = now;
  for (SlotIndex slot = 0; slot < kMaxGroupSize; ++slot) {
    if (!HasSlot(group_load_.serving_slots, slot)) fault_times_[slot] = now;
    if (!HasSlot(group_load_.reachable_slots, slot)) unreachable_times_[slot] = now;
  }

  if (GetBacklog(WorkClass::kStartup) + GetBacklog(WorkClass::kDeferred) == 0s && !input_scheduler_.IsBacklogged())
    empty_queue_time_ = now;
  if (group_load_.is_short_of_capacity && std::exchange(shortfall_end_time_, now + kShortfallDuration) < now) {
    spdlog::warn("this node's group sends less than its configured rate, and admits no new viewers");
  }
  on_measured_(load);
}

proto::NodeLoad LoadMonitor::MeasureLoad(TimePoint now) {
  DiskScheduler& disk = data_path_.disk_scheduler();
  const EgressScheduler& egress = data_path_.egress();
  disk.MeasureServiceRate();
  const double sent_bytes = egress.GetSentByteCount() - std::exchange(sent_byte_count_, egress.GetSentByteCount());
  const double seconds = ToSeconds(now - std::exchange(update_time_, now));
  // An average over about a second.
  egress_bytes_per_second_ = std::lerp(egress_bytes_per_second_, sent_bytes / seconds, std::min(seconds, 1.0));
  const double reserved_bytes =
      egress.reserved_byte_count() - std::exchange(reserved_byte_count_, egress.reserved_byte_count());
  reserved_bytes_per_second_ = std::lerp(reserved_bytes_per_second_, reserved_bytes / seconds, std::min(seconds, 1.0));
  proto::NodeLoad load;
  pause_meter_.RecordInterval(kHeartbeatInterval, FromSeconds(seconds));
  load.set_pause_share(static_cast<float>(pause_meter_.share()));
  load.set_egress_bytes_per_second(static_cast<float>(egress_bytes_per_second_));
  if (GetBacklog(WorkClass::kExcess) > 0s) excess_time_ = now;
  const bool has_room = now < excess_time_ + kShortfallDuration &&
                        reserved_bytes_per_second_ < kMaxUnaffectedShare * disk.GetCapacityShare() *
                                                         disk.read_efficiency() * disk.max_bytes_per_second();
  load.set_capacity_share(has_room ? 1 : static_cast<float>(disk.GetCapacityShare()));
  if (egress.GetConfirmedRate() < kMinCapacityShare * egress.max_bytes_per_second())
    slow_link_end_time_ = now + kShortfallDuration;
  load.set_has_slow_link(now < slow_link_end_time_);
  load.set_backlog_s(static_cast<float>(ToSeconds(GetBacklog(WorkClass::kScheduled))));
  if (now - egress.last_viewer_delivery_time() < kMaxDeliveryGap) {
    load.set_reachable_slot_mask(membership_.GetSlot().transform(GetSlotBit).value_or(0));
  }
  // At full speed, a burst is shed only if slack cannot absorb it.
  const AdmissionTime cutoff = load.capacity_share() < kMinCapacityShare
                                   ? disk.queue().FindAdmissionCutoff(kShortfallRateShare, now, GetShortfallSlack(now))
                                   : disk.queue().FindAdmissionCutoff(1, now);
  if (cutoff != kNoCutoff) load.set_admission_cutoff(cutoff);
  load.set_is_late(cutoff != kNoCutoff || disk.queue().IsBehindSchedule(kMinSlack, now) ||
                   GetBacklog(WorkClass::kDeferred) > kMaxDeferredBacklog || input_scheduler_.IsBacklogged());
  return load;
}

Duration LoadMonitor::GetBacklog(WorkClass work_class) const {
  return data_path_.disk_scheduler().queue().GetBacklog({work_class, TimePoint::max()});
}

}  // namespace stripecast
