#include "client/viewer/arrival_monitor.h"

#include <algorithm>

namespace stripecast {
namespace {

constexpr Duration kChainTime = 400ms;
// Below the nodes' slack guard, so that a burst of seeks, which may use slack down to the guard, causes no failover.
constexpr Duration kLastResortSlack = 1100ms;
// Reconstructions only add to the load of a group that is late as a whole. A slot is therefore too slow only if its
// unit is this much later than the median of the recent ones.
constexpr Duration kMinExcessDelay = 500ms;
// A unit is released with 4 s of slack.
constexpr Duration kMinUndelayedSlack = 3500ms;
// Bytes that have arrived explain this multiple of the time that the downlink needs for them.
constexpr double kDownlinkTolerance = 1.5;
// With the silence timeout, this covers three consecutive retransmission timeouts of TCP.
constexpr Duration kRetransmissionTime = 1s;
constexpr int kRetransmissionHandshakeCount = 6;
// Waiting for a retransmission leaves this slack, plus the time of one transfer.
constexpr Duration kMinRetransmissionSlack = 1700ms;
// A longer transfer is limited by the downlink, whose rate one sample does not predict. See journal/last-resort.md.
constexpr Duration kMaxFastTransferTime = 100ms;
// A longer wait shows a burst of starts, whose second units may all be on one node.
constexpr Duration kMaxFastStartupWait = 200ms;
// Enough to require a second unit before the first frame, which gives the next one the slack of steady playback.
constexpr Duration kSlowFailoverTransferTime = 1500ms;
// The nodes' slack guard covers a transfer of this duration.
constexpr Duration kGuardedTransferTime = 500ms;
// A transfer with a longer gap no longer counts as about to complete.
constexpr Duration kMaxTransferGap = 200ms;
// A node renews its announcement of an unavoidable delay within this time.
constexpr Duration kAnnouncementMargin = 300ms;
// Other nodes may have a longer queue than the one that sent the last unit.
constexpr int kBacklogFactor = 3;
// A backlog adds no further unit to a start that has waited this long.
constexpr Duration kMaxBacklogWait = 5s;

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

void ArrivalMonitor::RecordSlack(Duration slack) {
  std::ranges::rotate(recent_slacks_, recent_slacks_.begin() + 1);
  recent_slacks_.back() = slack;
}

void ArrivalMonitor::RecordProgress(TimePoint now) {
  progress_time_ = now;
  received_length_ = 0;
}

void ArrivalMonitor::SetBitrate(double bytes_per_second) {
  if (bytes_per_second > 0) media_seconds_per_byte_ = 1 / bytes_per_second;
}

TimePoint ArrivalMonitor::GetSilenceTime(std::span<const SlotActivity> slots, SlotIndex slot) const {
  if (slots[slot].owed_since == TimePoint::max()) return TimePoint::max();
  const TimePoint timeout =
      std::max(GetExclusiveWaitStart(slots, slot), slots[slot].silent_since) + GetSilenceTimeout();
  // A start or seek cannot stall, but the viewer waits, so only a long path gets more time.
  if (!slots[slot].deadline)
    return timeout + std::min(kRetransmissionHandshakeCount * handshake_time_, kRetransmissionTime);
  return std::clamp(*slots[slot].deadline - kMinRetransmissionSlack - EstimateTransferTime(0), timeout,
                    timeout + kRetransmissionTime);
}

TimePoint ArrivalMonitor::GetLateTime(std::span<const SlotActivity> slots, SlotIndex slot,
                                      const TransferProgress& transfer, TimePoint deadline) const {
  if (slots[slot].owed_since == TimePoint::max()) return TimePoint::max();
  size_t received_length = received_length_;
  for (const SlotActivity& activity : slots) received_length += activity.partial_slice_length;
  // The slower samples may have shared the downlink, or have come from the slow node.
  double seconds_per_byte =
      sample_count_ == 0 ? 1 : std::ranges::min(samples_, {}, &Sample::seconds_per_byte).seconds_per_byte;
  // No other sender would help a viewer whose downlink is below the bitrate.
  if (sample_count_ > 1 && seconds_per_byte > media_seconds_per_byte_) return TimePoint::max();
  if (!has_had_late_sender_) seconds_per_byte = std::min(seconds_per_byte, 2 * media_seconds_per_byte_);
  const Duration busy_time = FromSeconds(kDownlinkTolerance * seconds_per_byte * static_cast<double>(received_length));
  const TimePoint wait_start = std::max(slots[slot].owed_since, progress_time_);
  const TimePoint last_payload_time = std::ranges::max(slots, {}, &SlotActivity::last_payload_time).last_payload_time;
  return std::max({deadline - GetLastResortSlack() - EstimateTransferTime(transfer.length - transfer.received_length),
                   std::min(GetRestartTime(transfer), slots[slot].last_payload_time + kMaxTransferGap),
                   slots[slot].unavoidable_delay_end_time + kAnnouncementMargin,
                   std::clamp(last_payload_time, wait_start, wait_start + busy_time) + GetSilenceTimeout()});
}

TimePoint ArrivalMonitor::GetRestartTime(const TransferProgress& transfer) const {
  const auto remaining_length = static_cast<double>(std::max<size_t>(transfer.length - transfer.received_length, 1));
  return transfer.start_time + FromSeconds(ToSeconds(EstimateTransferTime(transfer.length)) *
                                           static_cast<double>(transfer.received_length) / remaining_length);
}

bool ArrivalMonitor::WasLastUnitDelayed() const { return recent_slacks_.back() < kMinUndelayedSlack; }

Duration ArrivalMonitor::GetTransferMargin() const {
  // One transfer keeps the last resort below the nodes' slack guard, and the following unit may share the downlink.
  const Duration transfer_time = EstimateTransferTime(0);
  return std::max(transfer_time, (2 * transfer_time) - kGuardedTransferTime);
}

Duration ArrivalMonitor::GetFailoverBudget(uint32_t hop_count) const {
  const Duration transfer_time = EstimateTransferTime(0);
  const bool is_slow = transfer_time > kMaxFastTransferTime || startup_wait_ > kMaxFastStartupWait;
  // However short it is, another slot's transfer restarts the silence timeout.
  const Duration total_transfer_time =
      std::max<Duration>({silence_timeout_, 2 * hop_count * transfer_time, is_slow ? kSlowFailoverTransferTime : 0s});
  const Duration backlog = startup_wait_ < kMaxBacklogWait ? sender_backlog_ : 0s;
  return GetSilenceTimeout() + kChainTime + total_transfer_time + (kBacklogFactor * backlog);
}

Duration ArrivalMonitor::GetSilenceTimeout() const {
  return silence_timeout_ + std::min(2 * handshake_time_, silence_timeout_);
}

Duration ArrivalMonitor::GetLastResortSlack() const {
  auto sorted = recent_slacks_;
  std::ranges::sort(sorted);
  return std::min(kLastResortSlack, sorted[sorted.size() / 2] - kMinExcessDelay);
}

Duration ArrivalMonitor::EstimateTransferTime(size_t length) const {
  if (length == 0) length = std::max(following_unit_length_, std::ranges::max(samples_, {}, &Sample::length).length);
  auto sorted = samples_;
  std::ranges::sort(sorted, {}, &Sample::seconds_per_byte);
  return FromSeconds(sorted[sorted.size() / 2].seconds_per_byte * static_cast<double>(length));
}

}  // namespace stripecast
