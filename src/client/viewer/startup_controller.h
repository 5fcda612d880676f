#pragma once

#include "client/viewer/start_delay_controller.h"
#include "client/viewer/startup_policy.h"

namespace stripecast {

// Fills the buffer after a seek, and announces when playback may start, or continue after a stall.
//
// It requests each unit of the first buffer when the ones before it are almost complete, so that on a slow downlink a
// later unit does not delay an earlier one. Before the first frame it requests only what DecideStartup requires,
// because nodes serve those units ahead of others. Not thread-safe.
class StartupController {
 public:
  // `session` must outlive the controller. `on_request` runs after each additional unit is requested.
  StartupController(const SessionContext& session, Callback<> on_request);

  void HandleSeek();
  void HandlePlaybackChange();
  void HandleFirstSlice(const proto::UnitSlice& slice);
  // Call after a unit has arrived. Only this method, the timers and the end of a start delay notify the observer.
  void Update();

  // See StreamSession::RequestUnpause.
  bool RequestUnpause();

  [[nodiscard]] bool is_waiting() const { return is_waiting_; }
  [[nodiscard]] StartDelayController& start_delay() { return start_delay_; }

 private:
  // Returns false if there is no unit that fits in the buffer.
  bool RequestNextUnit();
  void OnStartDue();
  [[nodiscard]] Duration GetBufferedDuration() const;
  [[nodiscard]] StartupDecision MakeDecision() const;
  // Requests the units before `end_unit` whose turn has come. Returns the time until that of the next one, if any.
  std::optional<Duration> RequestUnits(UnitIndex end_unit);
  // Connects to the senders of the requested units and of the unit after them.
  void OpenLinks();

  const SessionContext& session_;
  Callback<> on_request_;
  bool is_waiting_ = false;             // For OnReadyToPlay.
  std::optional<TimePoint> seek_time_;  // Until the first byte arrives.
  Duration first_byte_delay_{};
  Duration sender_backlog_{};
  StartDelayController start_delay_{session_, [this] { OnStartDue(); }};
  std::unique_ptr<Timer> timer_;
};

}  // namespace stripecast
