#pragma once

#include "tools/load/history_writer.h"
#include "tools/load/video_service.h"
#include "tools/load/workload.h"

namespace stripecast {

// What the viewers of one process share.
struct LoadContext {
  Runtime runtime;
  VideoService& service;
  const Workload& workload;
  HistoryWriter& history;
  TimePoint start_time;
};

// Follows one ViewerPlan: plays titles one after another, seeks and pauses at random, and records what happens. It
// judges nothing; the checker does that from the history.
class LoadViewer final : private PlayerObserver {
 public:
  // `context` must outlive the viewer.
  LoadViewer(const LoadContext& context, size_t plan_index);
  // Releases the reservation.
  ~LoadViewer() override;

 private:
  enum class State : uint8_t {
    kListing,  // The account's positions are needed before the request.
    kRequesting,
    kStarting,  // From an admission or a seek to its first frame.
    kPlaying,
    kPaused,
    kUnpausing,
    kLeaving,  // The session is about to be abandoned.
    kClosing,
  };

  void BeginSession(TimePoint request_time);
  // The next session's request follows `delay` after the player has closed.
  void EndSession(Duration delay);
  void LeaveSession();
  void RequestStream();
  void StartPlayer();
  // Repeats the lookup until it succeeds, because a fault of any group excuses a stream whose group is unknown.
  void FindGroup();
  void ScheduleRandomAction();
  void RunNextAction();
  void RunRandomAction();
  void ScheduleScriptedAction();
  void RunScriptedAction();
  // Seeks ahead by `distance`, at most to the last unit, or else to a random unit.
  void StartSeek(std::optional<Duration> distance = std::nullopt);

  void OnAdmitted(StreamId stream_id, std::optional<GroupIndex> group, UnitIndex unit) override;
  void OnRequestFailed(const ApiError& error) override;
  void OnUnitPlaying(UnitIndex unit) override;
  void OnUnpaused() override;
  void OnEnded() override;
  void OnError(const Error& error) override;

  const LoadContext& context_;
  EventLoop& loop_;
  SessionLog log_;
  size_t plan_index_;
  const ViewerPlan& plan_;
  LoadRandom random_;
  size_t script_index_ = 0;
  uint32_t session_count_ = 0;
  bool has_unstopped_stream_ = false;  // Of any earlier session.

  State state_ = State::kRequesting;
  SessionPlan session_;
  bool will_abandon_ = false;

  std::unique_ptr<Transport> downlink_;  // Null if unlimited.
  std::unique_ptr<Player> player_;
  std::unique_ptr<Timer> action_timer_;
  std::unique_ptr<Timer> script_timer_;
  std::unique_ptr<Timer> group_timer_;
  Lifetime session_lifetime_;
};

}  // namespace stripecast
