#pragma once

#include "gateway/playback/excess_limiter.h"
#include "gateway/playback/stream_access.h"

namespace stripecast {

// Reads the units of one playback's segments through the cache, and fetches the next segment ahead.
//
// Two budgets keep the playback within its reservation, both in seconds of its reserved bitrate. One admits requests
// at the speed of playback; any more take turns at the gateway's spare capacity. The other spaces the deadlines of its
// cache misses, so that the nodes treat those that run ahead as prefetches. Not thread-safe.
class SegmentReader {
 public:
  // The referents must outlive the reader.
  SegmentReader(const PlaybackContext& context, StreamAccess& access, RequestWaiter& waiter, uint64_t stream_id,
                proto::Ticket::Delivery delivery);

  // The gateway has raised its reservation to the playback's whole bitrate.
  void UseFullRate();

  // Returns the units of `plan`, whose source it may change. `bits_per_second` is the playback's reservation at the
  // nodes. Requires a lease.
  Task<BufferList> ReadUnits(RequestScope scope, PlaybackMedia& media, FilePlan& plan, double bits_per_second);

 private:
  // The media times of a player's latest request for one kind of track.
  struct Cursor {
    Duration start_time{};
    Duration end_time{};
  };

  // What one request reads.
  struct Read {
    [[nodiscard]] uint64_t CountBytes(Duration media_duration) const {
      return static_cast<uint64_t>(bits_per_second / 8 * ToSeconds(media_duration));
    }

    std::shared_ptr<const SourceLayout> layout;
    UnitIndex first_unit = 0;
    UnitIndex end_unit = 0;
    UnitIndex awaited_end_unit = 0;  // The response waits for the units before it, for a while.
    UnitIndex prefetch_end_unit = 0;
    UnitUse use = UnitUse::kFinal;
    bool is_seek = false;
    bool may_be_seek = false;  // The player may have discarded its buffer, although it continues nearby.
    Duration duration{};
    double rate_share = 0;       // The source's mean bitrate over the reserved one.
    double bits_per_second = 0;  // What the request costs the gateway for `duration`.
  };

  struct Progress;

  [[nodiscard]] Read PlanRead(PlaybackMedia& media, FilePlan& plan, double reserved_bits_per_second) const;
  // An interleaved unit has all tracks, so audio comes from the units that the player's video needs, if they have it.
  // Returns whether that is the case.
  bool ShareVideoUnits(const PlaybackMedia& media, FilePlan& plan) const;
  Task<> AwaitTurn(const RequestScope& scope, const Read& read, bool is_video, double reserved_bits_per_second);
  // AwaitTurn for a CDN's cache miss, which also needs its turn in the gateway's OriginReservation.
  Task<> AwaitOriginTurn(const RequestScope& scope, const Read& read, double reserved_bits_per_second);
  // AwaitTurn for a download or a preview, which has no reservation. For `cause`, see RequestWaiter::Wait.
  Task<> AwaitSpareTurn(const RequestScope& scope, uint64_t byte_count, std::string_view cause);
  Task<> ReadUnit(const Read& read, UnitIndex unit, std::shared_ptr<Progress> progress);

  const PlaybackContext& context_;
  EventLoop& loop_;
  StreamAccess& access_;
  RequestWaiter& waiter_;
  ExcessLimiter excess_limiter_;
  bool is_for_cdn_;
  bool is_download_;
  double reserved_share_;
  TokenBucket reserved_seconds_;
  std::optional<GroupIndex> group_;  // Of the last read.
  TimePoint paid_time_;              // When the reservation will have paid for the cache misses so far.
  std::optional<Cursor> video_cursor_;
  std::optional<Cursor> audio_cursor_;
  std::optional<SourceUnits> video_units_;  // Of the latest request.
  AbortFlag is_seek_aborted_;
  AbortFlag is_video_aborted_;
  TaskGroup reads_;
};

}  // namespace stripecast
