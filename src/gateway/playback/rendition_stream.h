#pragma once

#include "client/api/stream_api.h"
#include "gateway/playback/playback_context.h"
#include "gateway/playback/segment_feed.h"
#include "protocol/url_claims.pb.h"

namespace stripecast {

// The admitted stream for one rendition of a playback. Each operation opens it if needed, which takes it over from any
// other gateway. Completions may run inside the call, and must not destroy the stream.
class RenditionStream : private StreamObserver {
 public:
  // `claims` must outlive the stream.
  RenditionStream(PlaybackContext context, const proto::PlaybackClaims& claims, RenditionIndex index);

  // Opens the stream with an admission that the caller has obtained.
  void AdoptAdmission(const Admission& admission, Quota::Reservation link_reservation);
  // Makes rendition() available.
  void LoadRendition(Callback<Retryable<>> done);
  void FetchSegment(TrackIndex track, const Segment& segment, Callback<Retryable<BufferList>> done);
  // Unless the player has merely played on, `done` waits until a quorum has the position on disk.
  void StorePosition(Duration presentation_time, bool is_playing, Callback<Retryable<>> done);
  // Releases the reservations and keeps the position.
  void CloseStream();

  [[nodiscard]] const std::shared_ptr<const Rendition>& rendition() const { return rendition_; }
  [[nodiscard]] StreamId stream_id() const { return stream_id_; }
  [[nodiscard]] TimePoint last_use_time() const { return last_use_time_; }
  [[nodiscard]] bool is_active() const { return link_reservation_ != nullptr; }

 private:
  void OpenStream(Callback<Retryable<>> done);
  void RequestAdmission();
  void PostError(const Error& error);
  void ResetState(const ApiError& error);
  std::weak_ptr<const Rendition>& GetCacheEntry();

  void OnOpened() override;
  void OnUnitReceived(const ReceivedUnit& unit) override;
  void OnPositionDurable() override;
  void OnError(const Error& error) override;

  PlaybackContext context_;
  const proto::PlaybackClaims& claims_;
  RenditionIndex index_;
  StreamId stream_id_;
  TimePoint last_use_time_;
  std::shared_ptr<const Rendition> rendition_;

  Quota::Reservation link_reservation_;
  std::unique_ptr<StreamSession> session_;
  std::unique_ptr<SegmentFeed> feed_;  // Set once the session is open.
  std::optional<UnitIndex> stored_unit_;
  std::vector<Callback<Retryable<>>> open_waiters_;
  std::vector<Callback<Retryable<>>> position_waiters_;
  Lifetime lifetime_;
};

}  // namespace stripecast
