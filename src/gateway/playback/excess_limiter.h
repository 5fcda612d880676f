#pragma once

#include "base/token_bucket.h"
#include "gateway/playback/gateway_capacity.h"

namespace stripecast {

// What one playback may transfer beyond its reservation: its turns at the gateway's spare capacity, and a few seeks
// without one. Not thread-safe.
class ExcessLimiter {
 public:
  // One request's wait for spare capacity. Destruction cancels it.
  class Request {
   public:
    Request(ExcessLimiter& limiter, uint64_t byte_count) : limiter_(limiter), byte_count_(byte_count) {}

    // Returns false if the caller must wait for retry_time() or the limiter's `notify`.
    bool TryAcquire(TimePoint now) {
      if (!turn_) {
        retry_time_ = now + limiter_.transfers_.GetDelay(1, now);
        if (retry_time_ > now) return false;
        limiter_.transfers_.Consume(1, now);
        turn_.emplace(limiter_.capacity_.GetSpareQueue(now),
                      TransferQueue::Transfer{.byte_count = byte_count_, .client_id = limiter_.client_id_},
                      limiter_.notify_, now);
      }
      return turn_->TryAcquire(now);
    }
    // Returns whether TryAcquire has been given a position in the queue.
    [[nodiscard]] bool is_queued() const { return turn_.has_value(); }
    [[nodiscard]] TimePoint retry_time() const { return turn_ ? turn_->retry_time() : retry_time_; }

   private:
    ExcessLimiter& limiter_;
    uint64_t byte_count_;
    TimePoint retry_time_;
    std::optional<TransferQueue::Turn> turn_;
  };

  // `capacity` must outlive the limiter. For `client_id` and `notify`, see TransferQueue.
  ExcessLimiter(GatewayCapacity& capacity, uint64_t client_id, std::function<void()> notify, TimePoint now)
      : capacity_(capacity),
        client_id_(client_id),
        notify_(std::move(notify)),
        reserved_seeks_(kReservedSeeksPerSecond, kReservedSeekBurst, now),
        transfers_(kMaxTransfersPerSecond, kMaxTransferBurst, now) {}

  // Occasional seeks are part of the reservation. Returns false if the caller must wait until GetNextSeekTime().
  bool TryAcquireReservedSeek(TimePoint now) {
    if (reserved_seeks_.GetBalance(now) < 1) return false;
    reserved_seeks_.Consume(1, now);
    return true;
  }
  [[nodiscard]] TimePoint GetNextSeekTime(TimePoint now) const { return now + reserved_seeks_.GetDelay(1, now); }

 private:
  static constexpr double kReservedSeeksPerSecond = 0.2;
  static constexpr double kReservedSeekBurst = 8;
  // Each transfer is a message to the nodes, which accept 100 a second on a connection.
  static constexpr double kMaxTransfersPerSecond = 60;
  static constexpr double kMaxTransferBurst = 200;

  GatewayCapacity& capacity_;
  uint64_t client_id_;
  std::function<void()> notify_;
  TokenBucket reserved_seeks_;
  TokenBucket transfers_;
};

}  // namespace stripecast
