#include "node/http/request_tracker.h"

#include <set>

#include "node/push/excess_forecast.h"
#include "protocol/deadlines.h"

namespace stripecast {
namespace {

// A seek sends a given node a request about every third time, and a loop sends it one for each response.
constexpr double kMaxJumpsPerSecond = 0.1;
constexpr double kMaxJumpBurst = 3;
// Covers the errors of a player's deadlines, and the time until a start's first frame.
constexpr Duration kPhaseTolerance = 2s;
constexpr Duration kExpiryInterval = 5s;
// The forecast takes about a microsecond for each stream.
constexpr Duration kMinForecastInterval = 300ms;
constexpr Duration kForecastIntervalPerFollower = 250us;

}  // namespace

RequestTracker::Position::Position(const DeliveryContext& context, const Request& request)
    : replica(request.replica),
      cache_reader(context.reconstructions, replica->id, [this](UnitIndex needed_unit, TimePoint now) {
        // A request may come at any time before its unit plays.
        return needed_unit > unit ? phase + replica->manifest.timeline.GetStartTime(needed_unit) - now : 0s;
      }) {
  if (!request.is_from_player || !request.is_video) return;
  crowd_member.emplace(context.start_pacer, request.ticket, *replica, *context.membership.GetSlot(), nullptr);
}

RequestTracker::RequestTracker(const DeliveryContext& context)
    : context_(context),
      loop_(context.node.runtime.loop),
      expiry_timer_(loop_.CreateTimer([this] { ExpireFollowers(); })) {}

RequestTracker::Decision RequestTracker::RecordRequest(const Request& request) {
  const TimePoint now = loop_.Now();
  if (followers_.empty()) expiry_timer_->StartAfter(kExpiryInterval);
  Follower& follower = followers_
                           .try_emplace({StreamId{request.ticket.stream_id()}, request.is_video},
                                        TokenBucket(kMaxJumpsPerSecond, kMaxJumpBurst, now))
                           .first->second;
  follower.expiry_time = now + kFollowTime;
  std::optional<Position>& position = follower.position;
  const Duration playhead = request.replica->manifest.timeline.GetStartTime(request.unit);
  TimePoint phase = now + request.deadline.value_or(0s) - playhead;
  const bool is_next_unit =
      position && request.deadline && playhead > position->replica->manifest.timeline.GetStartTime(position->unit);
  const bool has_same_phase = is_next_unit && std::chrono::abs(phase - position->phase) <= kPhaseTolerance;

  Decision decision = request.is_from_player ? RecordPlayerRequest(request, playhead, phase, follower) : Decision();
  if (!position || position->replica != request.replica) position.emplace(context_, request);
  if (position->crowd_member && decision.min_arrival_time != TimePoint::max()) {
    if (request.deadline) {
      position->crowd_member->RecordPhase(phase, now);
    } else {
      decision.start_delay = position->crowd_member->RequestDelay(playhead, now);
      phase += decision.start_delay;
    }
    if (!has_same_phase) decision.new_phase = phase;
  }
  position->unit = request.unit;
  position->phase = phase;
  return decision;
}

void RequestTracker::RecordFailure(const Request& request) {
  const auto follower = followers_.find({StreamId{request.ticket.stream_id()}, request.is_video});
  if (!request.is_from_player || request.deadline || follower == followers_.end()) return;
  std::optional<PlayerRequest>& previous = follower->second.player_request;
  if (previous && previous->playhead == request.replica->manifest.timeline.GetStartTime(request.unit))
    previous->is_failed_start = true;
}

RequestTracker::Decision RequestTracker::RecordPlayerRequest(const Request& request, Duration playhead, TimePoint phase,
                                                             Follower& follower) const {
  const TimePoint now = loop_.Now();
  std::optional<PlayerRequest>& previous = follower.player_request;
  if (previous && previous->is_failed_start && !request.deadline && playhead == previous->playhead &&
      now < previous->first_arrival_time + kMaxStartupWait) {
    previous->is_failed_start = false;
    return {.min_arrival_time = previous->min_arrival_time, .first_arrival_time = previous->first_arrival_time};
  }
  const bool is_continuation =
      previous && request.deadline && playhead > previous->playhead && phase >= previous->phase - kPhaseTolerance;
  const TimePoint min_arrival_time = is_continuation ? TimePoint() : ChargeJump(request, follower);
  previous = {.playhead = playhead, .phase = phase, .first_arrival_time = now, .min_arrival_time = min_arrival_time};
  return {.min_arrival_time = min_arrival_time};
}

TimePoint RequestTracker::ChargeJump(const Request& request, Follower& follower) const {
  const TimePoint now = loop_.Now();
  // A loop keeps the bucket empty.
  const double balance = follower.jumps.GetBalance(now);
  follower.jumps.Consume(std::min(balance, 1.0), now);
  if (balance < 1) return TimePoint::max();
  // Jumps are never reserved faster than their units play.
  const TimePoint start_time = std::max(follower.jump_end_time, now);
  const Duration unit_duration = request.replica->manifest.timeline.GetDuration(request.unit);
  follower.jump_end_time = start_time + unit_duration;
  // A unit that is due later needs less delay to follow the previous one. So the second unit of a seek keeps its
  // deadline, even if the unit that the seek has discarded was a jump too.
  return std::max(start_time - std::min(request.deadline.value_or(0s), unit_duration), now);
}

Result<std::shared_ptr<const RenditionMedia>> RequestTracker::GetMedia(const ReplicaHandle& replica) {
  if (const auto entry = media_.find(replica); entry != media_.end()) return entry->second;
  auto media = RenditionMedia::ParseWithoutCompletion(replica->manifest.media_description, replica->map.unit_count);
  if (!media) return ForwardError(media);
  if (followers_.empty()) expiry_timer_->StartAfter(kExpiryInterval);
  return media_[replica] = std::move(*media);
}

double RequestTracker::ForecastExcessRate() {
  const TimePoint now = loop_.Now();
  if (now < forecast_expiry_time_) return excess_bytes_per_second_;
  forecast_expiry_time_ = now + kMinForecastInterval + (kForecastIntervalPerFollower * std::ssize(followers_));
  ExcessForecast forecast;
  for (const auto& [key, follower] : followers_) {
    const auto& [stream, is_video] = key;
    const ReplicaLayout& replica = *follower.position->replica;
    const Duration playhead = now - follower.position->phase;
    if (!is_video || playhead >= replica.manifest.timeline.duration()) continue;
    forecast.AddStream(replica.manifest, replica.bytes_per_second,
                       replica.manifest.timeline.FindUnit(playhead + kViewerBuffer));
  }
  return excess_bytes_per_second_ = forecast.GetMaxBytesPerSecond();
}

void RequestTracker::ExpireFollowers() {
  std::erase_if(followers_, [now = loop_.Now()](const auto& entry) { return now >= entry.second.expiry_time; });
  if (!followers_.empty()) expiry_timer_->StartAfter(kExpiryInterval);
  if (media_.empty()) return;
  std::set<const ReplicaLayout*> used_replicas;
  for (const auto& [key, follower] : followers_) used_replicas.insert(follower.position->replica.get());
  std::erase_if(media_, [&](const auto& entry) { return !used_replicas.contains(entry.first.get()); });
}

}  // namespace stripecast
