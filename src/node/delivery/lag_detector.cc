#include "node/delivery/lag_detector.h"

#include <algorithm>

#include "node/delivery/group_load.h"

namespace stripecast {
namespace {

constexpr double kMinBacklogSeconds = 1;
// Below what retransmissions to congested viewers leave of a healthy link.
constexpr double kMaxCapacityShare = 0.75;
constexpr double kMaxPeerBacklogRatio = 0.25;
// Lets the abandoned transfers drain and the viewers reconnect.
constexpr Duration kProbeDelay = 1s;
constexpr int kMaxFailedProbeCount = 2;

}  // namespace

void LagDetector::RecordProbe(bool has_passed) {
  failed_probe_count_ = has_passed ? 0 : std::min(failed_probe_count_ + 1, kMaxFailedProbeCount);
  is_lagging_ = !has_passed && (is_lagging_ || failed_probe_count_ == kMaxFailedProbeCount);
  if (has_passed) probe_time_ = TimePoint::max();
}

void LagDetector::Update(const Conditions& conditions, TimePoint now) {
  if (is_lagging_) return;
  const proto::NodeLoad& load = conditions.load;
  const auto healthy_peer_count = std::ranges::count_if(conditions.peer_loads, [&](const proto::NodeLoad& peer) {
    return peer.capacity_share() >= kMinCapacityShare && peer.backlog_s() < kMaxPeerBacklogRatio * load.backlog_s();
  });
  is_lagging_ = load.backlog_s() > kMinBacklogSeconds && load.capacity_share() < kMaxCapacityShare &&
                2 * healthy_peer_count > std::ssize(conditions.peer_loads) && !conditions.is_peer_suspected;
  if (is_lagging_ || conditions.is_suspected) probe_time_ = now + kProbeDelay;
}

}  // namespace stripecast
