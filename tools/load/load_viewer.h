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
class LoadViewer final : private ViewerObserver {
 public:
  // `context` must outlive the viewer.
  LoadViewer(const LoadContext& context, size_t plan_index);
  // Releases the reservation.
  ~LoadViewer() override;

 private:
  // kStarting lasts from an admission or a seek to its first frame.
  enum class State : uint8_t { kRequesting, kResuming, kStarting, kPlaying, kPaused, kUnpausing };

  void BeginSession(TimePoint request_time);
  void EndSession(Duration delay);
  void RequestStream();
  void HandleAnswer(AdmissionResult admission);
  void ScheduleRandomAction();
  void RunNextAction();
  void RunRandomAction();
  void ScheduleScriptedAction();
  void RunScriptedAction();
  // Seeks ahead by `distance`, at most to the last unit, or else to a random unit.
  void StartSeek(std::optional<Duration> distance = std::nullopt);

  void OnUnitReceived(const ReceivedUnit& unit) override;
  void OnUnitPlaying(const ReceivedUnit& unit) override;
  void OnUnpaused() override;
  void OnStall(UnitIndex unit) override;
  void OnSlotExcluded(SlotIndex slot, std::string_view reason) override;
  void OnSlotReturned(SlotIndex slot) override;
  void OnBytesDiscarded(UnitIndex unit, size_t byte_count, bool is_corrupt) override;
  void OnEnded() override;
  void OnError(const Error& error) override;

  const LoadContext& context_;
  EventLoop& loop_;
  HistoryWriter& history_;
  size_t plan_index_;
  const ViewerPlan& plan_;
  LoadRandom random_;
  size_t script_index_ = 0;
  uint32_t session_count_ = 0;

  State state_ = State::kRequesting;
  std::string session_name_;
  GeneratedTitle title_;
  AdmissionRequest request_;
  StreamId stream_id_{};
  UnitIndex playing_unit_ = 0;

  std::unique_ptr<Transport> downlink_;  // Null if unlimited.
  std::unique_ptr<Viewer> viewer_;
  std::unique_ptr<Timer> action_timer_;
  std::unique_ptr<Timer> script_timer_;
  Lifetime lifetime_;
};

}  // namespace stripecast
