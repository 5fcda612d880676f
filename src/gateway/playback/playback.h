#pragma once

#include <deque>

#include "gateway/playback/rendition_stream.h"

namespace stripecast {

enum class PlayerState : uint8_t { kPlaying, kPaused, kStopped };

// Returns the rendition with the lowest bitrate. It supplies the audio, and a new playback is admitted for it.
RenditionIndex GetBaseRendition(const proto::PlaybackClaims& claims);

// One player's use of a title. It has a stream for each rendition that the player has recently fetched.
// Completions may run inside the call.
class Playback {
 public:
  Playback(PlaybackContext context, proto::PlaybackClaims claims);

  [[nodiscard]] const proto::PlaybackClaims& claims() const { return claims_; }

  // Opens the first stream of a new playback.
  void AdoptAdmission(const Admission& admission, Quota::Reservation link_reservation,
                      Quota::Reservation url_reservation);
  void LoadPresentation(Callback<Retryable<Presentation>> done);
  // Fails with kNotFound if the title has no such rendition.
  void LoadRendition(RenditionIndex index, Callback<Retryable<const Rendition*>> done);
  // Requires a successful LoadRendition.
  void FetchSegment(RenditionIndex index, TrackIndex track, const Segment& segment,
                    Callback<Retryable<BufferList>> done);
  // Completes with the stream that holds the position.
  void ReportPosition(Duration presentation_time, PlayerState state, Callback<Retryable<StreamId>> done);

  // Returns true if no stream remains open.
  bool CloseIdleStreams(TimePoint now);

 private:
  [[nodiscard]] Duration GetIdleTimeout(RenditionIndex index) const;

  EventLoop& loop_;
  proto::PlaybackClaims claims_;
  std::deque<RenditionStream> streams_;
  // The streams that served the latest segments.
  RenditionIndex video_rendition_ = claims_.rendition();
  RenditionIndex audio_rendition_ = claims_.rendition();
  std::map<std::pair<RenditionIndex, RenditionIndex>, bool> has_same_audio_;
  std::optional<PlayerState> player_state_;  // Unknown until the first segment request or report.
  Quota::Reservation url_reservation_;
  Lifetime lifetime_;
};

}  // namespace stripecast
