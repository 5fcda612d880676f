#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>

namespace stripecast {

// Counts the use of a resource for each key. It must outlive its reservations. Thread-safe.
class Quota {
 public:
  // The amount is released when the last copy is destroyed.
  using Reservation = std::shared_ptr<void>;

  // Returns null if the use of `key` would exceed `limit`.
  Reservation TryReserve(uint64_t amount, uint64_t limit, uint64_t key = 0) {
    const std::scoped_lock lock(mutex_);
    if (amount > limit || usage_[key] > limit - amount) return nullptr;
    usage_[key] += amount;
    return {this, [key, amount](Quota* quota) {
              const std::scoped_lock release_lock(quota->mutex_);
              if ((quota->usage_[key] -= amount) == 0) quota->usage_.erase(key);
            }};
  }

  [[nodiscard]] uint64_t GetUsage(uint64_t key = 0) const {
    const std::scoped_lock lock(mutex_);
    return usage_.contains(key) ? usage_.at(key) : 0;
  }

 private:
  mutable std::mutex mutex_;
  std::map<uint64_t, uint64_t> usage_;
};

}  // namespace stripecast
