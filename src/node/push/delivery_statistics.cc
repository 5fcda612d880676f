#include "node/push/delivery_statistics.h"

#include <algorithm>

namespace stripecast {
namespace {

constexpr size_t kWindowIntervalCount = 1s / kHeartbeatInterval;
constexpr Duration kLateUnitDelay = 600ms;

}  // namespace

DeliveryStatistics::DeliveryStatistics(Runtime runtime, DataPath& data_path)
    : loop_(runtime.loop),
      data_path_(data_path),
      late_units_(GetCounter(runtime.metrics, "late_units_total", "Scheduled units not sent promptly on release.")),
      missed_deadlines_(GetCounter(runtime.metrics, "missed_deadlines_total",
                                   "Units sent after their deadline, also to viewers with a slow downlink.")),
      capacity_share_(GetGauge(runtime.metrics, "capacity_share",
                               "The share of its configured rate that this node achieves while work is waiting.")) {}

void DeliveryStatistics::RecordUnit(Duration delay, Duration slack) {
  samples_.back().min_slack = std::min(samples_.back().min_slack, slack);
  if (delay >= kLateUnitDelay) late_units_.Increment();
  if (slack < Duration::zero()) missed_deadlines_.Increment();
}

void DeliveryStatistics::TakeSample() {
  if (samples_.size() > kWindowIntervalCount) samples_.pop_front();
  samples_.push_back(
      {loop_.Now(), data_path_.egress().GetSentByteCount(), data_path_.chain_executor().GetCompletedChainCount()});
  capacity_share_.Set(data_path_.disk_scheduler().GetCapacityShare());
}

void DeliveryStatistics::FillStatus(proto::DeliveryStatus& status) const {
  status.set_egress_mbit(GetRate(&Sample::egress_bytes) * 8 / 1e6);
  status.set_reconstructions_per_second(GetRate(&Sample::chain_count));
  status.set_active_chain_count(data_path_.chain_executor().active_hop_count());
  const Duration min_slack = std::ranges::min(samples_, {}, &Sample::min_slack).min_slack;
  if (min_slack != Duration::max()) status.set_min_slack_s(ToSeconds(min_slack));
}

double DeliveryStatistics::GetRate(double Sample::* total) const {
  if (samples_.size() < 2) return 0;
  return (samples_.back().*total - samples_.front().*total) / ToSeconds(samples_.back().time - samples_.front().time);
}

}  // namespace stripecast
