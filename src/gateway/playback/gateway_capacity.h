#pragma once

#include <cmath>
#include <mutex>
#include <optional>
#include <string_view>

#include "auth/ticket.pb.h"
#include "base/result.h"
#include "base/time.h"
#include "gateway/playback/quota.h"
#include "protocol/origin_reservation.h"

namespace stripecast {

// Returns the share of its bitrate that a playback may take from a gateway.
double GetGatewayShare(proto::Ticket::Delivery delivery);

// Divides a gateway's scarcest resource into the reservations of playbacks and spare capacity. Thread-safe.
class GatewayCapacity {
 public:
  // The bitrate that each resource could carry at full use, and the descriptors for the connections of players.
  struct Limits {
    double link_mbit = 0;
    double cpu_mbit = HUGE_VAL;
    double peak_cpu_mbit = HUGE_VAL;  // Without the margins of `cpu_mbit`, which spare transfers may use.
    double memory_mbit = HUGE_VAL;
    uint64_t descriptor_count = UINT64_MAX;
    bool has_idle_cpu = true;  // For the authorizations and reports of CDN playbacks, which have no bitrate here.
    Duration retry_after{};    // For a refused new playback.
  };

  struct Status {
    double capacity_mbit = 0;  // For new playbacks.
    double reserved_mbit = 0;
    std::string_view limiting_resource;
    double origin_mbit = 0;  // The part of `reserved_mbit` that is the OriginReservation.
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

  // Call about twice a second. For `min_share`, see GatewayOptions::cdn_origin_share.
  void UpdateOrigin(double min_share, TimePoint now);

  // Fails with kResourceExhausted.
  Result<Quota::Reservation> ReservePlayback(double bits_per_second, proto::Ticket::Delivery delivery,
                                             Claimant claimant);
  // Returns when the response to a CDN's cache miss may start, or nothing if the caller must ask again later. Without
  // `is_reserved`, it may use only spare capacity.
  std::optional<TimePoint> ScheduleOriginTransfer(uint64_t byte_count, bool is_reserved, TimePoint now);
  // Charges a transfer to the spare capacity. Returns the time at which it and all earlier ones are paid for.
  TimePoint ChargeSpareCapacity(uint64_t byte_count, TimePoint now);
  // Likewise if all earlier ones are paid for, and then returns nullopt. Otherwise it returns the time to try again.
  std::optional<TimePoint> TryChargeSpareCapacity(uint64_t byte_count, TimePoint now);
  // Returns when a segment that follows a start or a seek would get its turn, if only such segments used the spare
  // capacity.
  TimePoint ScheduleBurstTransfer(uint64_t byte_count, TimePoint now);

  [[nodiscard]] Status GetStatus() const;
  [[nodiscard]] Duration GetRetryDelay() const;

 private:
  // All of these require the lock.
  Result<Quota::Reservation> ReserveCdnPlayback(uint64_t bits_per_second, Claimant claimant);
  // Fails unless all reservations fit, with the `bits_per_second` that they already include.
  [[nodiscard]] Result<> CheckReservedRate(uint64_t bits_per_second, Claimant claimant) const;
  [[nodiscard]] double GetOriginRate() const { return origin_.GetRate(static_cast<double>(cdn_bitrates_.GetUsage())); }
  // Returns what the link and the CPU can send beyond the playbacks' own reservations.
  [[nodiscard]] double GetUnreservedRate() const;
  // Adds a transfer at the spare rate to `end_time`, and returns its start.
  TimePoint ChargeSpareRate(uint64_t byte_count, TimePoint now, TimePoint& end_time) const;
  // Returns the scarcest of the link, the CPU and the memory.
  [[nodiscard]] std::pair<double, std::string_view> FindBottleneck(Claimant claimant) const;
  // Also considers the bitrate at which playbacks like the present ones would have all descriptors.
  [[nodiscard]] std::pair<double, std::string_view> FindLimitingResource() const;

  const double takeover_reserve_mbit_;
  Quota bitrates_;
  Quota cdn_bitrates_;
  Quota descriptors_;
  mutable std::mutex mutex_;  // Guards the remaining members.
  Limits limits_;
  std::optional<double> cluster_limit_mbit_;
  TimePoint spare_end_time_;
  TimePoint burst_end_time_;
  OriginReservation origin_;
  TimePoint origin_end_time_;  // When `origin_` will have paid for the transfers so far.
  TimePoint origin_update_time_;
  uint64_t origin_byte_count_ = 0;  // Since then.
};

}  // namespace stripecast
