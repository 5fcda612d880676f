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
// No segment of a burst waits longer, so the link has sent what a larger debt would stand for.
constexpr Duration kMaxBurstDebt = 2s;
// Shorter than a player's timeout, since an abandoned transfer still takes its turn.
constexpr Duration kMaxOriginDelay = 8s;

}  // namespace

double GetGatewayShare(proto::Ticket::Delivery delivery) {
  if (delivery == proto::Ticket::DOWNLOAD) return 0;
  return delivery == proto::Ticket::DIRECT ? kDirectPlaybackShare : 1;
}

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

std::pair<double, std::string_view> GatewayCapacity::FindLimitingResource() const {
  const auto bottleneck = FindBottleneck(Claimant::kNewPlayback);
  const auto used_count = static_cast<double>(descriptors_.GetUsage());
  if (used_count == 0) return bottleneck;
  const double mbit_per_descriptor = 1e-6 * static_cast<double>(bitrates_.GetUsage()) / used_count;
  return std::min(bottleneck, {mbit_per_descriptor * static_cast<double>(limits_.descriptor_count), "descriptors"});
}

void GatewayCapacity::UpdateOrigin(double min_share, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const Duration elapsed = std::max<Duration>(now - std::exchange(origin_update_time_, now), 1ms);
  origin_.Update(elapsed, 8 * static_cast<double>(std::exchange(origin_byte_count_, 0)) / ToSeconds(elapsed),
                 static_cast<double>(cdn_bitrates_.GetUsage()),
                 1e6 * min_share * kNewPlaybackShare * FindBottleneck(Claimant::kNewPlayback).first);
}

Result<> GatewayCapacity::CheckReservedRate(uint64_t bits_per_second, Claimant claimant) const {
  const bool is_new = claimant == Claimant::kNewPlayback;
  const auto [mbit, resource] = FindBottleneck(claimant);
  // A CDN whose cache is cold must not keep out the playbacks of a lost gateway.
  const double origin_rate =
      is_new ? GetOriginRate() : origin_.GetMinRate(static_cast<double>(cdn_bitrates_.GetUsage()));
  const double reserved_rate = static_cast<double>(bitrates_.GetUsage()) + origin_rate;
  if (reserved_rate > 1e6 * (is_new ? kNewPlaybackShare : kAdmittedPlaybackShare) * mbit) {
    return MakeError(ErrorCode::kResourceExhausted,
                     "the gateway's {:.4g} Mbit/s {} has no capacity for {} bit/s more (resource=gateway_{})", mbit,
                     resource == "link" ? "link" : fmt::format("of {}", resource), bits_per_second, resource);
  }
  if (is_new && cluster_limit_mbit_ && reserved_rate > 1e6 * *cluster_limit_mbit_) {
    return MakeError(ErrorCode::kResourceExhausted,
                     "the gateways have no capacity for {} bit/s more beside their reserve for the loss of one "
                     "(resource=gateway_{})",
                     bits_per_second, FindLimitingResource().second);
  }
  return {};
}

Result<Quota::Reservation> GatewayCapacity::ReserveCdnPlayback(uint64_t bits_per_second, Claimant claimant) {
  const double previous_rate = GetOriginRate();
  Quota::Reservation bitrate = cdn_bitrates_.TryReserve(bits_per_second, UINT64_MAX);
  // An admitted playback needs its authorizations even if its misses have to wait.
  if (claimant == Claimant::kAdmittedPlayback) return bitrate;
  if (!limits_.has_idle_cpu)
    return MakeError(ErrorCode::kResourceExhausted,
                     "the gateway has no CPU time for another CDN playback (resource=gateway_cpu)");
  const Result<> checked = GetOriginRate() > previous_rate ? CheckReservedRate(bits_per_second, claimant) : Result<>();
  if (!checked) return ForwardError(checked);
  return bitrate;
}

Result<Quota::Reservation> GatewayCapacity::ReservePlayback(double bits_per_second, proto::Ticket::Delivery delivery,
                                                            Claimant claimant) {
  const std::scoped_lock lock(mutex_);
  const auto rate = static_cast<uint64_t>(GetGatewayShare(delivery) * bits_per_second);
  if (delivery == proto::Ticket::CDN) return ReserveCdnPlayback(rate, claimant);
  Quota::Reservation bitrate = bitrates_.TryReserve(rate, UINT64_MAX);
  if (const Result<> checked = CheckReservedRate(rate, claimant); !checked) return ForwardError(checked);
  const double share = claimant == Claimant::kNewPlayback ? kNewPlaybackShare : kAdmittedPlaybackShare;
  Quota::Reservation descriptors = descriptors_.TryReserve(
      delivery == proto::Ticket::DIRECT ? kDescriptorsPerDirectPlayback : kDescriptorsPerPlayback,
      static_cast<uint64_t>(share * static_cast<double>(limits_.descriptor_count)));
  if (!descriptors) {
    return MakeError(
        ErrorCode::kResourceExhausted,
        "the gateway's {} descriptors allow no further playback; raise its RLIMIT_NOFILE or worker_threads "
        "(resource=gateway_descriptors)",
        limits_.descriptor_count);
  }
  return std::make_shared<std::pair<Quota::Reservation, Quota::Reservation>>(std::move(bitrate),
                                                                             std::move(descriptors));
}

double GatewayCapacity::GetUnreservedRate() const {
  // Transfers beyond a reservation occupy the cache no longer than they take.
  const double total_rate = 1e6 * std::min(limits_.link_mbit, limits_.peak_cpu_mbit);
  return std::max((kTotalShare * total_rate) - static_cast<double>(bitrates_.GetUsage()), kMinSpareShare * total_rate);
}

TimePoint GatewayCapacity::ChargeSpareRate(uint64_t byte_count, TimePoint now, TimePoint& end_time) const {
  const double min_rate = kMinSpareShare * 1e6 * std::min(limits_.link_mbit, limits_.peak_cpu_mbit);
  const double spare_rate = std::max(GetUnreservedRate() - GetOriginRate(), min_rate);
  const TimePoint start_time = std::max(end_time, now - kSpareBurstDuration);
  end_time = start_time + FromSeconds(8 * static_cast<double>(byte_count) / spare_rate);
  return start_time;
}

TimePoint GatewayCapacity::ChargeSpareCapacity(uint64_t byte_count, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  ChargeSpareRate(byte_count, now, spare_end_time_);
  return spare_end_time_;
}

std::optional<TimePoint> GatewayCapacity::TryChargeSpareCapacity(uint64_t byte_count, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (spare_end_time_ > now) return spare_end_time_;
  ChargeSpareRate(byte_count, now, spare_end_time_);
  return std::nullopt;
}

TimePoint GatewayCapacity::ScheduleBurstTransfer(uint64_t byte_count, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  burst_end_time_ = std::min(burst_end_time_, now + kMaxBurstDebt);
  return ChargeSpareRate(byte_count, now, burst_end_time_);
}

std::optional<TimePoint> GatewayCapacity::ScheduleOriginTransfer(uint64_t byte_count, bool is_reserved, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const double origin_rate = std::min(GetOriginRate(), GetUnreservedRate());
  const bool is_origin_idle = origin_rate > 0 && origin_end_time_ <= now;
  TimePoint start_time = now;
  if (!is_origin_idle && spare_end_time_ <= now) {
    ChargeSpareRate(byte_count, now, spare_end_time_);
  } else if (is_origin_idle || (is_reserved && origin_rate > 0 && origin_end_time_ <= now + kMaxOriginDelay)) {
    start_time = std::max(origin_end_time_, now - kSpareBurstDuration);
    origin_end_time_ = start_time + FromSeconds(8 * static_cast<double>(byte_count) / origin_rate);
  } else {
    return std::nullopt;
  }
  origin_byte_count_ += byte_count;
  return start_time;
}

Duration GatewayCapacity::GetRetryDelay() const {
  const std::scoped_lock lock(mutex_);
  return limits_.retry_after;
}

GatewayCapacity::Status GatewayCapacity::GetStatus() const {
  const std::scoped_lock lock(mutex_);
  const double reserved_mbit = 1e-6 * static_cast<double>(bitrates_.GetUsage());
  const auto bottleneck = FindLimitingResource();
  const double origin_mbit = 1e-6 * GetOriginRate();
  return {kNewPlaybackShare * bottleneck.first, reserved_mbit + origin_mbit, bottleneck.second, origin_mbit};
}

}  // namespace stripecast
