#pragma once

#include <cstdint>
#include <map>
#include <memory>

namespace stripecast {

// Counts the use of a resource for each key. It must outlive its reservations. Not thread-safe.
class Quota {
 public:
  // The amount is released when the last copy is destroyed.
  using Reservation = std::shared_ptr<void>;

  // Returns null if the use of `key` would exceed `limit`.
  Reservation TryReserve(uint64_t amount, uint64_t limit, uint64_t key = 0) {
    if (GetUsage(key) + amount > limit) return nullptr;
    usage_[key] += amount;
    return {this, [key, amount](Quota* quota) {
              if ((quota->usage_[key] -= amount) == 0) quota->usage_.erase(key);
            }};
  }

  [[nodiscard]] uint64_t GetUsage(uint64_t key = 0) const { return usage_.contains(key) ? usage_.at(key) : 0; }

 private:
  std::map<uint64_t, uint64_t> usage_;
};

}  // namespace stripecast
