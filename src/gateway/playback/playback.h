#pragma once

#include "auth/url_claims.pb.h"
#include "gateway/playback/player_experience.h"
#include "gateway/playback/player_report.h"
#include "gateway/playback/segment_fetcher.h"

namespace stripecast {

// What an open playback holds of its gateway's limits.
struct GatewayReservation {
  Quota::Reservation url;
  Quota::Reservation link;
};

// Returns the renditions that `admission` covers.
RenditionMask GetCoveredRenditions(const Admission& admission);

// One player's use of a title: one stream, with one position, for all of its renditions and tracks.
//
// Each operation opens the playback if needed, which takes the stream over from any other gateway or admits it again.
// That is the only step that needs a head-end. Completions may run inside the call. Not thread-safe.
class Playback final : private SessionPool::Observer {
 public:
  using FilesCallback = Callback<Retryable<PresentationFiles*>>;
  using Reserver = std::function<Retryable<GatewayReservation>(const proto::PlaybackClaims&)>;

  Playback(PlaybackContext context, proto::PlaybackClaims claims, Reserver reserve_gateway);
  Playback(const Playback&) = delete;
  Playback& operator=(const Playback&) = delete;
  // Logs the stream's record if the playback is open, as when the gateway stops.
  ~Playback() override;

  [[nodiscard]] const proto::PlaybackClaims& claims() const { return claims_; }
  // Requires open files.
  [[nodiscard]] const StreamGrant& GetGrant() const { return connection_->pool.admission(); }
  [[nodiscard]] bool has_reservation() const { return reservation_.has_value(); }
  // Returns since when a player without reports has made no request, if that is over a minute.
  [[nodiscard]] std::optional<TimePoint> GetAbandonmentTime() const;
  // True from the start by a link's manifest until the first request for the playback's own URL.
  [[nodiscard]] bool is_unused() const { return is_unused_; }
  void set_is_unused(bool is_unused) { is_unused_ = is_unused; }

  // Opens a new playback with an admission that the caller has obtained.
  void AdoptAdmission(Admission admission, GatewayReservation reservation);
  // Opens the files that the manifests and the subtitles need. The result is valid until the end of `done`.
  //
  // While a group is down or full, the presentation lacks its renditions unless they were loaded before. It then serves
  // only if the claims show that the others have the same audio and subtitles.
  void OpenFiles(AbortFlag is_aborted, FilesCallback done);
  // As OpenFiles, after AdoptAdmission. For an account, it also waits until a quorum has stored that the grant is used,
  // so that every later listing has this start.
  void OpenNewPlayback(AbortFlag is_aborted, FilesCallback done);
  // As OpenFiles, for the files of the track that ResolveTrack(location) then returns.
  void OpenTrack(TrackLocation location, bool is_for_playlist, AbortFlag is_aborted, FilesCallback done);
  // Returns `location`, or the same audio track in a loaded rendition. Requires open files.
  [[nodiscard]] TrackLocation ResolveTrack(TrackLocation location) const;
  void FetchSegment(const SegmentRequest& request, Callback<Retryable<BufferList>> done);
  // Unless the player has merely played on, `done` waits until a quorum has the position on disk. A report that
  // arrives after a later one stands for that one.
  void ReportPosition(const PlayerReport& report, Callback<Retryable<>> done);

  // Call about once a second.
  void CheckTimeouts(TimePoint now);
  // Ends the stream's reservation and keeps its position.
  void CloseStream();
  // Frees all that the gateway holds and fails the waiting operations. After kNeedsTakeover they start again.
  void Disconnect(const ApiError& error);

 private:
  struct OpenWaiter {
    void operator()(Retryable<PresentationFiles*> files) { done(std::move(files)); }

    AbortFlag is_aborted;
    FilesCallback done;
    // Present for a position report, which transfers no media, and so needs none of the gateway's link.
    std::optional<TakeoverOptions> report;
  };

  // Succeeds once all of `renditions` are loaded, or one of `substitutes`.
  void OpenRenditions(RenditionMask renditions, RenditionMask substitutes, OpenWaiter waiter);
  // Sets `reservation_` to what `waiter` needs.
  Retryable<> ReserveGateway(const OpenWaiter& waiter);
  void OpenFilesFor(OpenWaiter waiter);
  // Returns whether no player waits for the takeover any more. That of a `stopped` report always continues.
  [[nodiscard]] bool IsTakeoverAborted() const;
  // With `is_stopping`, a takeover serves only a `stopped` report.
  void RequestTakeover(TakeoverOptions options);
  void OpenSessions(Admission admission, bool is_takeover);
  // Renews the ticket if the nodes have rejected it and the player is waiting. Another gateway may serve it by now.
  void RenewIfNeeded();
  void RequestRenewal();
  // While a renewal is needed and the player is idle: disconnects if the stream has a later ticket or no reservation.
  // Unlike a renewal, this reserves nothing.
  void DisconnectIfFenced();
  // A player without reports counts as paused from some time after a segment until its next.
  void InferPause();
  // Does nothing if the player reports.
  void StoreInferredState(bool is_paused, proto::DownloadState download_state);
  void FailOverdueWaiters(TimePoint now);
  // Takes the stream over again if a request needs a rendition that the ticket does not cover. Soon after a takeover,
  // it fails that request instead.
  void RestoreNeededRenditions();
  void HandleRenewal(const AdmissionResult& admission);
  void StoreLatestReport(Callback<Retryable<>> done);
  void StorePosition(Callback<Retryable<>> done);
  // Waits for OnPositionDurable.
  void AwaitPosition(Callback<Retryable<>> done);
  [[nodiscard]] bool HasState(PlayerState state) const {
    return latest_report_ ? latest_report_->state == state : was_paused_at_takeover_ && state == PlayerState::kPaused;
  }
  [[nodiscard]] bool CoversAllRenditions(const Admission& admission) const {
    return (claims_.renditions() & ~GetCoveredRenditions(admission)) == 0;
  }
  [[nodiscard]] Duration GetIdleTimeout() const;
  [[nodiscard]] TitleVersion GetTitleVersion() const { return {claims_.title_id(), claims_.title_version()}; }

  void OnSessionOpened() override;
  void OnUnitReceived(SessionPool::Session& session, const ReceivedUnit& unit) override;
  void OnPositionDurable() override;
  void OnUnitLost(SessionPool::Session& session, const Error& error) override {
    if (connection_->fetcher) connection_->fetcher->RecordLoss(session, error);
  }
  void OnCrowded(SessionPool::Session& session) override {
    if (connection_->fetcher) connection_->fetcher->RecordCrowd(session);
  }
  void OnRenewalNeeded() override;
  void OnError(const Error& error) override;

  // The state from the grant of a ticket until Disconnect.
  struct Connection {
    Connection(Playback& playback, Admission admission, bool is_takeover);

    SessionPool pool;
    std::shared_ptr<PresentationFiles> files;  // Set with `fetcher` when the renditions are loaded.
    std::unique_ptr<SegmentFetcher> fetcher;
    RenditionMask loaded_renditions = 0;
    TimePoint restore_time;   // The earliest time of a takeover for a rendition that the last one did not get.
    TimePoint coverage_time;  // The earliest time of a renewal for such a rendition.
    ProgressDetector progress;
    UnitIndex reported_unit = 0;
    std::vector<Callback<Retryable<>>> position_waiters;
    TimePoint position_deadline;
    TimePoint fence_check_time;  // The earliest time of the next lookup.
    bool needs_renewal = false;
    bool is_renewing = false;
  };

  PlaybackContext context_;
  EventLoop& loop_;
  proto::PlaybackClaims claims_;
  Reserver reserve_gateway_;
  std::optional<GatewayReservation> reservation_;  // It may lack `link` while the playback has served only reports.
  std::unique_ptr<Connection> connection_;
  // Keeps the renditions cached that the next ticket may not cover either.
  std::shared_ptr<PresentationFiles> previous_files_;
  std::vector<OpenWaiter> open_waiters_;
  TimePoint open_wait_start_time_;
  std::optional<PlayerReport> latest_report_;
  // The latest report's sequence, if `open_waiters_` has only numbered reports.
  std::optional<uint64_t> waiting_report_sequence_;
  std::optional<TimePoint> segment_time_;  // When a request for a segment last waited.
  bool was_paused_at_takeover_ = false;
  bool is_unused_ = false;
  // The ticket does not count toward max_streams, so other requests wait in `waiters_after_stop_` for the next one.
  bool is_stopping_ = false;
  std::vector<OpenWaiter> waiters_after_stop_;
  TimePoint stop_wait_start_time_;
  std::optional<PlayerExperience> experience_;  // From the first admission on.
  TimePoint use_time_;
  Lifetime lifetime_;  // Ends at Disconnect.
};

}  // namespace stripecast
