#include "node/delivery/load_monitor.h"

#include <algorithm>

namespace stripecast {
namespace {

constexpr Duration kSampleInterval = 250ms;
constexpr size_t kWindowSampleCount = 4;
constexpr double kMinUnitCount = 8;
constexpr double kMinOwnLateShare = 0.5;
constexpr double kMaxPeerLateShare = 0.2;
constexpr double kFullSpeedShare = 0.7;
constexpr double kMinReadFailureShare = 0.5;
// An excluded node has no scheduled reads that could fail. This exceeds the default spare_delay_s.
constexpr Duration kDiskFaultDuration = 30s;

}  // namespace

LoadMonitor::LoadMonitor(Runtime runtime, Membership& membership, DataPath& data_path)
    : loop_(runtime.loop),
      membership_(membership),
      data_path_(data_path),
      samples_{Sample{.time = loop_.Now()}},
      late_units_(GetCounter(runtime.metrics, "late_units_total", "Scheduled units not sent promptly on release.")),
      missed_deadlines_(GetCounter(runtime.metrics, "missed_deadlines_total",
                                   "Units sent after their deadline, also to viewers with a slow downlink.")),
      timer_(loop_.CreateTimer([this] { TakeSample(); })) {
  timer_->StartAfter(kSampleInterval);
}

void LoadMonitor::RecordOutcome(bool is_late) {
  ++current_.unit_count;
  if (is_late) late_units_.Increment();
}

void LoadMonitor::RecordSlack(Duration slack) {
  current_.min_slack = std::min(current_.min_slack, slack);
  if (slack < Duration::zero()) missed_deadlines_.Increment();
}

void LoadMonitor::TakeSample() {
  timer_->StartAfter(kSampleInterval);
  current_.time = loop_.Now();
  current_.late_count = late_units_.Value();
  current_.egress_bytes = data_path_.egress().GetSentByteCount();
  current_.device_read_bytes = data_path_.disk_scheduler().GetDeviceReadByteCount();
  current_.chain_count = data_path_.chain_executor().GetCompletedChainCount();
  const Sample first = samples_.front();
  if (samples_.size() == kWindowSampleCount) samples_.pop_front();
  samples_.push_back(current_);
  current_.min_slack = Duration::max();

  const auto get_rate = [&](double Sample::* total) {
    return (current_.*total - first.*total) / ToSeconds(current_.time - first.time);
  };
  status_.Clear();
  status_.set_egress_mbit(get_rate(&Sample::egress_bytes) * 8 / 1e6);
  status_.set_reconstructions_per_second(get_rate(&Sample::chain_count));
  status_.set_active_chain_count(data_path_.chain_executor().active_hop_count());
  const Duration min_slack = std::ranges::min(samples_, {}, &Sample::min_slack).min_slack;
  if (min_slack != Duration::max()) status_.set_min_slack_s(ToSeconds(min_slack));

  const double unit_count = current_.unit_count - first.unit_count;
  const double late_share = (current_.late_count - first.late_count) / std::max(1.0, unit_count);
  const bool is_at_full_speed =
      data_path_.disk_scheduler().cpu_overload_end_time() > first.time - kLateThreshold ||
      get_rate(&Sample::egress_bytes) > kFullSpeedShare * data_path_.egress().bytes_per_second() ||
      get_rate(&Sample::device_read_bytes) > kFullSpeedShare * data_path_.disk_scheduler().bytes_per_second();
  const double read_failure_count = current_.read_failure_count - first.read_failure_count;
  if (read_failure_count >= std::max(kMinUnitCount, kMinReadFailureShare * unit_count)) {
    disk_fault_end_time_ = current_.time + kDiskFaultDuration;
  }
  membership_.SetLateShare(late_share);
  membership_.SetLagging(current_.time < disk_fault_end_time_ ||
                         (unit_count >= kMinUnitCount && late_share > kMinOwnLateShare && !is_at_full_speed &&
                          membership_.GetPeerLateShare() < kMaxPeerLateShare));
}

}  // namespace stripecast
