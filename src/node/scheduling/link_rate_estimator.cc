#include "node/scheduling/link_rate_estimator.h"

#include <algorithm>
#include <numeric>

namespace stripecast {
namespace {

// A probe is polled twice in this time.
constexpr Duration kInterval = 3 * SendWindow::kPollInterval;
constexpr double kMinLateShare = 0.3;
constexpr double kDecreaseFactor = 0.9;
// The estimate stays below the link's rate for about four intervals.
constexpr double kInitialGrowth = 0.01;
constexpr double kGrowthFactor = 1.6;
// Of the configured rate. It bounds the overshoot, which takes about three intervals to show.
constexpr double kMaxStepShare = 0.03;
// Three decreases without a recovery in between confirm that the link is slow, unless it has meanwhile delivered
// kMaxConfirmedPeakShare of its rate in some interval. The bursts of congested paths do that, and make peers late too.
constexpr double kMaxConfirmedDecrease = 0.7;
constexpr double kMaxConfirmedPeakShare = 0.75;
constexpr double kPeakDecay = 0.98;
// Lateness that lasts this long without late peers is that of congested viewers.
constexpr Duration kEvidenceDuration = 2s;
// On a slow link, this much lateness shows that the estimate has passed its rate again.
constexpr double kMinOvershootShare = 0.2;
constexpr int kMinOvershootPollCount = 3;
// A link that promptly delivers this multiple of its last limit has recovered, and its estimate doubles at each step.
constexpr double kRecoveryRatio = 1.25;
constexpr double kMinRateShare = 0.005;

}  // namespace

LinkRateEstimator::LinkRateEstimator(double max_bytes_per_second, TimePoint now)
    : max_bytes_per_second_(max_bytes_per_second), bytes_per_second_(max_bytes_per_second), start_time_(now) {}

void LinkRateEstimator::RecordProgress(const SendWindow::Progress& progress, bool is_peer) {
  delivered_bytes_ += progress.delivered_bytes;
  PollCounts& counts = is_peer ? peer_polls_ : viewer_polls_;
  ++counts.total;
  if (progress.is_late) ++counts.late;
}

bool LinkRateEstimator::Update(TimePoint now) {
  if (now - start_time_ < kInterval) return false;
  const double sample = std::exchange(delivered_bytes_, 0) / ToSeconds(now - std::exchange(start_time_, now));
  delivered_bytes_per_second_ = std::midpoint(delivered_bytes_per_second_, sample);
  peak_bytes_per_second_ = decrease_ < 1 ? std::max(sample, kPeakDecay * peak_bytes_per_second_) : 0;
  const PollCounts viewers = std::exchange(viewer_polls_, {});
  const PollCounts peers = std::exchange(peer_polls_, {});
  const bool are_viewers_late = viewers.late > kMinLateShare * viewers.total;
  const bool was_probing = std::exchange(is_probing_, are_viewers_late);
  const int late_count = viewers.late + peers.late;
  const bool has_overshot =
      late_count >= kMinOvershootPollCount && late_count > kMinOvershootShare * (viewers.total + peers.total);
  const bool is_limit_confirmed = IsLimitConfirmed();
  const bool is_above_limit = delivered_bytes_per_second_ > kRecoveryRatio * limited_bytes_per_second_;
  if (was_probing && are_viewers_late && peers.late > kMinLateShare * peers.total) {
    decrease_ = std::min(kDecreaseFactor, decrease_ * decrease_);
    Decrease(decrease_ * bytes_per_second_);
    decreased_bytes_per_second_ = bytes_per_second_;
    // The sockets' backlog leaves in a burst when the limit ends, while their connections are still late.
    if (!is_limit_confirmed || !is_above_limit) limited_bytes_per_second_ = delivered_bytes_per_second_;
    evidence_time_ = now;
  } else if (has_overshot && is_limit_confirmed && !is_above_limit && now < evidence_time_ + kEvidenceDuration) {
    Decrease(decreased_bytes_per_second_);
  } else if (was_probing || !are_viewers_late) {
    if (late_count == 0) evidence_time_ = now;
    bytes_per_second_ += is_above_limit && !are_viewers_late
                             ? bytes_per_second_
                             : std::min(growth_ * bytes_per_second_, kMaxStepShare * max_bytes_per_second_);
    growth_ = std::min(kGrowthFactor * growth_, 1.0);
    if (bytes_per_second_ >= max_bytes_per_second_) decrease_ = 1;
  }
  bytes_per_second_ = std::clamp(bytes_per_second_, kMinRateShare * max_bytes_per_second_, max_bytes_per_second_);
  return is_probing_;
}

bool LinkRateEstimator::IsLimitConfirmed() const {
  return decrease_ < kMaxConfirmedDecrease && peak_bytes_per_second_ < kMaxConfirmedPeakShare * max_bytes_per_second_;
}

void LinkRateEstimator::Decrease(double min_bytes_per_second) {
  bytes_per_second_ =
      std::min(std::max(kDecreaseFactor * delivered_bytes_per_second_, min_bytes_per_second), bytes_per_second_);
  growth_ = kInitialGrowth;
}

}  // namespace stripecast
