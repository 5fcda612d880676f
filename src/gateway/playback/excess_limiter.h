#pragma once

#include "base/token_bucket.h"
#include "gateway/playback/gateway_capacity.h"

namespace stripecast {

// One playback's share of the gateway's spare capacity. A transfer starts at once, and the playback's next one waits
// until the link has paid for it, so competing playbacks take turns. Not thread-safe.
class ExcessLimiter {
 public:
  // `capacity` must outlive the limiter.
  ExcessLimiter(GatewayCapacity& capacity, TimePoint now)
      : capacity_(capacity),
        reserved_seeks_(kReservedSeeksPerSecond, kReservedSeekBurst, now),
        transfers_(kMaxTransfersPerSecond, kMaxTransferBurst, now) {}

  // Returns false if the caller must wait until next_time().
  bool TryAcquireTransfer(uint64_t byte_count, TimePoint now) {
    if (now < next_time_) return false;
    transfers_.Consume(1, now);
    next_time_ = now + transfers_.GetDelay(1, now);
    ChargeTransfer(byte_count, now);
    return true;
  }
  // Accounts for a transfer that has already happened.
  void ChargeTransfer(uint64_t byte_count, TimePoint now) {
    next_time_ = std::max(next_time_, capacity_.ChargeSpareCapacity(byte_count, now));
  }
  // Occasional seeks are part of the reservation. Returns false if the caller must wait until GetNextSeekTime().
  bool TryAcquireSeek(uint64_t byte_count, TimePoint now) {
    if (TryAcquireTransfer(byte_count, now)) return true;
    if (reserved_seeks_.GetBalance(now) < 1) return false;
    reserved_seeks_.Consume(1, now);
    return true;
  }

  [[nodiscard]] TimePoint next_time() const { return next_time_; }
  [[nodiscard]] TimePoint GetNextSeekTime(TimePoint now) const {
    return std::min(next_time_, now + reserved_seeks_.GetDelay(1, now));
  }

 private:
  static constexpr double kReservedSeeksPerSecond = 0.2;
  static constexpr double kReservedSeekBurst = 8;
  // Each transfer is a message to the nodes, which accept 100 a second on a connection.
  static constexpr double kMaxTransfersPerSecond = 60;
  static constexpr double kMaxTransferBurst = 200;

  GatewayCapacity& capacity_;
  TokenBucket reserved_seeks_;
  TokenBucket transfers_;
  TimePoint next_time_;
};

}  // namespace stripecast
