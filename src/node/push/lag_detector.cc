#include "node/push/lag_detector.h"

#include <algorithm>

#include "node/push/group_load.h"

namespace stripecast {
namespace {

constexpr double kMinBacklogSeconds = 1;
// Below what retransmissions to congested viewers leave of a healthy link.
constexpr double kMaxCapacityShare = 0.75;
constexpr double kMaxPeerBacklogRatio = 0.25;
// Lets the abandoned transfers drain and the viewers reconnect.
constexpr Duration kProbeDelay = 1s;
// Frequent pauses begin above the first share and end below the second.
constexpr double kMaxPauseShare = 0.25;
constexpr double kRecoveredPauseShare = 0.15;
constexpr double kMaxPeerPauseRatio = 0.25;
constexpr double kMaxEgressRatio = 1.0 / 3;
// Longer than has_slow_link outlasts one low estimate.
constexpr Duration kMinSlowLinkDuration = 4s;

bool AreMostPeersMuchFaster(const proto::NodeLoad& load, std::span<const proto::NodeLoad> peer_loads) {
  const auto faster_peer_count = std::ranges::count_if(peer_loads, [&](const proto::NodeLoad& peer) {
    return load.egress_bytes_per_second() < kMaxEgressRatio * peer.egress_bytes_per_second();
  });
  return 2 * faster_peer_count > std::ssize(peer_loads);
}

// A slow peer cannot carry the reconstructions of this node's slot, so only a much slower node is worth excluding.
bool WouldExclusionHelp(const proto::NodeLoad& load, std::span<const proto::NodeLoad> peer_loads) {
  const bool has_slow_peer = std::ranges::any_of(peer_loads, [](const proto::NodeLoad& peer) {
    return peer.has_slow_link() ||
           (peer.capacity_share() < kMaxCapacityShare && peer.backlog_s() > kMinBacklogSeconds / 2);
  });
  return !has_slow_peer || AreMostPeersMuchFaster(load, peer_loads);
}

}  // namespace

void LagDetector::RecordProbe(bool has_passed) {
  failed_probe_count_ = has_passed ? 0 : std::min(failed_probe_count_ + 1, kMaxFailedProbeCount);
  is_lagging_ = !has_passed && (is_lagging_ || failed_probe_count_ == kMaxFailedProbeCount);
  if (has_passed) probe_time_ = TimePoint::max();
}

void LagDetector::Update(const Conditions& conditions, TimePoint now) {
  const proto::NodeLoad& load = conditions.load;
  const auto steady_peer_count = std::ranges::count_if(conditions.peer_loads, [&](const proto::NodeLoad& peer) {
    return peer.pause_share() < kMaxPeerPauseRatio * load.pause_share();
  });
  // This node serves viewers better than a suspected peer does.
  has_frequent_pauses_ = load.pause_share() > (has_frequent_pauses_ ? kRecoveredPauseShare : kMaxPauseShare) &&
                         conditions.can_be_excluded &&
                         (has_frequent_pauses_ || 2 * steady_peer_count > std::ssize(conditions.peer_loads));
  if (!load.has_slow_link()) fast_link_time_ = now;
  if (is_lagging_) return;
  // Hedged requests and bypassed hops take a slow link's work to its peers, which keeps its backlog short.
  const bool is_bypassed =
      now >= fast_link_time_ + kMinSlowLinkDuration && AreMostPeersMuchFaster(load, conditions.peer_loads);
  const auto healthy_peer_count = std::ranges::count_if(conditions.peer_loads, [&](const proto::NodeLoad& peer) {
    return !peer.has_slow_link() && peer.capacity_share() >= kMinCapacityShare &&
           peer.backlog_s() < kMaxPeerBacklogRatio * load.backlog_s();
  });
  is_lagging_ = load.backlog_s() > (is_bypassed ? 0 : kMinBacklogSeconds) &&
                load.capacity_share() < kMaxCapacityShare &&
                2 * healthy_peer_count > std::ssize(conditions.peer_loads) && conditions.can_be_excluded &&
                WouldExclusionHelp(load, conditions.peer_loads);
  if (is_lagging_ || conditions.is_suspected) probe_time_ = now + kProbeDelay;
}

}  // namespace stripecast
