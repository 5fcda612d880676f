#include "gateway/playback/gateway_capacity.h"

#include <algorithm>

#include "protocol/gateway_sizing.h"

namespace stripecast {
namespace {

// Each share includes those before it, from kNewPlaybackShare on. A resume may briefly hold two reservations.
constexpr double kAdmittedPlaybackShare = 0.87;
constexpr double kTotalShare = 0.9;
// Remains spare when a limit has fallen below the reservations.
constexpr double kMinSpareShare = 0.02;
constexpr Duration kSpareBurstDuration = 100ms;

}  // namespace

void GatewayCapacity::SetLimits(Limits limits) {
  const std::scoped_lock lock(mutex_);
  limits_ = limits;
}

void GatewayCapacity::SetClusterLimit(std::optional<double> mbit) {
  const std::scoped_lock lock(mutex_);
  cluster_limit_mbit_ = mbit;
}

std::pair<double, std::string_view> GatewayCapacity::FindBottleneck(Claimant claimant) const {
  using Limit = std::pair<double, std::string_view>;
  const double reserve_mbit = claimant == Claimant::kNewPlayback ? takeover_reserve_mbit_ : 0;
  return std::min({Limit(limits_.link_mbit - reserve_mbit, "link"), Limit(limits_.cpu_mbit, "cpu"),
                   Limit(limits_.memory_mbit, "memory")});
}

Result<Quota::Reservation> GatewayCapacity::ReservePlayback(uint64_t bits_per_second, Claimant claimant) {
  const std::scoped_lock lock(mutex_);
  const bool is_new = claimant == Claimant::kNewPlayback;
  const double share = is_new ? kNewPlaybackShare : kAdmittedPlaybackShare;
  const auto [mbit, resource] = FindBottleneck(claimant);
  Quota::Reservation bitrate = bitrates_.TryReserve(bits_per_second, static_cast<uint64_t>(1e6 * share * mbit));
  if (!bitrate) {
    return MakeError(ErrorCode::kResourceExhausted, "the gateway's {:.4g} Mbit/s {} has no capacity for {} bit/s more",
                     mbit, resource == "link" ? "link" : fmt::format("of {}", resource), bits_per_second);
  }
  if (is_new && cluster_limit_mbit_ && static_cast<double>(bitrates_.GetUsage()) > 1e6 * *cluster_limit_mbit_) {
    return MakeError(ErrorCode::kResourceExhausted,
                     "the gateways have no capacity for {} bit/s more beside their reserve for the loss of one",
                     bits_per_second);
  }
  const auto max_count = static_cast<uint64_t>(share * static_cast<double>(limits_.playback_count));
  Quota::Reservation playback = playbacks_.TryReserve(1, max_count);
  if (!playback) {
    return MakeError(ErrorCode::kResourceExhausted,
                     "the gateway's descriptors allow only {} playbacks; raise its RLIMIT_NOFILE or worker_threads",
                     max_count);
  }
  return std::make_shared<std::pair<Quota::Reservation, Quota::Reservation>>(std::move(bitrate), std::move(playback));
}

TimePoint GatewayCapacity::ChargeSpareCapacity(uint64_t byte_count, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  // Transfers beyond a reservation occupy the cache no longer than they take.
  const double total_rate = 1e6 * std::min(limits_.link_mbit, limits_.cpu_mbit);
  const double spare_rate =
      std::max((kTotalShare * total_rate) - static_cast<double>(bitrates_.GetUsage()), kMinSpareShare * total_rate);
  spare_end_time_ = std::max(spare_end_time_, now - kSpareBurstDuration) +
                    FromSeconds(8 * static_cast<double>(byte_count) / spare_rate);
  return spare_end_time_;
}

Duration GatewayCapacity::GetRetryDelay() const {
  const std::scoped_lock lock(mutex_);
  return limits_.retry_after;
}

GatewayCapacity::Status GatewayCapacity::GetStatus() const {
  const std::scoped_lock lock(mutex_);
  const double reserved_mbit = 1e-6 * static_cast<double>(bitrates_.GetUsage());
  auto bottleneck = FindBottleneck(Claimant::kNewPlayback);
  if (const auto playback_count = static_cast<double>(playbacks_.GetUsage()); playback_count > 0) {
    bottleneck = std::min(
        bottleneck, {reserved_mbit / playback_count * static_cast<double>(limits_.playback_count), "descriptors"});
  }
  return {kNewPlaybackShare * bottleneck.first, reserved_mbit, bottleneck.second};
}

}  // namespace stripecast
