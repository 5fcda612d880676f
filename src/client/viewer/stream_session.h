#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/checksum.h"
#include "client/viewer/stream_grant.h"
#include "erasure/timeline.h"
#include "io/runtime.h"
#include "protocol/stream_record.h"

namespace stripecast {

// Lets a replaced node return with its disk, which may have the only copy of a lost unit.
constexpr Duration kLostUnitTimeout = 20s;

// A complete unit that has passed verification. For a title that is stored as tracks, it is a unit of the video and the
// audio that starts during it, as part of one fragmented MP4 stream.
struct ReceivedUnit {
  UnitIndex index = 0;
  Buffer data;
  Checksum checksum = 0;     // Computed by this viewer from `data`.
  TimePoint arrival_time;    // When it was complete; it may then have waited for an earlier unit.
  bool is_pre_roll = false;  // Precedes the target of a start or seek: decode it but do not show it.
  bool is_reconstructed = false;
};

// Events of a stream's transfer. A handler may call the session, but must not destroy it except in OnError.
class StreamObserver {
 public:
  virtual ~StreamObserver() = default;
  // The timeline is known. It precedes all units.
  virtual void OnOpened() {}
  // Units come once each and in order, from the pre-roll of the latest seek.
  virtual void OnUnitReceived(const ReceivedUnit& /*unit*/) {}
  // After a Seek or a stall: if playback started now, each following unit would survive one failover. It also ends the
  // wait of RequestUnpause.
  virtual void OnReadyToPlay() {}
  // A quorum has the position of the latest durable SetPosition on disk.
  virtual void OnPositionDurable() {}
  // The rest of `unit` was requested from a second sender, because `late_slot` might miss its deadline.
  virtual void OnUnitHedged(UnitIndex /*unit*/, SlotIndex /*late_slot*/) {}
  virtual void OnSlotExcluded(SlotIndex /*slot*/, std::string_view /*reason*/) {}
  virtual void OnSlotReturned(SlotIndex /*slot*/) {}
  // `byte_count` bytes of `unit` arrived twice or too early, or were corrupt.
  virtual void OnBytesDiscarded(UnitIndex /*unit*/, size_t /*byte_count*/, bool /*is_corrupt*/) {}
  // For an adaptive ticket, every few seconds while many sessions need the same units. One node cannot send a unit to
  // all of them between its release and its deadline, so the caller should prefetch about a stripe.
  virtual void OnCrowded() {}
  // For an adaptive ticket, in place of OnError, every few seconds while the nodes report the next unit as lost. The
  // session keeps requesting it, and the caller may seek past it or use another rendition.
  virtual void OnUnitLost(const Error& /*error*/) {}
  // The stream has ended: it was revoked, resumed elsewhere or deleted, or playback needs a unit that the nodes have
  // reported as lost for kLostUnitTimeout (kDataLoss). Any other missing data is no error; it is retried.
  virtual void OnError(const Error& error) = 0;
};

struct SessionOptions {
  // A sender that is silent or late is probed, and measured for half of this and a round trip before a hedged request.
  Duration silence_timeout = 500ms;
  bool needs_media_description = false;
  // For adaptive tickets; see proto::Subscribe.
  std::optional<uint32_t> rendition;
  uint32_t session_index = 0;
  // A paused session whose ticket is fenced disconnects, and asks for a renewal only when it continues, seeks or
  // stores a durable position.
  bool suspends_when_fenced = true;
  // False if another session may have stored a later position than the grant's, which this one must then not store.
  bool stores_granted_position = true;
  // How long the caller has had the grant. That part of the ticket's connect_delay_ms is over.
  Duration grant_age{};
};

enum class PlaybackState : uint8_t { kPlaying, kPaused, kStalled };

// Receives one stream from its group: subscriptions, failover, prefix XOR and verification. The caller owns the
// playback clock and the buffer; Viewer is the usual caller. Nodes push each unit once it fits in kViewerBuffer ahead
// of the playhead. Units beyond the reserved rate ("Seek rate" in docs/admission.md) get only spare capacity.
//
// Destruction without Close() is a crash: the reservation stays for a reconnect. Not thread-safe.
class StreamSession {
 public:
  // `observer` must outlive the session.
  static std::unique_ptr<StreamSession> Open(Runtime runtime, const StreamGrant& grant, GrantRenewer renew_grant,
                                             SessionOptions options, StreamObserver& observer);
  virtual ~StreamSession() = default;

  // Everything below except Close requires OnOpened.
  [[nodiscard]] virtual const Timeline& GetTimeline() const = 0;
  [[nodiscard]] virtual const std::string& GetMediaDescription() const = 0;
  // Gives `config`, which is of the session's group, the addresses that the session has learned, unless it is newer.
  virtual void CopyAddresses(proto::GroupConfig& config) const = 0;

  // Moves the playhead to the start of `unit`, stopped, and fetches that unit, with its pre-roll if `needs_pre_roll`.
  // Nothing is sent before the first call. It does not change the stored position.
  virtual void Seek(UnitIndex unit, bool needs_pre_roll) = 0;
  // For a session with an adaptive ticket, which need not wait for OnReadyToPlay. Between Seek and SetPlayback, it also
  // fetches the next unit. Returns false if there is none that fits in the buffer.
  virtual bool ExtendStartup() = 0;

  // Call while paused. Returns whether playback may continue now. Otherwise the group is spacing the viewers of this
  // title or the stream needs a new reservation, and OnReadyToPlay follows unless Seek or SetPlayback comes first.
  virtual bool RequestUnpause() = 0;
  // States that the playhead is at `playhead` now. It advances in real time while `state` is kPlaying.
  virtual void SetPlayback(Duration playhead, PlaybackState state) = 0;
  // Until the next Seek, also fetches the units before `end_unit` on spare capacity. It needs an adaptive ticket.
  virtual void Prefetch(UnitIndex end_unit) = 0;
  // Makes this session's later positions win over those of the stream's sessions that have claimed a lower `term`.
  virtual void ClaimPosition(uint32_t term) = 0;
  // For a session that downloads ahead of a separate player. Later positions carry `is_paused` in place of the state
  // given to SetPlayback.
  virtual void SetPlayerPaused(bool is_paused) = 0;
  // For such a session too. Later positions carry `state`.
  virtual void SetDownloadState(proto::DownloadState state) = 0;
  // Orders the following positions by `version`, across tickets and sessions, instead of by the order of the calls.
  virtual void SetPositionVersion(std::optional<PositionVersion> version) = 0;
  // Stores `unit` as the position for a resume. Without it, only the pause and the download state are stored. With
  // `is_durable`, OnPositionDurable follows.
  virtual void SetPosition(std::optional<UnitIndex> unit, bool is_durable) = 0;

  // Ends the reservation and keeps the position. No event follows, and the session may be destroyed at once.
  virtual void Close() = 0;
};

}  // namespace stripecast
