#pragma once

#include "io/runtime.h"
#include "protocol/api_error.h"
#include "tools/load/history_writer.h"
#include "tools/load/media/sample_digest.h"
#include "tools/load/workload.h"

namespace stripecast {

// What a viewer knows of its session, also after its player has crashed.
struct SessionPlan {
  PlayerKind kind = PlayerKind::kLibrary;
  GeneratedTitle title;
  UnitIndex unit = 0;  // Where a new stream starts. After a crash, only a service without positions may use it.
  std::string account;
  uint32_t max_streams = 0;
  std::string idempotency_key;
  uint64_t seed = 0;                  // For the player's own choices.
  bool needs_stream_id = false;       // For a resume or the lookup of its group.
  std::optional<StreamId> stream_id;  // Set once the session is admitted; later requests resume it.
};

// The events on which a viewer's next action depends. A handler may destroy the player only in OnEnded and OnError.
class PlayerObserver {
 public:
  virtual ~PlayerObserver() = default;
  // Playback starts at `unit`. An HTTP player does not learn its `group`, and maybe not the `stream_id`, which is then
  // zero, unless the session needs it.
  virtual void OnAdmitted(StreamId stream_id, std::optional<GroupIndex> group, UnitIndex unit) = 0;
  virtual void OnRequestFailed(const ApiError& error) = 0;
  virtual void OnUnitPlaying(UnitIndex unit) = 0;
  virtual void OnUnpaused() = 0;
  virtual void OnEnded() = 0;
  virtual void OnError(const Error& error) = 0;
};

// The referents outlive the player.
struct PlayerContext {
  Runtime runtime;  // Its transport is the viewer's downlink.
  const SessionPlan& session;
  const SessionLog& log;
  PlayerObserver& observer;
};

// Plays one session in real time, and records its transfers in the history. Destruction without Close is a crash.
class Player {
 public:
  virtual ~Player() = default;
  // Starts or resumes the session's stream. It may be called again after OnRequestFailed.
  virtual void RequestStream() = 0;
  // Seek and Pause require a first frame since the last start or seek, and no pause.
  virtual void Seek(UnitIndex unit) = 0;
  virtual void Pause() = 0;
  virtual void Unpause() = 0;
  // Stops playback and ends the reservation. No event follows. `done` may run at once, and may destroy the player.
  // Its argument is false if the service did not accept the end.
  virtual void Close(Callback<bool> done) = 0;
};

// One unit that has become playable.
struct UnitReceipt {
  UnitIndex unit = 0;
  Duration reorder_delay{};
  bool is_reconstructed = false;
  double gateway_share = 0;  // Of its bytes.
  // The video comes first.
  std::vector<std::pair<GeneratedTrack, SampleDigest>> tracks;
};

void RecordReceipt(const SessionLog& log, const UnitReceipt& receipt);

}  // namespace stripecast
