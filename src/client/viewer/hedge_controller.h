#pragma once

#include <set>

#include "client/viewer/hedge_policy.h"
#include "client/viewer/unit_requester.h"

namespace stripecast {

// Sends a hedged request for each unit whose sender may miss its deadline.
//
// It is idle while every unit's predicted slack is sufficient. Otherwise it works in rounds of one probe timeout: it
// probes the senders, measures what each delivers, and applies hedge_policy.h to the result. Not thread-safe.
class HedgeController {
 public:
  // The referents must outlive the controller.
  HedgeController(const SessionContext& session, UnitRequester& requester)
      : session_(session), requester_(requester), timer_(session.loop, [this] { OnTimerExpired(); }) {}

  // Call after the schedule or the missing units have changed.
  void StartTimer();
  // Call instead if senders have changed, which invalidates the current round.
  void Restart();

 private:
  // A missing unit that the current schedule releases.
  struct ExpectedUnit {
    UnitIndex index = 0;
    size_t missing_length = 0;
    Duration missing_duration{};
    Duration downlink_time{};
    Duration max_downlink_time{};  // See TransferEvidence.
    TimePoint due_time;            // When its sender should start.
    TimePoint probe_time;          // From when it is at risk, if nothing more arrives.
  };

  struct Round {
    TimePoint start_time;
    TimePoint end_time;
    SlotMask probed_slots = 0;
    std::array<size_t, kMaxGroupSize> payload_byte_counts{};  // At start_time.
  };

  [[nodiscard]] std::vector<ExpectedUnit> ListExpectedUnits() const;
  void OnTimerExpired();
  void BeginRound(std::span<const ExpectedUnit> units);
  void FinishRound(const Round& round, std::span<const ExpectedUnit> units);
  [[nodiscard]] size_t CountPayloadBytes(const Round& round, SlotIndex slot) const;
  // Returns whether `sender` has begun a later unit but not `unit`, so that its bytes are no progress on `unit`.
  [[nodiscard]] bool HasSkippedUnit(SlotIndex sender, UnitIndex unit) const;
  // Returns whether no other slot has sent media to this session.
  [[nodiscard]] bool IsOnlySender(SlotIndex sender) const;
  [[nodiscard]] TransferEvidence CollectEvidence(const Round& round, const ExpectedUnit& unit, SlotIndex sender) const;
  [[nodiscard]] SlotMask FindUnresponsiveSlots(const Round& round, std::span<const ExpectedUnit> units) const;
  // Lets a hedged reconstruction that has not begun bypass a second slow slot.
  void RedirectHedge(UnitIndex unit, const std::vector<UnitPlan>& plans, SlotMask unresponsive_slots);
  void UpdateRequests(const Round& round, const ExpectedUnit& unit, SlotMask unresponsive_slots);

  const SessionContext& session_;
  UnitRequester& requester_;
  std::optional<Round> round_;
  std::set<std::pair<uint64_t, UnitIndex>> hedged_units_;  // With their generations.
  PauseTolerantTimer timer_;
  Lifetime lifetime_;
};

}  // namespace stripecast
