#pragma once

#include "gateway/playback/quota.h"
#include "gateway/playback/retryable.h"

namespace stripecast {

// Admission against the gateway's own link. Thread-safe.
class LinkBudget {
 public:
  LinkBudget(double link_mbit, double takeover_reserve_mbit)
      : link_mbit_(link_mbit), takeover_reserve_mbit_(takeover_reserve_mbit) {}

  // Only a playback that is already admitted may use the takeover reserve.
  Retryable<Quota::Reservation> ReserveBitrate(uint64_t bits_per_second, bool is_new_playback) {
    // Packet headers take 4%, players that fill their buffers 5%, and the rest covers variable bitrates.
    constexpr double kUsableBitsPerMbit = 0.85e6;
    const double limit_mbit = link_mbit_ - (is_new_playback ? takeover_reserve_mbit_ : 0);
    if (auto reservation = quota_.TryReserve(bits_per_second, static_cast<uint64_t>(limit_mbit * kUsableBitsPerMbit))) {
      return reservation;
    }
    return MakeRetryable(
        MakeError(ErrorCode::kResourceExhausted, "the gateway's {} Mbit/s link has no capacity for {} bit/s more",
                  link_mbit_, bits_per_second),
        kRefusalRetryDelay);
  }

  [[nodiscard]] uint64_t reserved_bits_per_second() const { return quota_.GetUsage(); }

 private:
  double link_mbit_;
  double takeover_reserve_mbit_;
  Quota quota_;
};

}  // namespace stripecast
