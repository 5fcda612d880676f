#include "node/push/crowd_detector.h"

#include <algorithm>

namespace stripecast {
namespace {

constexpr Duration kCheckInterval = 300ms;
constexpr Duration kNoticeInterval = 5s;
// A smaller crowd is covered by admission's margin for uneven placement.
constexpr size_t kMinCrowdSize = 4;
// A session is in a crowd if one unit for all sessions within kCrowdRange of its playhead takes a node this long.
constexpr double kMinCrowdSeconds = 1.5;
constexpr Duration kCrowdRange = 4s;

}  // namespace

CrowdDetector::Member::Member(CrowdDetector& detector, const ReplicaLayout& replica, Callback<> on_crowded)
    : detector_(detector),
      replica_(replica),
      on_crowded_(std::move(on_crowded)),
      audience_(detector.audiences_[replica.id]),
      entry_(audience_.members.insert(audience_.members.end(), this)) {}

CrowdDetector::Member::~Member() {
  audience_.members.erase(entry_);
  if (audience_.members.empty()) detector_.audiences_.erase(replica_.id);
}

void CrowdDetector::Member::ApplySchedule(const proto::Schedule& schedule, TimePoint now) {
  if (std::exchange(generation_, schedule.generation()) != generation_) next_notice_time_ = now;
  playhead_ = Duration(schedule.playhead_us());
  schedule_time_ = now;
  is_playing_ = schedule.state() == proto::Schedule::PLAYING;
}

void CrowdDetector::NotifyCrowds(TimePoint now) {
  if (now < next_check_time_) return;
  next_check_time_ = now + kCheckInterval;
  for (auto& [id, audience] : audiences_) {
    if (audience.members.size() >= kMinCrowdSize) NotifyAudience(audience, now);
  }
}

void CrowdDetector::NotifyAudience(Audience& audience, TimePoint now) const {
  if (audience.max_unit_seconds == 0) {
    audience.max_unit_seconds =
        std::ranges::max(audience.members.front()->replica_.manifest.unit_lengths) / node_bytes_per_second_;
  }
  const double min_size = std::max<double>(kMinCrowdSize, kMinCrowdSeconds / audience.max_unit_seconds);
  if (static_cast<double>(audience.members.size()) < min_size) return;

  using Position = std::pair<Duration, Member*>;
  std::vector<Position> positions;
  for (Member* member : audience.members) {
    if (member->generation_ == 0) continue;
    positions.emplace_back(member->playhead_ + (member->is_playing_ ? now - member->schedule_time_ : 0s), member);
  }
  std::ranges::stable_sort(positions, {}, &Position::first);
  for (const auto& [playhead, member] : positions) {
    if (now < member->next_notice_time_) continue;
    const auto size = std::ranges::upper_bound(positions, playhead + kCrowdRange, {}, &Position::first) -
                      std::ranges::lower_bound(positions, playhead - kCrowdRange, {}, &Position::first);
    if (static_cast<double>(size) < min_size) continue;
    member->next_notice_time_ = now + kNoticeInterval;
    member->on_crowded_();
  }
}

}  // namespace stripecast
