#pragma once

#include "gateway/playback/player_experience.h"
#include "gateway/playback/playout_clock.h"
#include "gateway/playback/position_writer.h"
#include "gateway/playback/prefetch_detector.h"
#include "gateway/playback/segment_reader.h"

namespace stripecast {

// What an open playback holds of its gateway's limits.
struct GatewayReservation {
  Quota::Reservation url;
  Quota::Reservation capacity;
};

// What one gateway keeps about one player's use of a title: one stream, with one position, for all of its tracks.
//
// No gateway owns a playback. The one that got its latest request reserves its own capacity for it, and keeps the
// stream's reservation on the nodes. Only the player's `stopped` report ends a stream; any other simply stops being
// held. Completions may run inside the call. Not thread-safe.
class Playback {
 public:
  struct File {
    const char* content_type = "";
    BufferList body;
    std::optional<uint64_t> entity_tag;  // Of a media segment; the same at every gateway.
    bool is_immutable = false;           // See FilePlan.
    uint64_t charged_byte_count = 0;     // In GatewayCapacity::GetLinkQueue.
  };

  // `context` and `url_quota` must outlive the playback.
  Playback(const PlaybackContext& context, proto::PlaybackClaims claims, Quota& url_quota,
           uint32_t max_playbacks_per_url);
  Playback(const Playback&) = delete;
  Playback& operator=(const Playback&) = delete;
  // Logs the stream's record.
  ~Playback();

  [[nodiscard]] const proto::PlaybackClaims& claims() const { return claims_; }
  [[nodiscard]] WallTime GetHardExpiry() const { return access_.GetHardExpiry(); }
  [[nodiscard]] bool has_reservation() const { return reservation_.url != nullptr; }
  // True from the start by a link's manifest until the first request for the playback's own URL.
  [[nodiscard]] bool is_unused() const { return is_unused_; }
  void set_is_unused(bool is_unused) { is_unused_ = is_unused; }
  // Valid inside the successful completion of OpenMedia.
  [[nodiscard]] StreamGrant GetGrant() const { return access_.GetGrant(); }

  // Opens a new playback with a grant that the caller has obtained. For an account, it waits until a quorum has stored
  // that the grant is used, so that every later listing has this start.
  void Start(const StreamGrant& grant, GatewayReservation reservation, AbortFlag is_aborted,
             Completion<PlaybackMedia*> done);
  // Admits the stream again if needed. The result is valid until the end of `done`.
  void OpenMedia(AbortFlag is_aborted, Completion<PlaybackMedia*> done);
  // The same for the edge of a CDN, which will serve the player for `lifetime` without telling the gateway.
  void AuthorizeEdge(Duration lifetime, AbortFlag is_aborted, Completion<PlaybackMedia*> done);
  // OpenMedia without reserving anything. It does not permit passing media on.
  void InspectMedia(AbortFlag is_aborted, Completion<PlaybackMedia*> done);
  // `path` is relative to the playback's URL, and `token` has that URL's claims.
  void ReadFile(std::string path, const proto::PlaybackClaims& token, std::optional<Cmcd> cmcd, AbortFlag is_aborted,
                Completion<File> done);
  // ReadFile for a HEAD request: it restarts nothing, and does not count as use of the playback.
  void InspectFile(std::string path, const proto::PlaybackClaims& token, AbortFlag is_aborted, Completion<File> done);
  // Unless the player has merely played on, `done` waits until a quorum has the position on disk. A report that
  // arrives after a later one stands for that one, or fails with kAlreadyExists if it would open the playback.
  void ReportPosition(const PlayerReport& report, Completion<> done);

  // Makes a direct playback reserve its whole rate at this gateway, unless that lacks the capacity.
  void ReserveFullRate();

  // Returns what the playback has reserved at this gateway if its player may be silent for minutes, and otherwise 0.
  [[nodiscard]] double GetPausedRate() const;

  // Call about once a second. Returns false once the playback may be destroyed.
  bool Update();
  // Frees what the playback holds of the gateway, until its next request.
  void ReleaseGateway() { reservation_ = {}; }

 private:
  using MediaHandle = std::shared_ptr<PlaybackMedia>;

  template <typename T>
  void RunRequest(AbortFlag is_aborted, Completion<T> done, auto make_task);
  Task<PlaybackMedia*> RunStart(RequestScope scope);
  Task<PlaybackMedia*> RunOpen(RequestScope scope);
  Task<PlaybackMedia*> RunAuthorization(RequestScope scope, Duration lifetime);
  Task<File> RunRead(RequestScope scope, std::string path, proto::PlaybackClaims token, std::optional<Cmcd> cmcd,
                     bool is_head);
  // Waits until the gateway's link can carry `file`. The stream may have been revoked by then.
  Task<> AwaitLinkTurn(const RequestScope& scope, const FilePlan& plan, File& file);
  Task<> RunReport(RequestScope scope, PlayerReport report);
  // Succeeds while `acquire`, which is StreamAccess::Authorize or Identify, holds.
  Task<PlaybackMedia*> AcquireMedia(RequestScope scope, decltype(&StreamAccess::Authorize) acquire,
                                    StreamAccess::Need need);
  // Reserves the gateway, and then acts as AcquireMedia with Authorize.
  Task<PlaybackMedia*> Open(RequestScope scope, StreamAccess::Need need);

  Result<> ReserveUrl();
  Result<> ReserveCapacity();
  // A stream whose reservation has ended is admitted under the limits of a new one. A report transfers no media, so for
  // that the limits apply only to the next download.
  void CheckRestart(StreamAccess::Need need, Completion<> done);
  void RecordRequest();
  void RecordVideoRequest(const RequestScope& scope, const FilePlan& plan, const std::optional<Cmcd>& cmcd);
  void RecordSegment(Duration start_time, Duration end_time);
  void StoreDownloadState(bool has_finished);
  // Returns when the player counts as gone.
  [[nodiscard]] TimePoint GetExpiryTime() const;
  // Returns until when a download may be one that the player sent before its latest report, if that is a stop.
  [[nodiscard]] TimePoint GetStopSettleTime() const;
  void RenewHold();
  // The mean bitrate of the highest tracks that the playback may use together.
  [[nodiscard]] double GetBitrate() const { return static_cast<double>(claims_.reserved_bits_per_second()); }

  const PlaybackContext& context_;
  EventLoop& loop_;
  proto::PlaybackClaims claims_;
  proto::Ticket::Delivery delivery_;  // As this gateway reserves for it.
  Quota& url_quota_;
  uint32_t max_playbacks_per_url_;
  GatewayReservation reservation_;  // It may lack `capacity` while the playback has served only reports.
  GatewayCapacity::Claimant claimant_ = GatewayCapacity::Claimant::kAdmittedPlayback;  // For `reservation_`.
  RequestWaiter waiter_;
  StreamAccess access_;
  SegmentReader reader_;
  PositionWriter positions_;
  PrefetchDetector prefetch_detector_;
  PlayoutClock video_clock_;
  PlayoutClock audio_clock_;
  std::optional<PlayerExperience> experience_;  // From the first reservation on.
  TimePoint use_time_;
  TimePoint hold_end_time_;
  std::optional<TimePoint> media_end_time_;  // When the video that the player has fetched would have played.
  Duration served_end_time_{};               // The media time at which that video ends.
  // Without another authorization by then, a player behind a CDN has stopped downloading.
  TimePoint download_end_time_ = TimePoint::max();
  bool is_unused_ = false;
  bool is_takeover_pending_ = false;  // The reservation may have come from another gateway, and is not counted yet.
  TaskGroup requests_;
  Lifetime lifetime_;
};

}  // namespace stripecast
