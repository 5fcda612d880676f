#pragma once

#include <map>

#include "gateway/playback/playback_table.h"
#include "protocol/catalog.pb.h"

namespace stripecast {

struct StartedPlayback {
  const proto::PlaybackClaims& claims;
  PresentationFiles& files;
  Duration presentation_time{};  // The stored position.
};

struct StartOptions {
  // Once it is set, the start is cancelled. A grant that still arrives stays unused, so it displaces nobody.
  AbortFlag is_aborted;
  // Players such as mpv request a link's manifest twice, which must not count twice toward max_streams.
  bool is_for_manifest = false;
  // If the resumed stream is revoked, a new one is admitted at its position.
  bool replaces_revoked_stream = false;
  // The player has a loader, which can fetch from the nodes.
  bool is_direct = false;
  bool allows_stale_position = false;  // See proto::ResumeRequest.
};

// Admits new playbacks and resumes streams. A playback gets the highest rendition for which both the gateway's link and
// the cluster have capacity, and all lower ones. Not thread-safe.
class PlaybackStarter {
 public:
  // The result is valid until the end of the call.
  using StartCallback = Callback<Retryable<StartedPlayback>>;

  // Calls PlaybackTable::ReleaseStream for the gateway's other tables, and then runs the callback on the caller's loop.
  using StreamReleaser = std::function<void(StreamId, Callback<>)>;

  // `table` must outlive the starter.
  PlaybackStarter(
      EventLoop& loop, PlaybackTable& table,
      StreamReleaser release_elsewhere = [](StreamId, Callback<> done) { done(); })
      : loop_(loop), table_(table), release_elsewhere_(std::move(release_elsewhere)) {}

  // Admits a playback of the title of `link`, or resumes `resumed_stream` if that is not zero, which ends the stream's
  // earlier playbacks. That fails with kNotFound unless the stream is of the link's account and title.
  void StartPlayback(proto::LinkClaims link, StreamId resumed_stream, StartOptions options, StartCallback done);

 private:
  using Claimant = GatewayCapacity::Claimant;
  using TitleVersion = std::pair<uint64_t, uint64_t>;  // A title id and a version.

  struct Start {
    proto::PlaybackClaims claims;
    proto::TitleInfo title;
    std::optional<Error> title_error;  // `title` is empty, since it was deleted. A reserved stream still resumes.
    Adaptivity adaptivity;
    GatewayReservation reservation;
    Claimant claimant = Claimant::kNewPlayback;
    bool is_confirmed = false;  // See GatewayCapacity::ConfirmNewPlayback.
    StartOptions options;
    uint64_t viewer_epoch = 0;  // Of a resumed stream.
    Duration start_time{};      // Of a new stream.
    StartCallback done;
    bool is_url_checked = false;  // Its revocation is looked up together with the title.
    int pending_lookup_count = 0;
    Result<> lookup_result;
  };
  // Rendition indexes by their mean bitrate, from the highest down.
  using Ladder = std::multimap<double, RenditionIndex, std::greater<>>;

  // Reserves the gateway for as much of `ladder` as fits, and notes that in the claims. Returns the highest rendition.
  Retryable<RenditionIndex> ReserveLadder(Start& start, Ladder ladder, proto::Ticket::Delivery delivery,
                                          Claimant claimant);
  void SetTitle(Start& start, const proto::TitleInfo& title) const;
  Playback* FindReusablePlayback(const Start& start);
  void FinishLookup(const std::shared_ptr<Start>& start, const Result<>& result);
  // With `is_new`, the stream is one that this start has admitted, which gives it no claim to more capacity.
  void LookUpStream(const std::shared_ptr<Start>& start, bool is_new = false);
  void RequestAdmission(const std::shared_ptr<Start>& start, Claimant claimant);
  void SendAdmission(const std::shared_ptr<Start>& start, RenditionIndex rendition);
  // Admits the title's current version if it is not the one that was looked up, and otherwise fails with `error`.
  void RestartIfReplaced(const std::shared_ptr<Start>& start, const ApiError& error);
  void OpenPlayback(const std::shared_ptr<Start>& start, const AdmissionResult& admission);
  // Notes which interleaved renditions the title's audio needs. Returns true if `start` has reserved too little.
  bool LearnAudioNeeds(Start& start, PresentationFiles& files, bool has_all_renditions);

  EventLoop& loop_;
  PlaybackTable& table_;
  StreamReleaser release_elsewhere_;
  // Of the titles whose audio tracks have been compared. Others first reserve their lowest rendition too.
  std::map<TitleVersion, Adaptivity> adaptivities_;
  Lifetime lifetime_;
};

}  // namespace stripecast
