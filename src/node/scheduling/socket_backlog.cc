#include "node/scheduling/socket_backlog.h"

#include <spdlog/spdlog.h>

#include <cmath>

namespace stripecast {
namespace {

constexpr Duration kSampleInterval = 5ms;
constexpr Duration kPollInterval = 50ms;
// A slice that is this late probably has an unreachable receiver, and does not use the link.
constexpr Duration kMaxLateness = 2s;
constexpr double kSampleWeight = 1.0 / 16;
constexpr double kMinLateShare = 0.5;
constexpr Duration kRecoveryDuration = 6s;
// With a factor of 1, the link would stay exactly full, and retransmissions would be dropped again.
constexpr double kDebtFactor = 4;
constexpr double kMaxDebtSeconds = 0.15;
constexpr double kMinIdleShare = 0.5;
constexpr double kMaxIdleShare = 0.9;

}  // namespace

SocketBacklog::SocketBacklog(double bytes_per_second, TimePoint now)
    : bytes_per_second_(bytes_per_second), link_seconds_(kMinIdleShare, 0, now) {}

void SocketBacklog::RecordSlice(const Channel& channel, size_t length, Path path, TimePoint now) {
  unsampled_byte_count_ += length;
  if (now < next_sample_time_) return;
  next_sample_time_ = now + kSampleInterval;
  samples_.push_back({.channel = &channel,
                      .channel_token = channel.lifetime().GetToken(),
                      .byte_count = std::exchange(unsampled_byte_count_, 0),
                      .late_time = now + path.max_delay,
                      .poll_time = now + kPollInterval,
                      .is_internal = path.is_internal});
}

void SocketBacklog::PollSamples(TimePoint now) {
  while (!samples_.empty() && samples_.front().poll_time <= now) {
    Sample sample = std::move(samples_.front());
    samples_.pop_front();
    sample.poll_time = now + kPollInterval;
    if (PollSample(sample, now) && now < sample.late_time + kMaxLateness) samples_.push_back(std::move(sample));
  }
}

bool SocketBacklog::PollSample(Sample& sample, TimePoint now) {
  const bool is_open = !sample.channel_token.expired();
  const Congestion congestion = is_open ? sample.channel->GetCongestion() : Congestion::kNone;
  const bool is_congested = congestion != Congestion::kNone;
  sample.was_refused_locally |= congestion == Congestion::kLocal;
  if (sample.is_late) {
    if (!is_congested) AddDebt(sample, now);
  } else if (is_open && (!is_congested || now >= sample.late_time)) {
    sample.is_late = is_congested;
    RecordOutcome(sample, now);
  }
  return is_congested;
}

void SocketBacklog::RecordOutcome(const Sample& sample, TimePoint now) {
  const double outcome = sample.is_late ? 1 : 0;
  late_share_ = std::lerp(late_share_, outcome, kSampleWeight);
  if (sample.is_late && !sample.is_internal && !sample.was_refused_locally) return;
  own_link_late_share_ = std::lerp(own_link_late_share_, outcome, kSampleWeight);
  if (!IsLinkSlow()) return;
  if (std::exchange(recovery_end_time_, now + kRecoveryDuration) < now) {
    spdlog::warn(
        "most slices leave their sockets late, so this node sends less; its link may be slower than link_mbit");
  }
}

void SocketBacklog::AddDebt(const Sample& sample, TimePoint now) {
  if (!sample.was_refused_locally && (!sample.is_internal || now >= recovery_end_time_)) return;
  if (link_seconds_.GetBalance(now) < -kMaxDebtSeconds) return;
  link_seconds_.Consume(kDebtFactor * static_cast<double>(sample.byte_count) / bytes_per_second_, now);
}

bool SocketBacklog::IsLinkSlow() const { return own_link_late_share_ >= kMinLateShare; }

double SocketBacklog::GetRateShare(TimePoint now) const {
  return link_seconds_.GetBalance(now) < 0 ? 1 - std::clamp(late_share_, kMinIdleShare, kMaxIdleShare) : 1;
}

}  // namespace stripecast
