#pragma once

#include <map>
#include <set>

#include "client/viewer/viewer.h"
#include "erasure/erasure_scheme.h"
#include "tests/simulation/system/synthetic_title.h"

namespace stripecast {

// Checks the events of one Viewer against the promises of continuity, integrity and one sender, and tracks at which
// units the position promise lets a resume start.
class PlaybackChecker final : public ViewerObserver {
 public:
  // `is_in_outage` returns whether the stream's faults exceed those under which it is promised to play.
  // `get_healthy_duration` returns the time since the end of the last fault of a slot's holder.
  PlaybackChecker(EventLoop& loop, const SyntheticTitle& title, UnitIndex start_unit, ErasureScheme scheme,
                  std::function<bool()> is_in_outage, std::function<Duration(SlotIndex)> get_healthy_duration);

  void RecordSeek(UnitIndex unit);
  void RecordPause(bool is_paused);
  // A resume of the stream was requested, so this viewer may be fenced from now on.
  void ExpectFencing() { is_fencing_expected_ = true; }

  // `handler` returns the scheme of the group to which the stream has moved.
  void SetMoveHandler(std::function<ErasureScheme(GroupIndex)> handler) { move_handler_ = std::move(handler); }

  [[nodiscard]] bool is_fencing_expected() const { return is_fencing_expected_; }
  [[nodiscard]] const std::set<UnitIndex>& resume_units() const { return resume_units_; }
  [[nodiscard]] bool has_played() const { return play_time_.has_value(); }
  [[nodiscard]] bool has_ended() const { return has_ended_; }
  [[nodiscard]] bool is_paused() const { return is_paused_; }

 private:
  struct Hedges {
    int count = 0;  // Without those of an outage.
    TimePoint last_time;
  };

  void OnUnitReceived(const ReceivedUnit& unit) override;
  void OnUnitPlaying(const ReceivedUnit& unit) override;
  void OnUnpaused() override;
  void OnStall(UnitIndex unit) override;
  void OnPositionDurable() override;
  void OnUnitHedged(UnitIndex unit, SlotIndex late_slot) override;
  void OnSlotExcluded(SlotIndex slot, std::string_view reason) override;
  void OnSlotReturned(SlotIndex slot) override;
  void OnMoved(GroupIndex group) override;
  void OnBytesDiscarded(UnitIndex unit, size_t byte_count, bool is_corrupt) override;
  void OnEnded() override;
  void OnError(const Error& error) override;

  void CheckProgress();
  // Returns the unplayed media up to the end of `unit`.
  [[nodiscard]] Duration GetBufferedDuration(UnitIndex unit) const;
  // Returns whether a fault may have kept the last pause from a node.
  [[nodiscard]] bool MayHaveMissedPause() const;
  [[nodiscard]] bool MayStall() const { return is_fencing_expected_ || is_in_outage_(); }

  EventLoop& loop_;
  const SyntheticTitle& title_;
  ErasureScheme scheme_;
  std::function<bool()> is_in_outage_;
  std::function<Duration(SlotIndex)> get_healthy_duration_;
  std::function<ErasureScheme(GroupIndex)> move_handler_;
  TimePoint start_time_ = loop_.Now();
  UnitIndex position_ = 0;
  std::optional<TimePoint> play_time_;  // When the unit at position_ started to play, plus its finished pauses.
  std::set<UnitIndex> resume_units_;
  std::map<UnitIndex, Hedges> hedges_;  // Since the last seek.
  std::map<SlotIndex, TimePoint> exclusion_times_;
  std::map<SlotIndex, TimePoint> return_times_;
  TimePoint schedule_change_time_;
  bool is_first_unit_ = true;  // Since the last seek.
  bool is_paused_ = false;
  std::optional<TimePoint> pause_time_;  // Of the last pause.
  bool is_clock_stopped_ = false;
  bool is_fencing_expected_ = false;
  bool has_ended_ = false;
  Duration wait_time_{};
  std::unique_ptr<Timer> progress_timer_;
};

}  // namespace stripecast
