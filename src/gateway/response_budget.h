#pragma once

#include <algorithm>

#include "base/ids.h"
#include "gateway/playback/quota.h"

namespace stripecast {

// Limits the memory of the responses that players have not yet read. The playbacks of a link share a number of bytes.
// Beyond that, each may have a few responses of any length, since some players read a segment only as fast as they play
// it. Copies share their state, which the reservations keep alive. Thread-safe.
class ResponseBudget {
 public:
  explicit ResponseBudget(uint32_t max_playbacks_per_url) : max_playbacks_per_url_(max_playbacks_per_url) {}

  // Returns null if the response does not fit. `stream` is 0 for a request of the link itself.
  [[nodiscard]] std::shared_ptr<void> TryReserve(uint64_t byte_count, uint64_t link_id, StreamId stream) const {
    auto reservation = std::make_shared<Reservation>(quotas_);
    reservation->link = quotas_->link_bytes.TryReserve(std::max(byte_count, kMinCharge), kBytesPerLink, link_id);
    if (reservation->link) return reservation;
    const uint64_t stream_key = stream == StreamId{} ? link_id : std::to_underlying(stream);
    reservation->stream = quotas_->stream_responses.TryReserve(1, kResponsesPerPlayback, stream_key);
    reservation->link = quotas_->link_responses.TryReserve(1, kResponsesPerPlayback * max_playbacks_per_url_, link_id);
    return reservation->link && reservation->stream ? reservation : nullptr;
  }

 private:
  struct Quotas {
    Quota link_bytes;
    Quota link_responses;
    Quota stream_responses;
  };
  struct Reservation {
    explicit Reservation(std::shared_ptr<Quotas> owner) : quotas(std::move(owner)) {}

    std::shared_ptr<Quotas> quotas;
    Quota::Reservation link;
    Quota::Reservation stream;
  };

  static constexpr uint64_t kBytesPerLink = uint64_t{128} << 20;
  // A short response can refer to part of a unit.
  static constexpr uint64_t kMinCharge = uint64_t{1} << 20;
  // The current and the next segment of three tracks.
  static constexpr uint64_t kResponsesPerPlayback = 6;

  uint64_t max_playbacks_per_url_;
  std::shared_ptr<Quotas> quotas_ = std::make_shared<Quotas>();
};

}  // namespace stripecast
