#pragma once

#include <map>
#include <optional>

#include "client/viewer/stream_session.h"
#include "protocol/unit_plan.h"

namespace stripecast {

// The viewer's side of a stream's schedule and position: it applies each change, and describes the result to nodes.
// It does no I/O. Not thread-safe.
class StreamState {
 public:
  StreamState()
      : planner_(ticket_, map_, timeline_, schedule_, [this](UnitIndex unit) { return GetUnitLength(unit); }) {}
  StreamState(const StreamState&) = delete;
  StreamState& operator=(const StreamState&) = delete;

  // Switches to the replica of `ticket`, with no slot excluded. A stream that has started continues with `next_unit`.
  void SetReplica(const proto::Ticket& ticket, ErasureScheme scheme, UnitIndex next_unit);
  void SetTimeline(Timeline timeline);
  // Stores the lengths that `first_slice` announces, and forgets those before `next_unit`.
  void RecordUnitLengths(const proto::UnitSlice& first_slice, UnitIndex next_unit);
  // Returns 0 if no slice has announced the length.
  [[nodiscard]] uint32_t GetUnitLength(UnitIndex unit) const;

  // See StreamSession.
  void Seek(UnitIndex unit, bool needs_pre_roll, TimePoint now);
  // Releases one more unit. Returns false if a start has none that fits in the buffer.
  bool ExtendStartup(TimePoint now);
  void SetPlayback(Duration playhead, proto::Schedule::State state, TimePoint now);
  // See proto::Schedule::start_request_slots. `start_time` is the end of the granted delay, if any.
  void SetStartRequest(SlotMask slots, TimePoint start_time) {
    schedule_.set_start_request_slots(slots);
    start_time_ = start_time;
  }
  // See proto::Schedule::postponed_unit.
  void PostponeRelease(UnitIndex first_unit, Duration playhead);
  // Returns false if the position's generation is already at least `generation`.
  bool RaisePositionGeneration(uint64_t generation);
  void SetPosition(UnitIndex unit, bool is_durable);
  // Returns true if this acknowledgement completes a quorum for the latest durable position.
  bool AcknowledgePosition(SlotIndex slot, uint64_t generation);

  void SetDownlinkRate(double bytes_per_second) {
    schedule_.set_downlink_bytes_per_second(static_cast<uint64_t>(bytes_per_second));
  }
  void RecordDownlinkOverflow() { schedule_.set_is_downlink_overflowing(true); }
  // A slot that is no longer among `slots` sends those of its units that are not yet released, or all of them if the
  // schedule has no room for its exclusion.
  void SetExcludedSlots(SlotMask slots, TimePoint now);
  // Returns a plan with an epoch that no earlier request for `unit` has used.
  [[nodiscard]] UnitPlan PlanNewRequest(UnitIndex unit, bool is_reconstructed, uint32_t offset,
                                        SlotMask avoided_slots = 0) const {
    return planner_.PlanRequest(unit, is_reconstructed, last_epoch_ + 1, offset, avoided_slots);
  }
  // Replaces the requests for `unit`.
  void SetRequests(UnitIndex unit, const std::vector<UnitPlan>& plans);
  // Uses `level` from the first stripe that is not yet released. Returns false if that changes nothing now.
  bool RaiseMirrorLevel(uint32_t level, UnitIndex next_unit, TimePoint now);

  // Returns a message with the position and the schedule, apart from the units that have arrived.
  [[nodiscard]] proto::ViewerMessage MakeMessage(TimePoint now) const;
  // Returns nullopt before the first SetPosition.
  [[nodiscard]] std::optional<ViewerPosition> GetPosition() const;
  [[nodiscard]] Duration GetPlayhead(TimePoint now) const;
  // Returns the earliest time at which the current schedule releases `unit`, or TimePoint::max() if it never does.
  [[nodiscard]] TimePoint GetReleaseTime(UnitIndex unit) const;
  // Returns whether a start or a stall is waiting for `unit`.
  [[nodiscard]] bool IsAwaited(UnitIndex unit) const;
  // Returns when the viewer needs `unit`. For a start or a stall, that is when the wait becomes unacceptable.
  [[nodiscard]] TimePoint GetDeadline(UnitIndex unit) const;

  // A durable position is not yet on a quorum.
  [[nodiscard]] bool needs_acknowledgement() const { return position_.needs_acknowledgement(); }
  [[nodiscard]] UnitIndex seek_target() const { return seek_target_; }
  [[nodiscard]] const proto::Ticket& ticket() const { return ticket_; }
  [[nodiscard]] ErasureScheme scheme() const { return map_.scheme; }
  [[nodiscard]] const Timeline& timeline() const { return timeline_; }
  [[nodiscard]] const proto::Schedule& schedule() const { return schedule_; }
  [[nodiscard]] const UnitPlanner& planner() const { return planner_; }

 private:
  [[nodiscard]] UnitIndex FindUnreleasedUnit(TimePoint now) const;

  proto::Ticket ticket_;
  StripeMap map_;
  Timeline timeline_;
  proto::Schedule schedule_;
  UnitPlanner planner_;
  std::map<UnitIndex, uint32_t> unit_lengths_;
  TimePoint playhead_time_;         // When the playhead was at schedule_.playhead_us().
  TimePoint startup_request_time_;  // When startup_end_unit last changed.
  TimePoint start_time_ = TimePoint::min();
  UnitIndex seek_target_ = 0;
  uint64_t last_epoch_ = 0;
  proto::ViewerPosition position_;
  SlotMask acknowledging_slots_ = 0;
};

}  // namespace stripecast
