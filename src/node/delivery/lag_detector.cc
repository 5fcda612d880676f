#include "node/delivery/lag_detector.h"

#include <algorithm>
#include <utility>

namespace stripecast {
namespace {

constexpr Duration kMinWindow = 1s;
constexpr Duration kMaxWindow = 4s;
// Each sample costs a message, so samples are frequent only while one is unconfirmed.
constexpr Duration kSparseSampleInterval = 250ms;
constexpr Duration kDenseSampleInterval = 25ms;
constexpr Duration kLateTransferTime = 1s;
constexpr double kMinLateReadShare = 0.5;
constexpr double kMinLateTransferShare = 0.75;
constexpr double kMaxPeerLateShare = 0.2;
// After congestion on the viewers' paths, the nodes' late shares fall at different times.
constexpr double kMinCongestionLateShare = 0.4;
constexpr Duration kCongestionDuration = 6s;
// Lets the abandoned transfers drain and the viewers reconnect.
constexpr Duration kProbeDelay = 1s;
constexpr int kMaxFailedProbeCount = 2;

}  // namespace

double OutcomeWindow::UpdateLateShare(TimePoint now) {
  while (!outcomes_.empty() &&
         now - outcomes_.front().time > (outcomes_.size() > kSignificantCount ? kMinWindow : kMaxWindow)) {
    outcomes_.pop_front();
  }
  const auto late_count = std::ranges::count(outcomes_, true, &Outcome::is_late);
  return late_count == 0 ? 0 : static_cast<double>(late_count) / static_cast<double>(outcomes_.size());
}

bool LagDetector::SampleTransfer(std::weak_ptr<void> transfer, TimePoint now) {
  if (now - last_sample_time_ < kDenseSampleInterval) return false;
  CollectSamples(now);
  if (unconfirmed_samples_.empty() && now - last_sample_time_ < kSparseSampleInterval) return false;
  last_sample_time_ = now;
  unconfirmed_samples_.push_back({now, std::move(transfer)});
  return true;
}

void LagDetector::RecordProbe(bool has_passed) {
  failed_probe_count_ = has_passed ? 0 : std::min(failed_probe_count_ + 1, kMaxFailedProbeCount);
  is_lagging_ = !has_passed && (is_lagging_ || failed_probe_count_ == kMaxFailedProbeCount);
  if (has_passed) probe_time_ = TimePoint::max();
}

void LagDetector::Update(const Conditions& conditions, TimePoint now) {
  CollectSamples(now);
  if (is_lagging_) transfers_ = {};
  if (is_lagging_ || !conditions.is_disk_busy) units_ = {};
  load_.late_read_share = units_.UpdateLateShare(now);
  load_.late_transfer_share = transfers_.UpdateLateShare(now);

  const bool is_disk_slow = units_.IsSignificant() && load_.late_read_share > kMinLateReadShare &&
                            conditions.peer_load.late_read_share < kMaxPeerLateShare && !conditions.is_at_full_speed &&
                            !conditions.is_cpu_overloaded;
  if (conditions.peer_load.late_transfer_share >= kMinCongestionLateShare) {
    viewer_congestion_end_time_ = now + kCongestionDuration;
  }
  const bool has_late_transfers = transfers_.IsSignificant() && load_.late_transfer_share > kMinLateTransferShare &&
                                  conditions.peer_load.late_transfer_share < kMaxPeerLateShare &&
                                  now >= viewer_congestion_end_time_;
  // By the second update, the peers have reported a delay that the viewers themselves cause.
  const bool is_link_slow = std::exchange(had_late_transfers_, has_late_transfers) && has_late_transfers;
  if (is_lagging_) return;
  is_lagging_ = (is_disk_slow || is_link_slow) && !conditions.is_peer_suspected;
  if (is_lagging_ || conditions.is_suspected) probe_time_ = now + kProbeDelay;
}

void LagDetector::CollectSamples(TimePoint now) {
  std::erase_if(unconfirmed_samples_, [&](const Sample& sample) {
    const bool is_confirmed = sample.transfer.expired();
    if (!is_confirmed && now - sample.start_time < kLateTransferTime) return false;
    transfers_.RecordOutcome(!is_confirmed, now);
    return true;
  });
}

}  // namespace stripecast
