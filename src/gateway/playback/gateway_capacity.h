#pragma once

#include <cmath>
#include <mutex>
#include <optional>
#include <string_view>

#include "auth/ticket.pb.h"
#include "base/result.h"
#include "base/time.h"
#include "gateway/playback/quota.h"
#include "gateway/playback/transfer_queue.h"
#include "io/event_loop.h"
#include "protocol/origin_reservation.h"

namespace stripecast {

// Returns the share of its bitrate that a playback may take from a gateway.
double GetGatewayShare(proto::Ticket::Delivery delivery);

// Divides a gateway's scarcest resource into the reservations of playbacks and spare capacity. Those decide what may be
// fetched, and with the bursts of starts and seeks they can exceed the link for a while. So each response also takes a
// turn on the link. Thread-safe.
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
    double paused_mbit = 0;  // See proto::GatewayStatus.
    double taken_over_mbit = 0;
  };

  // A playback that the cluster has already admitted gets more than a new one, so that it can move here.
  enum class Claimant : uint8_t { kNewPlayback, kAdmittedPlayback };

  // `takeover_reserve_mbit` is the part of the link that no new playback gets.
  GatewayCapacity(Limits limits, double takeover_reserve_mbit)
      : takeover_reserve_mbit_(takeover_reserve_mbit), limits_(limits) {}

  // Existing reservations stay, even if they no longer fit.
  void SetLimits(Limits limits);
  // Sets the reserved bitrate beyond which new playbacks would not survive the loss of a gateway. It is from a
  // head-end's answer to a status with `reported_mbit`.
  void SetClusterLimit(std::optional<double> mbit, double reported_mbit);
  // `refresh` must update the cluster's limit from a new status, and then run its argument. Any thread may call it.
  void SetClusterLimitRefresher(std::function<void(Callback<>)> refresh) {
    refresh_cluster_limit_ = std::move(refresh);
  }
  // These two change the members of Status.
  void AddPausedRate(double bits_per_second);
  void RecordTakeover(double bits_per_second);

  // Call about twice a second. For `min_share`, see GatewayOptions::cdn_origin_share.
  void UpdateOrigin(double min_share, TimePoint now);

  // Fails with kResourceExhausted.
  Result<Quota::Reservation> ReservePlayback(double bits_per_second, proto::Ticket::Delivery delivery,
                                             Claimant claimant);
  // Checks the limits of a new playback for one that has its reservation. Other gateways admit playbacks at the same
  // time, so it first asks a head-end if this one has reserved much since its last status. `done` runs on `loop`,
  // possibly inside the call.
  void ConfirmNewPlayback(double bits_per_second, proto::Ticket::Delivery delivery, EventLoop& loop, Completion<> done);

  // Returns when the response to a CDN's cache miss may start, or nothing if the caller must ask again later. Without
  // `is_reserved`, it may use only capacity that is idle.
  std::optional<TimePoint> ScheduleOriginTransfer(uint64_t byte_count, bool is_reserved, TimePoint now);
  // Counts a cache miss that has taken a turn in the spare queue instead.
  void RecordOriginTransfer(uint64_t byte_count);
  // Every transfer that no reservation covers takes a turn here.
  TransferQueue& GetSpareQueue(TimePoint now);
  // Every response is charged here. Files take turns, and other responses go at once.
  TransferQueue& GetLinkQueue(TimePoint now);

  [[nodiscard]] Status GetStatus() const;
  [[nodiscard]] Duration GetRetryDelay() const;

 private:
  // All of these require the lock.
  // Fails unless a playback fits whose `bits_per_second` are already reserved.
  [[nodiscard]] Result<> CheckPlayback(uint64_t bits_per_second, proto::Ticket::Delivery delivery,
                                       Claimant claimant) const;
  // Fails unless all reservations fit, with the `bits_per_second` that they already include.
  [[nodiscard]] Result<> CheckReservedRate(uint64_t bits_per_second, Claimant claimant) const;
  [[nodiscard]] double GetOriginRate() const { return origin_.GetRate(static_cast<double>(cdn_bitrates_.GetUsage())); }
  // Returns what the link and the CPU can send beyond the playbacks' own reservations.
  [[nodiscard]] double GetUnreservedRate() const;
  void UpdateQueueRates(TimePoint now);
  // Returns the scarcest of the link, the CPU and the memory.
  [[nodiscard]] std::pair<double, std::string_view> FindBottleneck(Claimant claimant) const;
  // Also considers the bitrate at which playbacks like the present ones would have all descriptors.
  [[nodiscard]] std::pair<double, std::string_view> FindLimitingResource() const;

  const double takeover_reserve_mbit_;
  Quota bitrates_;
  Quota cdn_bitrates_;
  Quota descriptors_;
  TransferQueue spare_queue_;
  TransferQueue link_queue_;
  std::function<void(Callback<>)> refresh_cluster_limit_;
  mutable std::mutex mutex_;  // Guards the remaining members.
  Limits limits_;
  std::optional<double> cluster_limit_mbit_;
  double reported_mbit_ = 0;
  double paused_rate_ = 0;
  double taken_over_rate_ = 0;
  OriginReservation origin_;
  TimePoint origin_end_time_;  // When `origin_` will have paid for the transfers so far.
  TimePoint origin_update_time_;
  uint64_t origin_byte_count_ = 0;  // Since then.
};

}  // namespace stripecast
