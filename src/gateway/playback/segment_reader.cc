#include "gateway/playback/segment_reader.h"

namespace stripecast {
namespace {

// A request that starts further than this from the previous one is a seek. Players may fetch segments in parallel.
constexpr Duration kMaxRequestGap = 4s;
// The mean bitrate of served segments can exceed that of the stored units, which is reserved.
constexpr double kBitrateTolerance = 1.1;
// The media that a player gets at once after a start or a seek: a viewer's buffer, and two more segments.
constexpr Duration kBurstDuration = kViewerBuffer + 4s;
// After a seek, some players start at the very end of the second segment that they fetch, and need the third at once.
constexpr UnitIndex kSeekLeadUnitCount = 2;
// A seek's response waits no longer for those units.
constexpr Duration kMaxSeekLeadDelay = 3s;
// A player that aborts a seek is probably dragging its seek bar, and will abort the next one within this time.
constexpr Duration kSeekDebounceDelay = 150ms;
// Audio that leads by more would leave too much video waiting in the cache.
constexpr UnitIndex kMaxAudioLead = 16;
// From a cache miss to its deadline: the least and the usual time that a pushed unit has.
constexpr Duration kAwaitedUnitSlack = 3s;
constexpr Duration kPrefetchSlack = 4s;
// Nodes use only spare capacity for a unit that is due after a viewer's buffer, and a fetch times out before this one
// is.
constexpr Duration kDownloadSlack = 60s;
constexpr Duration kOriginRetryDelay = 100ms;

}  // namespace

struct SegmentReader::Progress {
  BufferList units;
  UnitIndex missing_count = 0;
  UnitIndex missing_lead_count = 0;
  std::optional<Error> error;
};

SegmentReader::SegmentReader(const PlaybackContext& context, StreamAccess& access, RequestWaiter& waiter,
                             uint64_t stream_id, proto::Ticket::Delivery delivery)
    : context_(context),
      loop_(context.runtime.loop),
      access_(access),
      waiter_(waiter),
      excess_limiter_(context.capacity, stream_id, waiter.CreateNotifier(), loop_.Now()),
      is_for_cdn_(delivery == proto::Ticket::CDN),
      is_download_(delivery == proto::Ticket::DOWNLOAD),
      reserved_share_(GetGatewayShare(delivery)),
      reserved_seconds_(kBitrateTolerance * reserved_share_, ToSeconds(kBurstDuration), loop_.Now()) {}

void SegmentReader::UseFullRate() {
  reserved_share_ = 1;
  reserved_seconds_ = TokenBucket(kBitrateTolerance, ToSeconds(kBurstDuration), loop_.Now());
}

bool SegmentReader::ShareVideoUnits(const PlaybackMedia& media, FilePlan& plan) const {
  if (plan.is_video || !video_units_) return false;
  const auto* video = std::get_if<RenditionName>(&video_units_->source);
  if (video == nullptr || std::ranges::count(plan.equivalent_renditions, video->rendition) == 0) return false;
  const UnitIndex video_unit = video_units_->first;
  if (plan.first_unit >= video_unit + kMaxAudioLead) return false;
  if (plan.first_unit < video_unit &&
      !context_.units.HasUnit(*media.layouts.at(*video), plan.first_unit, is_for_cdn_, access_.ticket().group()))
    return false;
  plan.units->source = *video;
  return true;
}

SegmentReader::Read SegmentReader::PlanRead(PlaybackMedia& media, FilePlan& plan,
                                            double reserved_bits_per_second) const {
  const bool shares_units = ShareVideoUnits(media, plan);
  Read read{.layout = media.layouts.at(plan.units->source),
            .first_unit = plan.units->first,
            .end_unit = plan.units->last + 1};
  const Timeline& timeline = read.layout->manifest.timeline;
  const Duration start_time = timeline.GetStartTime(plan.first_unit);
  const Duration end_time = timeline.GetStartTime(read.end_unit);
  const std::optional<Cursor>& cursor = plan.is_video ? video_cursor_ : audio_cursor_;
  // Between two misses of a CDN, its player may have had any number of hits.
  read.is_seek =
      !is_for_cdn_ && !is_download_ &&
      (!cursor || start_time < cursor->start_time - kMaxRequestGap || start_time > cursor->end_time + kMaxRequestGap);
  read.may_be_seek = plan.is_video && cursor && (start_time <= cursor->start_time || *is_video_aborted_);
  read.duration = end_time - start_time;
  read.rate_share = std::min(read.layout->GetMeanBitrate() / reserved_bits_per_second, 1.0);
  read.bits_per_second = read.layout->GetMeanBitrate();
  if (shares_units) {
    const TrackIndex track = std::get<PackagedTrackName>(plan.track).track;
    read.bits_per_second = static_cast<double>(plan.rendition->tracks[track].mean_bits_per_second);
    if (plan.first_unit >= video_units_->last + 1) read.use = UnitUse::kPending;
  }

  // A loader asks a gateway only for a unit that is late, and takes the next ones from the nodes again. If the nodes
  // are merely busy, further fetches would delay the units of all other seeks.
  if (!is_download_ && reserved_share_ < 1) {
    read.awaited_end_unit = read.prefetch_end_unit = read.end_unit;
    return read;
  }
  // A player that has come from another gateway has a buffer, so only a later seek waits for the following units.
  const bool needs_lead = read.is_seek && plan.is_video && cursor;
  read.awaited_end_unit = std::min(read.end_unit + (needs_lead ? kSeekLeadUnitCount : 0), timeline.unit_count());
  const UnitIndex next_segment_unit =
      timeline.FindUnit(end_time + (std::min(read.duration, kMaxSegmentDuration) * 3 / 4));
  read.prefetch_end_unit = std::max(read.awaited_end_unit, next_segment_unit + 1);
  return read;
}

Task<> SegmentReader::AwaitTurn(const RequestScope& scope, const Read& read, bool is_video,
                                double reserved_bits_per_second) {
  if (is_for_cdn_) co_return co_await AwaitOriginTurn(scope, read, reserved_bits_per_second);
  if (is_download_) {
    co_return co_await AwaitSpareTurn(scope, read.CountBytes(read.duration),
                                      "the gateway has no spare capacity for the download");
  }
  const bool is_later_seek = read.is_seek && is_video && video_cursor_;
  TimePoint wake_time = loop_.Now();
  if (is_later_seek) {
    if (is_seek_aborted_ && *is_seek_aborted_) wake_time += kSeekDebounceDelay;
    is_seek_aborted_ = scope.is_aborted;
  }
  const uint64_t seek_byte_count = read.CountBytes(std::max(read.duration, kViewerBuffer));
  const auto try_seek = [&](ExcessLimiter::Request& request) {
    if (!request.TryAcquire(loop_.Now()) && !excess_limiter_.TryAcquireReservedSeek(loop_.Now())) return false;
    // What was fetched for the earlier position no longer counts.
    reserved_seconds_ = TokenBucket(kBitrateTolerance * reserved_share_, ToSeconds(kBurstDuration), loop_.Now());
    reserved_seconds_.Consume(ToSeconds(read.duration), loop_.Now());
    paid_time_ = loop_.Now();
    return true;
  };
  if (!is_later_seek && read.may_be_seek && reserved_seconds_.GetBalance(loop_.Now()) < ToSeconds(kBurstDuration / 2)) {
    if (ExcessLimiter::Request request(excess_limiter_, seek_byte_count); try_seek(request)) co_return {};
  }
  ExcessLimiter::Request excess(excess_limiter_, is_later_seek ? seek_byte_count : read.CountBytes(read.duration));
  for (const TimePoint start_time = wake_time;;) {
    const TimePoint now = loop_.Now();
    if (*scope.is_aborted) co_return MakeAbortError();
    if (now >= start_time && is_later_seek) {
      if (try_seek(excess)) co_return {};
      wake_time = std::min(excess.retry_time(), excess_limiter_.GetNextSeekTime(now));
    } else if (now >= start_time) {
      const bool is_reserved = reserved_seconds_.GetBalance(now) > 0;
      // A queued request may already have been charged to the spare capacity.
      if ((!is_reserved || excess.is_queued()) && excess.TryAcquire(now)) co_return {};
      if (is_reserved) {
        reserved_seconds_.Consume(ToSeconds(read.duration) * read.bits_per_second / reserved_bits_per_second, now);
        co_return {};
      }
      wake_time = std::min(excess.retry_time(), now + reserved_seconds_.GetDelay(0, now) + 1ms);
    }
    const Result<> woken =
        co_await waiter_.Wait(scope, "the playback exceeds its reservation, and the gateway is full", wake_time);
    if (!woken) co_return woken;
  }
}

Task<> SegmentReader::AwaitSpareTurn(const RequestScope& scope, uint64_t byte_count, std::string_view cause) {
  ExcessLimiter::Request request(excess_limiter_, byte_count);
  while (!request.TryAcquire(loop_.Now())) {
    const Result<> woken = co_await waiter_.Wait(scope, cause, request.retry_time());
    if (!woken) co_return woken;
  }
  co_return {};
}

Task<> SegmentReader::AwaitOriginTurn(const RequestScope& scope, const Read& read, double reserved_bits_per_second) {
  const double bit_count = ToSeconds(read.duration) * read.bits_per_second;
  const auto byte_count = static_cast<uint64_t>(bit_count / 8);
  std::optional<TimePoint> start_time;
  // While other transfers wait for spare capacity, a miss gets it only through a turn of its own.
  std::optional<ExcessLimiter::Request> excess;
  while (true) {
    const TimePoint now = loop_.Now();
    if (excess && excess->TryAcquire(now)) {
      context_.capacity.RecordOriginTransfer(byte_count);
      co_return {};
    }
    if (!start_time) {
      const bool is_reserved = reserved_seconds_.GetBalance(now) > 0;
      start_time = context_.capacity.ScheduleOriginTransfer(byte_count, is_reserved, now);
      if (start_time && is_reserved) reserved_seconds_.Consume(bit_count / reserved_bits_per_second, now);
      if (start_time) excess.reset();
    }
    if (!start_time && !excess) {
      excess.emplace(excess_limiter_, byte_count);
      continue;
    }
    if (start_time && *start_time <= now) co_return {};
    const TimePoint wake_time = start_time ? *start_time : std::min(excess->retry_time(), now + kOriginRetryDelay);
    const Result<> woken =
        co_await waiter_.Wait(scope, "the CDN's cache misses exceed the gateway's free capacity", wake_time);
    if (!woken) co_return woken;
  }
}

Task<BufferList> SegmentReader::ReadUnits(RequestScope scope, PlaybackMedia& media, FilePlan& plan,
                                          double bits_per_second) {
  // `media` has the layout of one replica, and the fetches from an earlier group have cost this one nothing.
  const GroupIndex group = access_.ticket().group();
  if (std::exchange(group_, group) != group) paid_time_ = loop_.Now();
  const auto make_move_error = [] {
    return MakeError(ErrorCode::kStaleTicket, "the stream has moved to another group");
  };
  Read read;
  if (plan.rendition == nullptr) {  // One unit, of subtitles or a preview.
    const UnitIndex end_unit = plan.units->first + 1;
    read = {.layout = media.layouts.at(plan.units->source),
            .first_unit = plan.units->first,
            .end_unit = end_unit,
            .awaited_end_unit = end_unit,
            .prefetch_end_unit = end_unit,
            .is_seek = true};
    const uint32_t length = read.layout->manifest.unit_lengths[read.first_unit];
    if (plan.is_preview) {
      const Result<> admitted =
          co_await AwaitSpareTurn(scope, length, "the gateway has no spare capacity for previews");
      if (!admitted) co_return ForwardError(admitted);
      if (access_.ticket().group() != group) co_return make_move_error();
    }
  } else {
    read = PlanRead(media, plan, bits_per_second);
    const Task<> turn = AwaitTurn(scope, read, plan.is_video, bits_per_second);
    const Timeline& timeline = read.layout->manifest.timeline;
    // At -O1, g++ 12 crashes if a coroutine assigns to the conditional expression itself.
    std::optional<Cursor>& cursor = plan.is_video ? video_cursor_ : audio_cursor_;
    cursor = {timeline.GetStartTime(plan.first_unit), timeline.GetStartTime(read.end_unit)};
    // The segment that was fetched ahead in the previous rendition must not delay this one.
    if (plan.is_video && video_units_ && video_units_->source != plan.units->source) paid_time_ -= read.duration;
    if (plan.is_video) std::tie(video_units_, is_video_aborted_) = std::tie(plan.units, scope.is_aborted);
    const Result<> admitted = co_await turn;
    if (!admitted) co_return ForwardError(admitted);
    if (access_.ticket().group() != group) co_return make_move_error();
  }

  const auto progress =
      std::make_shared<Progress>(BufferList(read.end_unit - read.first_unit), read.end_unit - read.first_unit,
                                 read.awaited_end_unit - read.end_unit);
  for (UnitIndex unit = read.first_unit; unit < read.prefetch_end_unit; ++unit)
    reads_.AddTask(ReadUnit(read, unit, progress));
  const TimePoint lead_end_time = loop_.Now() + kMaxSeekLeadDelay;
  while (!progress->error &&
         (progress->missing_count > 0 || (progress->missing_lead_count > 0 && loop_.Now() < lead_end_time))) {
    // The fence may have come from another node than the unit's sender.
    const std::optional<Error>& refusal = access_.lease()->refusal();
    if (refusal && refusal->code == ErrorCode::kPermissionDenied) co_return std::unexpected(*refusal);
    if (access_.ticket().group() != group) co_return make_move_error();
    const Result<> woken = co_await waiter_.Wait(scope, "a unit of the segment has not arrived from the nodes");
    if (!woken) co_return ForwardError(woken);
  }
  if (progress->error) co_return std::unexpected(*progress->error);
  co_return std::move(progress->units);
}

// `read` is used only until the first suspension.
Task<> SegmentReader::ReadUnit(const Read& read, UnitIndex unit, std::shared_ptr<Progress> progress) {
  const TimePoint now = loop_.Now();
  const bool is_needed = unit < read.end_unit;
  const bool is_lead = !is_needed && unit < read.awaited_end_unit;
  const size_t index = unit - read.first_unit;
  const Timeline& timeline = read.layout->manifest.timeline;
  const bool is_start = !is_download_ && read.is_seek &&
                        timeline.GetStartTime(unit) < timeline.GetStartTime(read.first_unit) + kViewerBuffer;
  const TimePoint deadline = is_download_
                                 ? now + kDownloadSlack
                                 : std::max(paid_time_, now) + (is_needed ? kAwaitedUnitSlack : kPrefetchSlack);
  const Duration cost = is_start ? 0s : FromSeconds(read.rate_share * ToSeconds(timeline.GetDuration(unit)));
  Duration charge{};
  const StreamLease& lease = *access_.lease();
  UnitLoader::Request request{
      .group = lease.group(),
      .layout = read.layout,
      .unit = unit,
      .use = is_needed ? read.use : UnitUse::kPending,
      .is_for_cdn = is_for_cdn_,
      .claim = {lease.ticket(), access_.ticket().group(), is_start ? std::nullopt : std::optional(deadline)},
      .on_fetch = [this, &charge, cost] { paid_time_ = std::max(paid_time_, loop_.Now()) + (charge = cost); }};
  Result<Buffer> data = co_await context_.units.ReadUnit(std::move(request));
  // The nodes have sent it on their spare capacity.
  if (loop_.Now() < deadline - kViewerBuffer) paid_time_ -= charge;
  if (is_lead) --progress->missing_lead_count;
  if (is_needed) {
    --progress->missing_count;
    data ? void(progress->units[index] = std::move(*data)) : void(progress->error = data.error());
  }
  if (is_needed || is_lead) waiter_.NotifyAll();
  co_return {};
}

}  // namespace stripecast
