#pragma once

#include "gateway/playback/excess_limiter.h"
#include "gateway/playback/playback_clock.h"
#include "packaging/segmenter/rendition.h"

namespace stripecast {

// Makes one session deliver consecutive units, from one seek to the next.
//
// Its PlaybackClock draws the reserved rate and keeps the feed up to kViewerBuffer ahead of the player. A unit that the
// player awaits before the clock releases it is prefetched on spare capacity. In a crowd, so is a stripe beyond the
// buffer, which lets all nodes work for that crowd at once. Not thread-safe.
class UnitFeed {
 public:
  struct Options {
    uint64_t id = 0;
    UnitIndex first_unit = 0;
    // The feed is starting until the units before it have arrived.
    UnitIndex startup_end_unit = 0;
    // Only `first_unit` is fetched until the player asks for a unit from this one on.
    UnitIndex read_ahead_unit = 0;
    // The player's previous video came from another rendition.
    bool is_quality_change = false;
    // See PlaybackClaims.
    uint32_t video_timescale = 0;
  };

  // Seeks `session`, which is open. The referents must outlive the feed.
  UnitFeed(StreamSession& session, const Rendition& rendition, Options options, TimePoint now);

  // Returns the unit's fragments, by track. Returns none while the feed goes back for the start of an MPEG-TS audio
  // packet that ends in its first unit.
  Result<std::vector<BufferList>> AddUnit(const ReceivedUnit& unit);
  // Notes that the player has taken a fragment of `unit`.
  void RecordServedUnit(UnitIndex unit) { served_end_unit_ = std::max(served_end_unit_, unit + 1); }
  // See StreamObserver::OnUnitLost. It holds until a unit arrives.
  void RecordLoss(const Error& error) { loss_ = error; }
  // See StreamObserver::OnCrowded.
  void RecordCrowd(TimePoint now);
  // Tells the nodes what the player needs: it waits for the units before `awaited_end_unit`, or for none if that is 0.
  // Unless `is_reserved`, its clock draws spare capacity too. Returns the time for the next call unless the demand
  // changes earlier.
  TimePoint UpdateSchedule(UnitIndex awaited_end_unit, bool is_reserved, ExcessLimiter& limiter, TimePoint now);

  [[nodiscard]] uint64_t id() const { return options_.id; }
  [[nodiscard]] UnitIndex next_unit() const { return next_unit_; }
  // The error of next_unit(), if that is lost.
  [[nodiscard]] const std::optional<Error>& loss() const { return loss_; }
  [[nodiscard]] bool IsStarting() const { return !loss_ && next_unit_ < options_.startup_end_unit; }

 private:
  // Returns the time for the next call.
  TimePoint PrefetchForCrowd(ExcessLimiter& limiter, TimePoint now);
  // Returns true while a crowd's change of quality has not filled the buffer. A running clock would give the missing
  // units such early deadlines that they overtake, and stall, the other viewers of their nodes.
  [[nodiscard]] bool AwaitsCrowdStartup(TimePoint now) const;

  StreamSession& session_;
  const Rendition& rendition_;
  Options options_;
  TrackExtractor extractor_;
  PlaybackClock clock_;
  TokenBucket clock_reports_;
  bool is_clock_running_ = false;
  bool has_unreported_clock_ = false;
  UnitIndex next_unit_;
  std::optional<Error> loss_;
  UnitIndex look_back_count_ = 0;  // The units before the first that the last attempt has read.
  UnitIndex served_end_unit_;
  UnitIndex paid_end_unit_;  // The reservation, the seek or a prefetch has covered the units before it.
  UnitIndex prefetch_end_unit_ = 0;
  UnitIndex prefetch_window_ = 0;  // The units that the last prefetch added to the awaited ones.
  TimePoint crowd_expiry_time_;
  UnitIndex crowd_end_unit_ = 0;  // The end of the last PrefetchForCrowd.
  TokenBucket crowd_seconds_;     // The media that it may request at the expense of the reservation.
};

// Returns the bytes of `duration` of `rendition` at its mean bitrate.
uint64_t EstimateByteCount(const Rendition& rendition, Duration duration);

}  // namespace stripecast
