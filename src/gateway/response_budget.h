#pragma once

#include <algorithm>

#include "base/ids.h"
#include "gateway/playback/quota.h"

namespace stripecast {

// Limits the memory of the responses that the players of each stream and each link have not yet read. Copies share
// their state, which the reservations keep alive. Thread-safe.
class ResponseBudget {
 public:
  explicit ResponseBudget(uint32_t max_playbacks_per_url)
      : link_limit_(kStreamLimit + (kBytesPerPlayback * max_playbacks_per_url)) {}

  // Returns null if the response does not fit. `stream` is 0 for a request of the link itself.
  [[nodiscard]] std::shared_ptr<void> TryReserve(uint64_t byte_count, uint64_t link_id, StreamId stream) const {
    const uint64_t charge = std::clamp(byte_count, kMinCharge, kMaxCharge);
    auto reservation = std::make_shared<Reservation>(quotas_);
    reservation->link = quotas_->links.TryReserve(charge, link_limit_, link_id);
    if (stream == StreamId{}) return reservation->link ? reservation : nullptr;
    reservation->stream = quotas_->streams.TryReserve(charge, kStreamLimit, std::to_underlying(stream));
    return reservation->link && reservation->stream ? reservation : nullptr;
  }

 private:
  struct Quotas {
    Quota links;
    Quota streams;
  };
  struct Reservation {
    explicit Reservation(std::shared_ptr<Quotas> owner) : quotas(std::move(owner)) {}

    std::shared_ptr<Quotas> quotas;
    Quota::Reservation link;
    Quota::Reservation stream;
  };

  static constexpr uint64_t kStreamLimit = uint64_t{128} << 20;
  static constexpr uint64_t kBytesPerPlayback = uint64_t{4} << 20;
  // A short response can refer to part of a unit.
  static constexpr uint64_t kMinCharge = uint64_t{1} << 20;
  // The longest segment must fit beside those of the other tracks.
  static constexpr uint64_t kMaxCharge = kStreamLimit / 2;

  uint64_t link_limit_;
  std::shared_ptr<Quotas> quotas_ = std::make_shared<Quotas>();
};

}  // namespace stripecast
