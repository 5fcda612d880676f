#include "gateway/playback/playback.h"

#include <algorithm>

namespace stripecast {
namespace {

constexpr Duration kUnusedTimeout = 15s;
constexpr Duration kSilentPlayerTimeout = 60s;
constexpr Duration kPausedPlayerTimeout = 30min;

bool HaveSameAudio(const RenditionMedia& first, const RenditionMedia& second) {
  if (first.track_count() != second.track_count()) return false;
  for (TrackIndex track = kVideoTrack + 1; track < first.track_count(); ++track) {
    if (first.GetTrack(track).SerializeAsString() != second.GetTrack(track).SerializeAsString() ||
        !std::ranges::equal(first.GetMovieTrack(track).sample_entry.bytes,
                            second.GetMovieTrack(track).sample_entry.bytes)) {
      return false;
    }
  }
  return true;
}

}  // namespace

RenditionIndex GetBaseRendition(const proto::PlaybackClaims& claims) {
  return std::ranges::min_element(claims.bits_per_second()) - claims.bits_per_second().begin();
}

Playback::Playback(PlaybackContext context, proto::PlaybackClaims claims)
    : loop_(context.runtime.loop), claims_(std::move(claims)) {
  for (int index = 0; index < claims_.bits_per_second_size(); ++index) streams_.emplace_back(context, claims_, index);
}

void Playback::AdoptAdmission(const Admission& admission, Quota::Reservation link_reservation,
                              Quota::Reservation url_reservation) {
  url_reservation_ = std::move(url_reservation);
  streams_[claims_.rendition()].AdoptAdmission(admission, std::move(link_reservation));
}

void Playback::LoadPresentation(Callback<Retryable<Presentation>> done) {
  Presentation presentation;
  for (RenditionStream& stream : streams_) {
    if (!stream.rendition()) {
      return stream.LoadRendition([this, done = std::move(done)](const Retryable<>& loaded) mutable {
        if (!loaded) return done(std::unexpected(loaded.error()));
        LoadPresentation(std::move(done));
      });
    }
    presentation.renditions.push_back(stream.rendition());
  }
  done(std::move(presentation));
}

void Playback::LoadRendition(RenditionIndex index, Callback<Retryable<const Rendition*>> done) {
  if (index >= streams_.size())
    return done(MakeRetryable(MakeError(ErrorCode::kNotFound, "the title has no rendition {}", index)));
  streams_[index].LoadRendition([this, index, done = std::move(done)](const Retryable<>& loaded) mutable {
    if (!loaded) return done(std::unexpected(loaded.error()));
    done(streams_[index].rendition().get());
  });
}

// If the rendition that supplies the video has the same audio, one stream serves both.
void Playback::FetchSegment(RenditionIndex index, TrackIndex track, const Segment& segment,
                            Callback<Retryable<BufferList>> done) {
  if (!player_state_) player_state_ = PlayerState::kPlaying;
  if (track == kVideoTrack) {
    video_rendition_ = index;
  } else if (const RenditionStream& video = streams_[video_rendition_];
             index != video_rendition_ && video.is_active() && video.rendition()) {
    const auto [entry, is_new] = has_same_audio_.try_emplace({index, video_rendition_});
    if (is_new) entry->second = HaveSameAudio(*streams_[index].rendition()->media, *video.rendition()->media);
    if (entry->second) index = video_rendition_;
  }
  if (track != kVideoTrack || streams_[index].rendition()->tracks.size() == 1) audio_rendition_ = index;
  streams_[index].FetchSegment(track, segment, std::move(done));
}

void Playback::ReportPosition(Duration presentation_time, PlayerState state, Callback<Retryable<StreamId>> done) {
  player_state_ = state;
  RenditionStream& stream = streams_[video_rendition_];
  auto handle_result = [this, &stream, done = std::move(done)](const Retryable<>& stored) mutable {
    if (!stored) return done(std::unexpected(stored.error()));
    done(stream.stream_id());
    loop_.Post(lifetime_.Bind([this] {
      if (player_state_ != PlayerState::kStopped) return;
      url_reservation_.reset();
      std::ranges::for_each(streams_, &RenditionStream::CloseStream);
    }));
  };
  stream.StorePosition(presentation_time, state == PlayerState::kPlaying, std::move(handle_result));
}

Duration Playback::GetIdleTimeout(RenditionIndex index) const {
  if (!player_state_ || (index != video_rendition_ && index != audio_rendition_)) return kUnusedTimeout;
  return player_state_ == PlayerState::kPaused ? kPausedPlayerTimeout : kSilentPlayerTimeout;
}

bool Playback::CloseIdleStreams(TimePoint now) {
  for (RenditionIndex index = 0; index < streams_.size(); ++index) {
    RenditionStream& stream = streams_[index];
    if (stream.is_active() && now >= stream.last_use_time() + GetIdleTimeout(index)) stream.CloseStream();
  }
  return std::ranges::none_of(streams_, &RenditionStream::is_active);
}

}  // namespace stripecast
