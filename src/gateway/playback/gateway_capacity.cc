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
constexpr Duration kOriginBurstDuration = 100ms;
// What responses may use of the link's raw rate. Packet headers take 4.5%, and the rest is for the acknowledgements of
// fetched units and the messages to nodes and head-ends. A saturated link drops packets, and then starves some
// connections for seconds, whatever their deadlines.
constexpr double kGoodputShare = 0.93;
// The measured CPU limit may be too low, so it never slows the responses to less than this multiple of the
// reservations.
constexpr double kMinSendRateRatio = 1.25;
// What a gateway may reserve without a head-end's knowledge. If all do so at once, the survivors of a loss still have
// room for it, between kNewPlaybackShare and kAdmittedPlaybackShare.
constexpr double kUnreportedShare = (kAdmittedPlaybackShare - kNewPlaybackShare) / 2;
// A TransferQueue needs a positive rate, in bit/s.
constexpr double kMinQueueRate = 1;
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

void GatewayCapacity::SetClusterLimit(std::optional<double> mbit, double reported_mbit) {
  const std::scoped_lock lock(mutex_);
  cluster_limit_mbit_ = mbit;
  reported_mbit_ = reported_mbit;
}

void GatewayCapacity::AddPausedRate(double bits_per_second) {
  const std::scoped_lock lock(mutex_);
  paused_rate_ += bits_per_second;
}

void GatewayCapacity::RecordTakeover(double bits_per_second) {
  const std::scoped_lock lock(mutex_);
  taken_over_rate_ += bits_per_second;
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
  UpdateQueueRates(now);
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

Result<> GatewayCapacity::CheckPlayback(uint64_t bits_per_second, proto::Ticket::Delivery delivery,
                                        Claimant claimant) const {
  if (delivery != proto::Ticket::CDN) return CheckReservedRate(bits_per_second, claimant);
  // An admitted playback needs its authorizations even if its misses have to wait.
  if (claimant == Claimant::kAdmittedPlayback) return {};
  if (!limits_.has_idle_cpu)
    return MakeError(ErrorCode::kResourceExhausted,
                     "the gateway has no CPU time for another CDN playback (resource=gateway_cpu)");
  const double previous_rate = origin_.GetRate(
      std::max(static_cast<double>(cdn_bitrates_.GetUsage()) - static_cast<double>(bits_per_second), 0.0));
  return GetOriginRate() > previous_rate ? CheckReservedRate(bits_per_second, claimant) : Result<>();
}

void GatewayCapacity::ConfirmNewPlayback(double bits_per_second, proto::Ticket::Delivery delivery, EventLoop& loop,
                                         Completion<> done) {
  const auto rate = static_cast<uint64_t>(GetGatewayShare(delivery) * bits_per_second);
  const auto check_playback = [this, rate, delivery] {
    const std::scoped_lock lock(mutex_);
    return CheckPlayback(rate, delivery, Claimant::kNewPlayback);
  };
  const auto is_reported = [this] {
    const std::scoped_lock lock(mutex_);
    const double reserved_mbit = 1e-6 * (static_cast<double>(bitrates_.GetUsage()) + GetOriginRate());
    return !cluster_limit_mbit_ ||
           reserved_mbit <= reported_mbit_ + (kUnreportedShare * FindBottleneck(Claimant::kNewPlayback).first);
  };
  const Result<> checked = check_playback();
  if (!checked || is_reported()) return done(checked);
  refresh_cluster_limit_([&loop, check_playback, done = std::move(done)]() mutable {
    loop.Post([check_playback, done = std::move(done)]() mutable { done(check_playback()); });
  });
}

Result<Quota::Reservation> GatewayCapacity::ReservePlayback(double bits_per_second, proto::Ticket::Delivery delivery,
                                                            Claimant claimant) {
  const std::scoped_lock lock(mutex_);
  const auto rate = static_cast<uint64_t>(GetGatewayShare(delivery) * bits_per_second);
  Quota::Reservation bitrate =
      (delivery == proto::Ticket::CDN ? cdn_bitrates_ : bitrates_).TryReserve(rate, UINT64_MAX);
  if (const Result<> checked = CheckPlayback(rate, delivery, claimant); !checked) return ForwardError(checked);
  if (delivery == proto::Ticket::CDN) return bitrate;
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

void GatewayCapacity::UpdateQueueRates(TimePoint now) {
  const double min_rate = kMinSpareShare * 1e6 * std::min(limits_.link_mbit, limits_.peak_cpu_mbit);
  spare_queue_.SetRate(std::max({GetUnreservedRate() - GetOriginRate(), min_rate, kMinQueueRate}), now);
  const double reserved_rate = static_cast<double>(bitrates_.GetUsage()) + GetOriginRate();
  const double cpu_rate = std::max({1e6 * limits_.peak_cpu_mbit, kMinSendRateRatio * reserved_rate, kMinQueueRate});
  link_queue_.SetRate(std::min(kGoodputShare * 1e6 * limits_.link_mbit, cpu_rate), now);
}

TransferQueue& GatewayCapacity::GetSpareQueue(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  UpdateQueueRates(now);
  return spare_queue_;
}

TransferQueue& GatewayCapacity::GetLinkQueue(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  UpdateQueueRates(now);
  return link_queue_;
}

std::optional<TimePoint> GatewayCapacity::ScheduleOriginTransfer(uint64_t byte_count, bool is_reserved, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  UpdateQueueRates(now);
  const double origin_rate = std::min(GetOriginRate(), GetUnreservedRate());
  const bool is_origin_idle = origin_rate > 0 && origin_end_time_ <= now;
  TimePoint start_time = now;
  if (is_origin_idle || !spare_queue_.TryAcquire(byte_count, now)) {
    const bool may_wait = is_reserved && origin_rate > 0 && origin_end_time_ <= now + kMaxOriginDelay;
    if (!is_origin_idle && !may_wait) return std::nullopt;
    start_time = std::max(origin_end_time_, now - kOriginBurstDuration);
    origin_end_time_ = start_time + FromSeconds(8 * static_cast<double>(byte_count) / origin_rate);
  }
  origin_byte_count_ += byte_count;
  return start_time;
}

void GatewayCapacity::RecordOriginTransfer(uint64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  origin_byte_count_ += byte_count;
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
  return {kNewPlaybackShare * bottleneck.first, reserved_mbit + origin_mbit, bottleneck.second, origin_mbit,
          1e-6 * std::max(paused_rate_, 0.0),   1e-6 * taken_over_rate_};
}

}  // namespace stripecast
