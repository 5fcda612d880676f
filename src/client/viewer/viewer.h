#pragma once

#include <memory>

#include "client/viewer/stream_session.h"

namespace stripecast {

// Events of playback. A handler may call the viewer, but must not destroy it except in OnEnded and OnError.
class ViewerObserver : public StreamObserver {
 public:
  // The next unit is due, and is about to become the position. A Pause from this handler keeps it from starting.
  virtual void OnUnitDue() {}
  // `unit` starts to play now. The pre-roll of a start or seek comes just before the first unit that is shown. When the
  // first of these is not unit 0, a decoder needs the timeline's init segment before it.
  virtual void OnUnitPlaying(const ReceivedUnit& unit) = 0;
  // The buffer ran empty at the deadline of `unit`. Playback continues with that unit when it arrives.
  virtual void OnStall(UnitIndex /*unit*/) {}
  // A pause has ended: within Unpause, or later if the group is spacing the viewers of this title or the
  // stream needs a new reservation.
  virtual void OnUnpaused() {}
  // The last unit has played to its end, and the stream is closed.
  virtual void OnEnded() = 0;
};

struct ViewerOptions {
  SessionOptions session;
  // If false, a unit's bytes are released after OnUnitReceived, and OnUnitPlaying gets empty data. For load tests.
  bool retains_data = true;
};

// Plays one stream in real time from `grant.start_time`, with a buffer of at most kViewerBuffer.
// Destruction without Close() is a crash: the reservation stays for a reconnect. Not thread-safe.
class Viewer {
 public:
  // `observer` must outlive the viewer.
  static std::unique_ptr<Viewer> Start(Runtime runtime, const StreamGrant& grant, GrantRenewer renew_grant,
                                       ViewerOptions options, ViewerObserver& observer);
  virtual ~Viewer() = default;

  // Requires OnOpened.
  [[nodiscard]] virtual const Timeline& GetTimeline() const = 0;

  // Continues with the unit that contains `media_time`. A paused viewer stays paused.
  virtual void Seek(Duration media_time) = 0;
  virtual void Pause() = 0;
  // Playback continues with OnUnpaused.
  virtual void Unpause() = 0;
  // Ends the reservation and keeps the position. No event follows, and the viewer may be destroyed at once.
  virtual void Close() = 0;
};

}  // namespace stripecast
