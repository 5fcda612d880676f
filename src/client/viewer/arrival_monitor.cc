#include "client/viewer/arrival_monitor.h"

#include <algorithm>

namespace stripecast {
namespace {

constexpr Duration kChainTime = 400ms;
// Below the nodes' slack guard, so that a burst of seeks, which may use slack down to the guard, causes no failover.
constexpr Duration kLastResortSlack = 1100ms;
constexpr int kSlowTransferFactor = 3;
// Other slots' units explain a delay of at most this time plus this many transfers.
constexpr Duration kMinCompetingTime = 1s;
constexpr int kMaxCompetingTransferCount = 8;
// A node that delays a stream for exceeding its rate limit is not slow. It renews its announcement within this time.
constexpr Duration kAnnouncementMargin = 300ms;
// Other nodes may have a longer queue than the one that sent the last unit.
constexpr int kBacklogFactor = 3;

// Returns since when `slot` owes a unit while no other slot uses the downlink.
TimePoint GetExclusiveWaitStart(std::span<const SlotActivity> slots, SlotIndex slot) {
  TimePoint start = slots[slot].owed_since;
  for (SlotIndex other = 0; other < slots.size(); ++other) {
    if (other != slot) start = std::max(start, slots[other].last_payload_time);
  }
  return start;
}

}  // namespace

void ArrivalMonitor::RecordTransfer(size_t length, Duration duration) {
  const Sample sample{length, ToSeconds(duration) / static_cast<double>(length)};
  if (sample_count_ == 0) samples_.fill(sample);
  samples_[sample_count_++ % samples_.size()] = sample;
}

TimePoint ArrivalMonitor::GetSilenceTime(std::span<const SlotActivity> slots, SlotIndex slot) const {
  if (slots[slot].owed_since == TimePoint::max()) return TimePoint::max();
  return std::max(GetExclusiveWaitStart(slots, slot), slots[slot].silent_since) + GetSilenceTimeout();
}

TimePoint ArrivalMonitor::GetLateTime(std::span<const SlotActivity> slots, SlotIndex slot, size_t length,
                                      TimePoint deadline) const {
  // Before the first sample, a slow transfer may as well be due to the downlink.
  if (slots[slot].owed_since == TimePoint::max() || (sample_count_ == 0 && length > 0)) return TimePoint::max();
  const Duration transfer_time = EstimateTransferTime(length);
  TimePoint wait_start = GetExclusiveWaitStart(slots, slot);
  if (sample_count_ > 0) {
    wait_start = std::min(wait_start, slots[slot].owed_since + kMinCompetingTime +
                                          (kMaxCompetingTransferCount * EstimateTransferTime(0)));
  }
  return std::max({deadline - kLastResortSlack - transfer_time, slots[slot].announced_time + kAnnouncementMargin,
                   wait_start + GetSilenceTimeout() + (kSlowTransferFactor * transfer_time)});
}

Duration ArrivalMonitor::GetFailoverBudget(uint32_t hop_count) const {
  // However short it is, another slot's transfer restarts the silence timeout.
  return GetSilenceTimeout() + kChainTime +
         std::max<Duration>(2 * hop_count * EstimateTransferTime(0), silence_timeout_) +
         (kBacklogFactor * sender_backlog_);
}

Duration ArrivalMonitor::GetSilenceTimeout() const {
  return silence_timeout_ + std::min(2 * handshake_time_, silence_timeout_);
}

Duration ArrivalMonitor::EstimateTransferTime(size_t length) const {
  if (length == 0) length = std::ranges::max(samples_, {}, &Sample::length).length;
  auto sorted = samples_;
  std::ranges::sort(sorted, {}, &Sample::seconds_per_byte);
  return FromSeconds(sorted[sorted.size() / 2].seconds_per_byte * static_cast<double>(length));
}

}  // namespace stripecast
