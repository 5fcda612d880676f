#pragma once

#include <mutex>

#include "gateway/playback/quota.h"
#include "gateway/playback/retryable.h"

namespace stripecast {

// Divides the gateway's own link into reservations and spare capacity. Thread-safe.
class LinkBudget {
 public:
  LinkBudget(double link_mbit, double takeover_reserve_mbit)
      : link_mbit_(link_mbit), takeover_reserve_mbit_(takeover_reserve_mbit) {}

  // Only a playback that is already admitted may use the takeover reserve.
  Retryable<Quota::Reservation> ReserveBitrate(uint64_t bits_per_second, bool is_new_playback);
  // Charges a transfer to the spare capacity. Returns the time at which it and all earlier ones are paid for.
  TimePoint ChargeSpareCapacity(uint64_t byte_count, TimePoint now);

  [[nodiscard]] uint64_t reserved_bits_per_second() const { return quota_.GetUsage(); }

 private:
  double link_mbit_;
  double takeover_reserve_mbit_;
  Quota quota_;
  std::mutex mutex_;
  TimePoint spare_end_time_;  // Guarded by mutex_.
};

}  // namespace stripecast
