#pragma once

#include <boost/container_hash/hash.hpp>
#include <map>
#include <unordered_map>

#include "media/rendition_media.h"
#include "node/push/delivery_context.h"

namespace stripecast {

// Estimates the playheads of the streams that request units, as subscriptions report theirs. A node gets one request
// of a stream in each stripe, so it extrapolates from the last one for kFollowTime. The estimates keep reconstructions
// for crowds, space a crowd's starts, forecast bitrates, and tell playback from loops. Not thread-safe.
class RequestTracker {
 public:
  // Longer than two stripes of eight slots take. A larger group may briefly lose a stream.
  static constexpr Duration kFollowTime = 40s;

  struct Request {
    const proto::Ticket& ticket;
    ReplicaHandle replica;
    UnitIndex unit = 0;
    bool is_video = true;
    std::optional<Duration> deadline;
    bool is_from_player = true;  // A gateway paces its players itself, and cannot delay their starts.
  };

  struct Decision {
    // The request is scheduled as if it had arrived no earlier. TimePoint::max() leaves it only spare capacity.
    TimePoint min_arrival_time;
    // Set if the request repeats a start that has failed at this node: the arrival of that one, whose rank it keeps.
    std::optional<TimePoint> first_arrival_time;
    // For how long the player should withhold the first segment of a start or seek, so that its crowd is spread.
    Duration start_delay{};
    // Set if admission should learn the phase; see PositionReport::new_phase.
    std::optional<TimePoint> new_phase;
  };

  // The referents of `context` must outlive the tracker.
  explicit RequestTracker(const DeliveryContext& context);

  // `request.unit` exists, and the node holds a slot.
  Decision RecordRequest(const Request& request);
  // Call if the node fails a recorded `request` before its response has begun.
  void RecordFailure(const Request& request);
  // Returns the description of an interleaved `replica`. It is parsed once while a followed stream uses the replica.
  Result<std::shared_ptr<const RenditionMedia>> GetMedia(const ReplicaHandle& replica);
  // See proto::DeliveryStatus::excess_mbit. The result may be a few seconds old.
  double ForecastExcessRate();

 private:
  // A stream's use of one replica.
  struct Position {
    Position(const DeliveryContext& context, const Request& request);

    ReplicaHandle replica;
    UnitIndex unit = 0;  // Of the last request.
    TimePoint phase;
    ReconstructionCache::Reader cache_reader;
    std::optional<StartPacer::Member> crowd_member;  // For a player's video.
  };

  // What a player itself has last requested. The Position also follows a gateway, which fetches ahead for a player
  // that has asked it for one unit. The player's own request for such a unit is no jump.
  struct PlayerRequest {
    Duration playhead{};
    TimePoint phase;
    TimePoint first_arrival_time;
    TimePoint min_arrival_time;
    bool is_failed_start = false;
  };

  using FollowerKey = std::pair<StreamId, bool>;  // The stream and Request::is_video.

  // A stream's video, or its other tracks.
  struct Follower {
    TokenBucket jumps;
    TimePoint jump_end_time;  // When the unit of the last jump would have played.
    TimePoint expiry_time;
    std::optional<Position> position;
    std::optional<PlayerRequest> player_request;
  };

  // Returns a decision with the two arrival times.
  Decision RecordPlayerRequest(const Request& request, Duration playhead, TimePoint phase, Follower& follower) const;
  // Charges a request that does not continue from the player's previous one, and returns its min_arrival_time.
  TimePoint ChargeJump(const Request& request, Follower& follower) const;
  void ExpireFollowers();

  const DeliveryContext& context_;
  EventLoop& loop_;
  std::unordered_map<FollowerKey, Follower, boost::hash<FollowerKey>> followers_;
  std::map<ReplicaHandle, std::shared_ptr<const RenditionMedia>> media_;
  double excess_bytes_per_second_ = 0;
  TimePoint forecast_expiry_time_;
  std::unique_ptr<Timer> expiry_timer_;
};

}  // namespace stripecast
