#pragma once

#include <cmath>
#include <mutex>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "base/time.h"
#include "gateway/playback/quota.h"

namespace stripecast {

// Divides a gateway's scarcest resource into the reservations of playbacks and spare capacity. Thread-safe.
class GatewayCapacity {
 public:
  // The bitrate that each resource could carry at full use, and the playbacks that the descriptors allow.
  struct Limits {
    double link_mbit = 0;
    double cpu_mbit = HUGE_VAL;
    double memory_mbit = HUGE_VAL;
    uint64_t playback_count = UINT64_MAX;
    Duration retry_after{};  // For a refused new playback.
  };

  struct Status {
    double capacity_mbit = 0;  // For new playbacks.
    double reserved_mbit = 0;
    std::string_view limiting_resource;
  };

  // A playback that the cluster has already admitted gets more than a new one, so that it can move here.
  enum class Claimant : uint8_t { kNewPlayback, kAdmittedPlayback };

  // `takeover_reserve_mbit` is the part of the link that no new playback gets.
  GatewayCapacity(Limits limits, double takeover_reserve_mbit)
      : takeover_reserve_mbit_(takeover_reserve_mbit), limits_(limits) {}

  // Existing reservations stay, even if they no longer fit.
  void SetLimits(Limits limits);
  // Sets the reserved bitrate beyond which new playbacks would not survive the loss of a gateway.
  void SetClusterLimit(std::optional<double> mbit);

  // Fails with kResourceExhausted.
  Result<Quota::Reservation> ReservePlayback(uint64_t bits_per_second, Claimant claimant);
  // Charges a transfer to the spare capacity. Returns the time at which it and all earlier ones are paid for.
  TimePoint ChargeSpareCapacity(uint64_t byte_count, TimePoint now);

  [[nodiscard]] Status GetStatus() const;
  [[nodiscard]] Duration GetRetryDelay() const;

 private:
  // Returns the scarcest of the link, the CPU and the memory. Requires the lock.
  [[nodiscard]] std::pair<double, std::string_view> FindBottleneck(Claimant claimant) const;

  const double takeover_reserve_mbit_;
  Quota bitrates_;
  Quota playbacks_;
  mutable std::mutex mutex_;  // Guards the remaining members.
  Limits limits_;
  std::optional<double> cluster_limit_mbit_;
  TimePoint spare_end_time_;
};

}  // namespace stripecast
