#include "node/delivery/load_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

namespace stripecast {
namespace {

constexpr Duration kSampleInterval = 250ms;
constexpr size_t kWindowIntervalCount = 4;
constexpr double kFullSpeedShare = 0.7;
constexpr Duration kMinDiskBusyTime = 100ms;
constexpr double kMinCpuOverloadShare = 0.4;
constexpr double kMinSmoothedCpuOverloadShare = 0.2;
constexpr double kCpuOverloadSampleWeight = 0.1;
constexpr double kMinReadFailuresPerSecond = 7.5;
constexpr double kMinReadFailureShare = 0.5;
// An excluded node has no scheduled reads that could fail. This exceeds the default spare_delay_s.
constexpr Duration kDiskFaultDuration = 20s;
// Makes a viewer fill its buffer before the first frame, so that its next units too wait for their nodes' slack.
constexpr Duration kOverloadBacklog = 1s;
constexpr Duration kMinStartupBacklogDuration = 2s;

}  // namespace

LoadMonitor::LoadMonitor(Runtime runtime, Membership& membership, ReplicaStore& store, DataPath& data_path,
                         Callback<> on_lagging)
    : loop_(runtime.loop),
      membership_(membership),
      data_path_(data_path),
      on_lagging_(std::move(on_lagging)),
      samples_{Sample{.time = loop_.Now()}},
      probe_(store, data_path),
      late_units_(GetCounter(runtime.metrics, "late_units_total", "Scheduled units not sent promptly on release.")),
      missed_deadlines_(GetCounter(runtime.metrics, "missed_deadlines_total",
                                   "Units sent after their deadline, also to viewers with a slow downlink.")),
      timer_(loop_.CreateTimer([this] { TakeSample(); })) {
  timer_->StartAfter(kSampleInterval);
}

void LoadMonitor::RecordOutcome(bool is_late) {
  ++current_.unit_count;
  if (is_late) late_units_.Increment();
  detector_.RecordUnit(is_late, loop_.Now());
}

void LoadMonitor::RecordSlack(Duration slack) {
  current_.min_slack = std::min(current_.min_slack, slack);
  if (slack < Duration::zero()) missed_deadlines_.Increment();
}

Duration LoadMonitor::EstimateStartupBacklog() const {
  return is_peer_behind_schedule_ ? kOverloadBacklog : data_path_.disk_scheduler().EstimateStartupBacklog();
}

void LoadMonitor::TakeSample() {
  timer_->StartAfter(kSampleInterval);
  current_.time = loop_.Now();
  if (data_path_.disk_scheduler().cpu_overload_end_time() > current_.time) {
    current_.cpu_overload_seconds += ToSeconds(current_.time - samples_.back().time);
  }
  current_.egress_bytes = data_path_.egress().GetSentByteCount();
  current_.device_read_bytes = data_path_.disk_scheduler().GetDeviceReadByteCount();
  current_.chain_count = data_path_.chain_executor().GetCompletedChainCount();
  if (samples_.size() > kWindowIntervalCount) samples_.pop_front();
  samples_.push_back(current_);
  current_.min_slack = Duration::max();
  UpdateStatus();
  const std::optional<PeerLoad> peer_load = membership_.GetPeerLoad();
  UpdateDetector(peer_load);
  PublishLoad(peer_load.value_or(PeerLoad{}));
  PublishHealth();
}

double LoadMonitor::GetRate(double Sample::* total) const {
  return (current_.*total - samples_.front().*total) / ToSeconds(current_.time - samples_.front().time);
}

bool LoadMonitor::IsCpuOverloaded() const {
  // The backlog of an overload outlasts the late timers.
  return GetRate(&Sample::cpu_overload_seconds) > kMinCpuOverloadShare ||
         status_.cpu_overload_share() > kMinSmoothedCpuOverloadShare;
}

bool LoadMonitor::IsAtFullSpeed() const {
  return GetRate(&Sample::egress_bytes) > kFullSpeedShare * data_path_.egress().bytes_per_second() ||
         GetRate(&Sample::device_read_bytes) > kFullSpeedShare * data_path_.disk_scheduler().bytes_per_second();
}

void LoadMonitor::UpdateStatus() {
  if (data_path_.disk_scheduler().GetBacklog(WorkClass::kStartup) == 0s) empty_startup_queue_time_ = current_.time;
  status_.set_has_startup_backlog(
      current_.time - empty_startup_queue_time_ >= kMinStartupBacklogDuration &&
      (status_.has_startup_backlog() || IsAtFullSpeed() || data_path_.egress().IsLinkSlow()));
  status_.set_cpu_overload_share(
      std::lerp(status_.cpu_overload_share(), GetRate(&Sample::cpu_overload_seconds), kCpuOverloadSampleWeight));
  status_.set_egress_mbit(GetRate(&Sample::egress_bytes) * 8 / 1e6);
  status_.set_reconstructions_per_second(GetRate(&Sample::chain_count));
  status_.set_active_chain_count(data_path_.chain_executor().active_hop_count());
  const Duration min_slack = std::ranges::min(samples_, {}, &Sample::min_slack).min_slack;
  status_.clear_min_slack_s();
  if (min_slack != Duration::max()) status_.set_min_slack_s(ToSeconds(min_slack));
}

void LoadMonitor::UpdateDetector(const std::optional<PeerLoad>& peer_load) {
  const SlotMask own_slot = membership_.GetSlot().transform(GetSlotBit).value_or(0);
  const LagDetector::Conditions conditions{
      .is_disk_busy = data_path_.disk_scheduler().GetBusyTime(current_.time) > kMinDiskBusyTime,
      .is_at_full_speed = IsAtFullSpeed(),
      .is_cpu_overloaded = IsCpuOverloaded(),
      .is_suspected = membership_.GetLastSuspicionTime() >= samples_[samples_.size() - 2].time,
      .is_peer_suspected = (membership_.GetSuspectedSlots() & ~own_slot) != 0,
      .peer_load = peer_load.value_or(PeerLoad{}).median};
  detector_.Update(conditions, current_.time);

  // While its viewers exclude another slot, they need all of this node.
  const bool is_needed = conditions.is_peer_suspected && (membership_.GetSuspectedSlots() & own_slot) == 0;
  if (!detector_.NeedsProbe(current_.time) || !peer_load || is_needed) return;
  probe_.Start(std::min(kFullSpeedShare * data_path_.disk_scheduler().GetMaxBytesPerSecond(),
                        peer_load->median.egress_bytes_per_second),
               [this](bool has_passed) {
                 if (has_passed || !IsCpuOverloaded()) detector_.RecordProbe(has_passed);
               });
}

void LoadMonitor::PublishLoad(const PeerLoad& peer_load) {
  NodeLoad load = detector_.load();
  load.egress_bytes_per_second = GetRate(&Sample::egress_bytes);
  const bool is_behind_schedule = data_path_.disk_scheduler().IsBehindSchedule();
  membership_.SetLoad(load, is_behind_schedule);
  is_peer_behind_schedule_ = peer_load.behind_schedule_share > 0;
  is_group_overloaded_ = is_behind_schedule && peer_load.behind_schedule_share > 0.5;
}

void LoadMonitor::PublishHealth() {
  if (GetRate(&Sample::read_failure_count) >=
      std::max(kMinReadFailuresPerSecond, kMinReadFailureShare * GetRate(&Sample::unit_count))) {
    disk_fault_end_time_ = current_.time + kDiskFaultDuration;
  }
  // A node that was replaced for its disk must not be reinstated merely because time has passed.
  if (membership_.GetSlot()) has_disk_fault_ = current_.time < disk_fault_end_time_;

  const bool is_lagging = has_disk_fault_ || detector_.is_lagging();
  if (std::exchange(is_lagging_, is_lagging) == is_lagging) return;
  membership_.SetLagging(is_lagging);
  if (!is_lagging) return spdlog::info("this node no longer lags");
  const NodeLoad& load = detector_.load();
  spdlog::warn(
      "this node lags: {:.0f}% of its reads and {:.0f}% of its transfers are late, and {:.0f} reads a second fail",
      100 * load.late_read_share, 100 * load.late_transfer_share, GetRate(&Sample::read_failure_count));
  on_lagging_();
}

}  // namespace stripecast
