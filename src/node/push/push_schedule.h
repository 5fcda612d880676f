#pragma once

#include <optional>

#include "node/scheduling/priority.h"
#include "node/storage/replica_store.h"
#include "protocol/unit_plan.h"

namespace stripecast {

// A unit that this node sends to a viewer.
struct Push {
  UnitIndex unit = 0;
  UnitPlan plan;
  TimePoint release_time;
  Priority priority;
  // Before `fit_time`, only the first `early_length` bytes are sent; see UnitPlanner::GetEarlyStart.
  TimePoint fit_time;
  size_t early_length = 0;
};

// Translates a viewer's schedule into this node's pushes on the local clock. It does no I/O. Not thread-safe.
class PushSchedule {
 public:
  // `audio` is null unless the ticket has an audio_replica_id. The referents must outlive the schedule.
  PushSchedule(const proto::Ticket& ticket, const ReplicaLayout& replica, SlotIndex own_slot,
               const ReplicaLayout* audio = nullptr);
  PushSchedule(const PushSchedule&) = delete;
  PushSchedule& operator=(const PushSchedule&) = delete;

  // Applies a schedule that arrived at `now`.
  Result<> Update(const proto::Schedule& schedule, TimePoint now);

  // Returns the first push of a unit from `first_unit` on, or nullopt if this schedule releases none.
  [[nodiscard]] std::optional<Push> FindPush(UnitIndex first_unit, TimePoint now) const;
  // Returns the time until `unit` of the track with `timeline` is released if the viewer plays on from `now`.
  [[nodiscard]] Duration EstimateReleaseDelay(const Timeline& timeline, UnitIndex unit, TimePoint now) const {
    return timeline.GetReleaseTime(unit) - GetPlayhead(now);
  }
  // Returns the units of the audio track that are sent behind `unit`: those that start during it. The first unit of a
  // generation also gets the one that is playing at its start.
  [[nodiscard]] UnitRange GetAudioUnits(UnitIndex unit) const;
  // Returns the length of `unit` with those.
  [[nodiscard]] uint32_t GetPushedLength(UnitIndex unit) const;
  // Returns whether the viewer still expects `push`, which an earlier schedule of this generation produced.
  [[nodiscard]] bool IsExpected(const Push& push) const;

  [[nodiscard]] const proto::Schedule& schedule() const { return schedule_; }
  [[nodiscard]] const UnitPlanner& planner() const { return planner_; }

 private:
  [[nodiscard]] Priority GetPriority(UnitIndex unit, TimePoint now) const;
  // Returns the time that the viewer's downlink needs for `unit`, which must leave that much earlier.
  [[nodiscard]] Duration GetTransferMargin(UnitIndex unit) const;
  [[nodiscard]] Duration GetPlayhead(TimePoint now) const;
  [[nodiscard]] bool IsReceived(UnitIndex unit) const;

  const ReplicaLayout& replica_;
  const ReplicaLayout* audio_;
  const Timeline& timeline_;
  SlotIndex own_slot_;
  AdmissionTime admission_time_;
  proto::Schedule schedule_;
  UnitPlanner planner_;
  TimePoint generation_time_;  // Orders all units of a start or seek, so that it queues only once.
  TimePoint clock_epoch_time_;
  TimePoint update_time_;
  Duration playhead_{};  // At update_time_.
};

}  // namespace stripecast
