#pragma once

#include <memory>
#include <string>

#include "base/checksum.h"
#include "client/viewer/stream_grant.h"
#include "erasure/timeline.h"
#include "io/runtime.h"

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
  // The stream continues on a replica in `group`, to which all later slots refer.
  virtual void OnMoved(GroupIndex /*group*/) {}
  // `byte_count` bytes of `unit` arrived twice or too early, or were corrupt.
  virtual void OnBytesDiscarded(UnitIndex /*unit*/, size_t /*byte_count*/, bool /*is_corrupt*/) {}
  // The stream has ended: it was revoked, resumed elsewhere or deleted, or playback needs a unit that the nodes have
  // reported as lost for kLostUnitTimeout (kDataLoss). Any other missing data is no error; it is retried.
  virtual void OnError(const Error& error) = 0;
};

struct SessionOptions {
  // A sender that is silent or late is probed, and measured for half of this and a round trip before a hedged request.
  Duration silence_timeout = 500ms;
  bool needs_media_description = false;
  // How long the caller has had the grant. That part of the ticket's connect_delay_ms is over.
  Duration grant_age{};
};

enum class PlaybackState : uint8_t { kPlaying, kPaused, kStalled };

// Receives one stream from its group: subscriptions, failover, prefix XOR and verification. The caller owns the
// playback clock and the buffer; Viewer is the usual caller. Nodes push each unit once it fits in kViewerBuffer ahead
// of the playhead. Units beyond the reserved rate ("Seek rate" in docs/design/admission.md) get only spare capacity.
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

  // Moves the playhead to the start of `unit`, stopped, and fetches that unit, with its pre-roll if `needs_pre_roll`.
  // Nothing is sent before the first call. It does not change the stored position.
  virtual void Seek(UnitIndex unit, bool needs_pre_roll) = 0;

  // Call while paused. Returns whether playback may continue now. Otherwise the group is spacing the viewers of this
  // title or the stream needs a new reservation, and OnReadyToPlay follows unless Seek or SetPlayback comes first.
  virtual bool RequestUnpause() = 0;
  // States that the playhead is at `playhead` now. It advances in real time while `state` is kPlaying.
  virtual void SetPlayback(Duration playhead, PlaybackState state) = 0;
  // Stores `unit` as the position for a resume. With `is_durable`, OnPositionDurable follows.
  virtual void SetPosition(UnitIndex unit, bool is_durable) = 0;

  // Ends the reservation and keeps the position. No event follows, and the session may be destroyed at once.
  virtual void Close() = 0;
};

}  // namespace stripecast
