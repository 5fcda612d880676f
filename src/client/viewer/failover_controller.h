#pragma once

#include <map>
#include <vector>

#include "client/viewer/failover_policy.h"
#include "client/viewer/grant_renewal.h"
#include "client/viewer/schedule_reporter.h"

namespace stripecast {

// Watches for units that do not arrive, and responds: it excludes and returns slots as ArrivalMonitor and
// FailoverPolicy decide, requests failed units again, and renews the grant if the group stays unusable.
//
// A slot that seems too slow may be healthy, and its reconstruction may depend on the node that is not. That exclusion
// is therefore hedged: the slot keeps its connection and its transfer until either copy of the unit has arrived. Not
// thread-safe.
class FailoverController {
 public:
  // The parts of a stream session. The referents outlive the controller.
  struct Session {
    EventLoop& loop;
    StreamState& state;
    UnitAssembler& assembler;
    ArrivalMonitor& arrival_monitor;
    GroupLinks& links;
    ScheduleReporter& reporter;
    GrantRenewal& renewal;
    StreamObserver& observer;
  };

  explicit FailoverController(Session session)
      : session_(session), timer_(session.loop, [this] { OnTimerExpired(); }) {}

  // Starts over with new connections, excludes one of `unavailable_slots`, and returns the mask of that slot.
  SlotMask Reset(SlotMask unavailable_slots, bool is_new_group);
  // Call before each change of the schedule. All nodes are told after the current callback.
  void BeginScheduleChange();
  // Call after the faulty slots may have changed.
  void UpdateExclusion(bool has_reconstruction_failed);
  // Call after the schedule or the received units have changed.
  void StartTimer();

  // `slot` considers `unit` sent, but the viewer does not have it.
  void QueueResend(SlotIndex slot, UnitIndex unit) { resend_units_.insert_or_assign(unit, slot); }
  void HandleSeek();
  void HandleUnitArrival(SlotIndex sender, UnitIndex unit);
  void HandleUnitFailure(SlotIndex slot, UnitIndex unit, const std::string& reason);
  void HandleUnexpectedSlice(SlotIndex slot, UnitIndex unit);

 private:
  struct Hedge {
    SlotIndex slot = 0;
    UnitIndex unit = 0;
  };

  void HandleLateUnit();
  // Disconnects a slot that is alive but of no use, if the stream can do without it.
  void AvoidSlot(SlotIndex slot, const std::string& reason) const;
  [[nodiscard]] std::vector<SlotActivity> GetSlotActivities() const;
  // With look-ahead, this may be the unit after the next one, whose payload then waits for it.
  [[nodiscard]] UnitIndex FindMissingUnit() const;
  [[nodiscard]] TimePoint GetLateTime(std::span<const SlotActivity> activities) const;
  void OnTimerExpired();
  void RequestResends();

  Session session_;
  FailoverPolicy failover_policy_;
  // A slot's units do not count as owed before this time, because it could not yet know of them.
  std::array<TimePoint, kMaxGroupSize> notification_times_{};
  TimePoint schedule_change_time_;
  TimePoint uncertainty_end_time_;  // See proto::Schedule::is_exclusion_uncertain.
  std::optional<Hedge> hedge_;
  std::map<UnitIndex, SlotIndex> resend_units_;
  TimePoint resend_time_;  // The earliest time for the next resend request.
  TimePoint renewal_time_ = TimePoint::max();
  PauseTolerantTimer timer_;
};

}  // namespace stripecast
