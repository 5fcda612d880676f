#include "gateway/playback/link_budget.h"

namespace stripecast {
namespace {

// Packet headers take 4% of the link, and the remainder covers variable bitrates. Each limit includes those before it.
constexpr double kNewPlaybackBitsPerMbit = 0.85e6;
// A resume may briefly hold two reservations.
constexpr double kAdmittedPlaybackBitsPerMbit = 0.87e6;
constexpr double kTotalBitsPerMbit = 0.9e6;
constexpr Duration kSpareBurstDuration = 100ms;

}  // namespace

Retryable<Quota::Reservation> LinkBudget::ReserveBitrate(uint64_t bits_per_second, bool is_new_playback) {
  const double limit = is_new_playback ? (link_mbit_ - takeover_reserve_mbit_) * kNewPlaybackBitsPerMbit
                                       : link_mbit_ * kAdmittedPlaybackBitsPerMbit;
  if (auto reservation = quota_.TryReserve(bits_per_second, static_cast<uint64_t>(limit))) return reservation;
  return MakeRetryable(
      MakeError(ErrorCode::kResourceExhausted, "the gateway's {} Mbit/s link has no capacity for {} bit/s more",
                link_mbit_, bits_per_second),
      kRefusalRetryDelay);
}

TimePoint LinkBudget::ChargeSpareCapacity(uint64_t byte_count, TimePoint now) {
  const double bits_per_second = (link_mbit_ * kTotalBitsPerMbit) - static_cast<double>(reserved_bits_per_second());
  const std::scoped_lock lock(mutex_);
  spare_end_time_ = std::max(spare_end_time_, now - kSpareBurstDuration) +
                    FromSeconds(8 * static_cast<double>(byte_count) / bits_per_second);
  return spare_end_time_;
}

}  // namespace stripecast
