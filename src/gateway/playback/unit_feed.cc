#include "gateway/playback/unit_feed.h"

namespace stripecast {
namespace {

// A prefetch also restores the lead that the clock keeps over a player in real time. For a player that keeps outrunning
// it, that window doubles until it has a unit on about every node.
constexpr UnitIndex kMinPrefetchWindow = 2;
constexpr UnitIndex kMaxPrefetchWindow = 8;
// An audio packet starts in the previous unit, unless that is very short or the audio has a gap.
constexpr UnitIndex kMaxLookBackCount = 4;
constexpr double kMaxClockReportsPerSecond = 10;
// Nodes repeat their notice within this time.
constexpr Duration kCrowdTimeout = 12s;
// The units from the playhead on that are fetched in a crowd. Those of two feeds fit in SegmentFetcher's recent units.
constexpr UnitIndex kCrowdLead = 12;
// Covers the jumps of the clock.
constexpr double kCrowdRate = 1.05;

// A player that starts at the end of a segment needs that one and the next at once.
Duration GetMaxLead(const Rendition& rendition) {
  return std::max<Duration>(2 * rendition.tracks[kVideoTrack].max_duration, 4s);
}

}  // namespace

uint64_t EstimateByteCount(const Rendition& rendition, Duration duration) {
  return static_cast<uint64_t>(static_cast<double>(rendition.mean_bits_per_second) / 8 * ToSeconds(duration));
}

UnitFeed::UnitFeed(StreamSession& session, const Rendition& rendition, Options options, TimePoint now)
    : session_(session),
      rendition_(rendition),
      options_(options),
      extractor_(*rendition.media, options.video_timescale),
      clock_(rendition.timeline.GetStartTime(options.first_unit), GetMaxLead(rendition), now),
      clock_reports_(kMaxClockReportsPerSecond, kMaxClockReportsPerSecond, now),
      next_unit_(options.first_unit),
      served_end_unit_(options.first_unit),
      paid_end_unit_(rendition.timeline.FindUnit(rendition.timeline.GetStartTime(options.first_unit) + kViewerBuffer) +
                     1),
      crowd_seconds_(kCrowdRate, ToSeconds(kViewerBuffer), now) {
  session_.Seek(options.first_unit, /*needs_pre_roll=*/false);
}

Result<std::vector<BufferList>> UnitFeed::AddUnit(const ReceivedUnit& unit) {
  loss_.reset();
  Result<std::vector<BufferList>> fragments = extractor_.ExtractTracks(unit.index, unit.data);
  if (fragments && unit.index < options_.first_unit) {
    session_.Seek(unit.index + 1, /*needs_pre_roll=*/false);
    return {};
  }
  if (fragments && unit.index == options_.first_unit && extractor_.lacks_earlier_unit() &&
      look_back_count_ < std::min(unit.index, kMaxLookBackCount)) {
    look_back_count_ = std::min(look_back_count_ == 0 ? 1 : kMaxLookBackCount, unit.index);
    session_.Seek(unit.index - look_back_count_, /*needs_pre_roll=*/false);
    return {};
  }
  next_unit_ = unit.index + 1;
  return fragments;
}

void UnitFeed::RecordCrowd(TimePoint now) { crowd_expiry_time_ = now + kCrowdTimeout; }

TimePoint UnitFeed::PrefetchForCrowd(ExcessLimiter& limiter, TimePoint now) {
  const Timeline& timeline = rendition_.timeline;
  const UnitIndex buffer_end_unit = timeline.FindUnit(clock_.playhead() + kViewerBuffer) + 1;
  const UnitIndex playing_unit = timeline.FindUnit(clock_.playhead());
  const UnitIndex end_unit = std::min(playing_unit + kCrowdLead, timeline.unit_count());
  const UnitIndex begin_unit = std::max({buffer_end_unit, prefetch_end_unit_, crowd_end_unit_});
  if (begin_unit < end_unit) {
    const Duration duration = timeline.GetStartTime(end_unit) - timeline.GetStartTime(begin_unit);
    // While the prefetch leads the clock, it replaces the transfers that the gateway has reserved.
    if (crowd_end_unit_ >= buffer_end_unit && crowd_seconds_.GetBalance(now) >= ToSeconds(duration)) {
      crowd_seconds_.Consume(ToSeconds(duration), now);
    } else if (!limiter.TryAcquireTransfer(EstimateByteCount(rendition_, duration), now)) {
      return limiter.next_time();
    }
    crowd_end_unit_ = end_unit;
    session_.Prefetch(end_unit);
  }
  if (clock_.state() != PlaybackState::kPlaying || end_unit == timeline.unit_count()) return TimePoint::max();
  return now + std::max<Duration>(timeline.GetEndTime(playing_unit) - clock_.playhead(), 1ms);
}

bool UnitFeed::AwaitsCrowdStartup(TimePoint now) const {
  const Timeline& timeline = rendition_.timeline;
  return options_.is_quality_change && !is_clock_running_ && IsStarting() && now < crowd_expiry_time_ &&
         timeline.GetEndTime(next_unit_) <= timeline.GetStartTime(options_.first_unit) + kViewerBuffer;
}

TimePoint UnitFeed::UpdateSchedule(UnitIndex awaited_end_unit, bool is_reserved, ExcessLimiter& limiter,
                                   TimePoint now) {
  if (awaited_end_unit > 0) awaited_end_unit = std::max(awaited_end_unit, options_.startup_end_unit);
  const UnitIndex requested_end_unit = std::max(served_end_unit_, awaited_end_unit);
  if (next_unit_ == options_.first_unit || (!is_clock_running_ && requested_end_unit <= options_.read_ahead_unit)) {
    return TimePoint::max();
  }
  if (AwaitsCrowdStartup(now)) {
    while (session_.ExtendStartup()) continue;
    return crowd_expiry_time_;
  }
  is_clock_running_ = true;

  const Timeline& timeline = rendition_.timeline;
  paid_end_unit_ = std::max({paid_end_unit_, prefetch_end_unit_, crowd_end_unit_});
  if (!is_reserved && next_unit_ > paid_end_unit_) {
    const Duration duration = timeline.GetStartTime(next_unit_) - timeline.GetStartTime(paid_end_unit_);
    limiter.ChargeTransfer(EstimateByteCount(rendition_, duration), now);
  }
  paid_end_unit_ = std::max(paid_end_unit_, next_unit_);
  const bool is_held = !is_reserved && now < limiter.next_time();
  const Duration target = awaited_end_unit > next_unit_ ? timeline.GetReleaseTime(awaited_end_unit - 1) : 0s;
  // The clock does not skip to the units that only a crowd has prefetched.
  const UnitIndex needed_end_unit =
      std::clamp(std::max(prefetch_end_unit_, requested_end_unit), options_.first_unit + 1, next_unit_);
  // A jump past the last received unit would give the next an earlier deadline than other viewers' units have.
  has_unreported_clock_ |=
      clock_.Update({.requested_end = timeline.GetStartTime(requested_end_unit),
                     .received_end = timeline.GetStartTime(next_unit_),
                     .target = std::min(is_reserved ? target : 0s, timeline.GetStartTime(next_unit_ - 1)),
                     .last_release = timeline.GetReleaseTime(needed_end_unit - 1),
                     .is_held = is_held},
                    now);
  TimePoint update_time = is_held ? limiter.next_time() : clock_.GetNextUpdateTime();

  if (target > clock_.playhead() && awaited_end_unit > prefetch_end_unit_) {
    const bool follows_prefetch = prefetch_end_unit_ != 0 && next_unit_ <= prefetch_end_unit_ + kMinPrefetchWindow;
    const UnitIndex window = follows_prefetch ? std::min(2 * prefetch_window_, kMaxPrefetchWindow) : kMinPrefetchWindow;
    const UnitIndex end_unit = std::min(awaited_end_unit + window, timeline.unit_count());
    const Duration duration =
        timeline.GetStartTime(end_unit) - timeline.GetStartTime(std::max(next_unit_, prefetch_end_unit_));
    if (limiter.TryAcquireTransfer(EstimateByteCount(rendition_, duration), now)) {
      prefetch_end_unit_ = end_unit;
      prefetch_window_ = window;
      // Both changes travel in one message.
      session_.SetPlayback(clock_.playhead(), clock_.state());
      session_.Prefetch(std::max(end_unit, crowd_end_unit_));
      has_unreported_clock_ = false;
    } else {
      update_time = std::min(update_time, limiter.next_time());
    }
  }

  if (is_reserved && now < crowd_expiry_time_) update_time = std::min(update_time, PrefetchForCrowd(limiter, now));
  if (!has_unreported_clock_) return update_time;
  if (const Duration delay = clock_reports_.GetDelay(1, now); delay > 0s) return std::min(update_time, now + delay);
  clock_reports_.Consume(1, now);
  session_.SetPlayback(clock_.playhead(), clock_.state());
  has_unreported_clock_ = false;
  return update_time;
}

}  // namespace stripecast
