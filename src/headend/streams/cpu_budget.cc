#include "headend/streams/cpu_budget.h"

#include <algorithm>
#include <cmath>

namespace stripecast {
namespace {

// journal/cpu-overload.md has the measurements behind these values.
constexpr double kCostAveragingSeconds = 10;
constexpr double kStartShare = 0.5;
constexpr Duration kMaxStartBacklog = 500ms;
// A start fills the viewer's buffer at once, and its handshakes cost as much as this much of its control messages.
constexpr double kBufferSeconds = 6;
constexpr double kHandshakeSeconds = 32;

}  // namespace

void CpuBudget::UpdateCapacity(const CpuCapacity& estimate, TimePoint now) {
  capacity_ = estimate;
  const double elapsed_s = ToSeconds(now - std::exchange(update_time_, now));
  if (estimate.node_mbit <= 0) return;
  const double weight = mean_seconds_per_mbit_ > 0 ? 1 - std::exp(-elapsed_s / kCostAveragingSeconds) : 1;
  mean_seconds_per_mbit_ = std::lerp(mean_seconds_per_mbit_, 1 / estimate.node_mbit, weight);
  capacity_.node_mbit = std::min(estimate.node_mbit, 1 / mean_seconds_per_mbit_);
}

bool CpuBudget::AllowsStart(TimePoint now) const { return backlog_end_time_ <= now + kMaxStartBacklog; }

void CpuBudget::RecordStart(double bits_per_second, const StreamLoad& load, uint32_t group_size, TimePoint now) {
  if (capacity_.node_mbit <= 0) return;
  const double group_mbit = (group_size - 1) * capacity_.node_mbit;
  const double reserved_mbit = (load.link_rate / 1e6) + (load.stream_count * capacity_.stream_mbit);
  const double unreserved_mbit = group_mbit - std::min(reserved_mbit, kCpuUtilization * group_mbit);
  const double start_mbit = (kBufferSeconds * bits_per_second / 1e6) + (kHandshakeSeconds * capacity_.stream_mbit);
  backlog_end_time_ = std::max(backlog_end_time_, now) + FromSeconds(start_mbit / (kStartShare * unreserved_mbit));
}

}  // namespace stripecast
