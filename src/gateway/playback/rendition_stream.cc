#include "gateway/playback/rendition_stream.h"

#include <spdlog/spdlog.h>

namespace stripecast {
namespace {

constexpr size_t kMaxWaiterCount = 64;

void CompleteWaiters(std::vector<Callback<Retryable<>>>& waiters, const Retryable<>& result) {
  for (auto& waiter : std::exchange(waiters, {})) waiter(result);
}

void AddWaiter(std::vector<Callback<Retryable<>>>& waiters, Callback<Retryable<>> waiter) {
  if (waiters.size() < kMaxWaiterCount) return waiters.push_back(std::move(waiter));
  waiter(MakeRetryable(MakeError(ErrorCode::kUnavailable, "{} requests are waiting for the nodes", waiters.size())));
}

}  // namespace

RenditionStream::RenditionStream(PlaybackContext context, const proto::PlaybackClaims& claims, RenditionIndex index)
    : context_(context),
      claims_(claims),
      index_(index),
      stream_id_{index == claims.rendition() ? claims.stream_id() : 0},
      last_use_time_(context.runtime.loop.Now()),
      rendition_(GetCacheEntry().lock()) {}

std::weak_ptr<const Rendition>& RenditionStream::GetCacheEntry() {
  return context_.renditions[{claims_.title_id(), claims_.title_version(), index_}];
}

void RenditionStream::LoadRendition(Callback<Retryable<>> done) {
  if (rendition_) return done({});
  OpenStream(std::move(done));
}

void RenditionStream::FetchSegment(TrackIndex track, const Segment& segment, Callback<Retryable<BufferList>> done) {
  OpenStream([this, track, segment, done = std::move(done)](const Retryable<>& opened) mutable {
    if (!opened) return done(std::unexpected(opened.error()));
    feed_->FetchSegment(track, segment, std::move(done));
  });
}

void RenditionStream::StorePosition(Duration presentation_time, bool is_playing, Callback<Retryable<>> done) {
  OpenStream([this, presentation_time, is_playing, done = std::move(done)](const Retryable<>& opened) mutable {
    if (!opened) return done(opened);
    // The margin keeps a resumed position, which is the start of a unit, from being rounded into the unit before.
    const Duration media_time = rendition_->ConvertToMediaTime(presentation_time) + 1ms;
    const UnitIndex unit = rendition_->timeline.FindUnit(media_time);
    const bool has_played_on = is_playing && stored_unit_ && (unit == *stored_unit_ || unit == *stored_unit_ + 1);
    feed_->RecordPlayerTime(media_time);
    if (std::exchange(stored_unit_, unit) != unit || !has_played_on) session_->SetPosition(unit, !has_played_on);
    if (has_played_on && position_waiters_.empty()) return done({});
    AddWaiter(position_waiters_, std::move(done));
  });
}

void RenditionStream::OpenStream(Callback<Retryable<>> done) {
  last_use_time_ = context_.runtime.loop.Now();
  if (feed_) return done({});
  AddWaiter(open_waiters_, std::move(done));
  if (is_active()) return;
  auto reservation =
      context_.link_budget.ReserveBitrate(claims_.bits_per_second(static_cast<int>(index_)), /*is_new_playback=*/false);
  if (!reservation) return ResetState(reservation.error());
  link_reservation_ = std::move(*reservation);
  RequestAdmission();
}

// The URL names only the first stream of a playback. Every gateway finds the others by the same idempotency key, and
// then resumes them, because only a resume evicts the previous gateway.
void RenditionStream::RequestAdmission() {
  auto handle_admission = lifetime_.Bind([this](const AdmissionResult& admission) {
    if (!admission) return ResetState(admission.error());
    if (std::exchange(stream_id_, admission->stream_id) == StreamId{}) return RequestAdmission();
    AdoptAdmission(*admission, link_reservation_);
  });
  StreamApi api(context_.headend);
  if (stream_id_ != StreamId{}) return api.ResumeStream(stream_id_, std::move(handle_admission));
  api.AdmitStream({.title = claims_.link().title(),
                   .rendition = index_,
                   .title_version = claims_.title_version(),
                   .account = claims_.link().account(),
                   .idempotency_key = "playback-" + FormatId(StreamId{claims_.stream_id()})},
                  std::move(handle_admission));
}

void RenditionStream::AdoptAdmission(const Admission& admission, Quota::Reservation link_reservation) {
  link_reservation_ = std::move(link_reservation);
  session_ = StreamSession::Open(context_.runtime, admission, StreamApi(context_.headend).CreateGrantRenewer(),
                                 {.needs_media_description = rendition_ == nullptr}, *this);
}

void RenditionStream::OnOpened() {
  if (!rendition_) rendition_ = GetCacheEntry().lock();
  if (!rendition_) {
    const auto rendition = Rendition::Create(session_->GetTimeline(), session_->GetMediaDescription());
    if (!rendition) return PostError(rendition.error());
    GetCacheEntry() = rendition_ = *rendition;
  }
  feed_ = std::make_unique<SegmentFeed>(context_.runtime.loop, *session_, *rendition_);
  CompleteWaiters(open_waiters_, {});
}

void RenditionStream::OnUnitReceived(const ReceivedUnit& unit) {
  if (const Result<> added = feed_->AddUnit(unit); !added) PostError(added.error());
}

void RenditionStream::OnPositionDurable() { CompleteWaiters(position_waiters_, {}); }

void RenditionStream::OnError(const Error& error) {
  spdlog::info("stream {} has ended: {}", FormatId(stream_id_), error.message);
  ResetState({error});
}

// The session must not be destroyed inside its other events.
void RenditionStream::PostError(const Error& error) {
  session_->Close();
  context_.runtime.loop.Post(lifetime_.Bind([this, error] { OnError(error); }));
}

void RenditionStream::CloseStream() {
  if (session_) session_->Close();
  ResetState({{ErrorCode::kUnavailable, "the stream was closed before its nodes answered"}});
}

void RenditionStream::ResetState(const ApiError& error) {
  lifetime_.Reset();
  feed_.reset();
  session_.reset();
  link_reservation_.reset();
  stored_unit_.reset();
  CompleteWaiters(position_waiters_, std::unexpected(error));
  CompleteWaiters(open_waiters_, std::unexpected(error));
}

}  // namespace stripecast
