#pragma once

#include <map>

#include "client/viewer/session_context.h"

namespace stripecast {

// Changes who sends a single unit. Every new request asks only for the bytes that are still missing. A unit that fails
// is requested from its other source at once, and after that with backoff. Not thread-safe.
class UnitRequester {
 public:
  // `on_redirect` runs after a retry or an exclusion has changed a sender.
  UnitRequester(const SessionContext& session, Callback<> on_redirect);

  // Returns a new request for the missing suffix of `unit`. A reconstruction avoids as many other slots as the parities
  // allow: faulty ones, then one that was late, then excluded ones.
  [[nodiscard]] UnitPlan PlanSuffix(UnitIndex unit, bool is_reconstructed) const;
  // Returns a second request beside `original`, with another sender.
  [[nodiscard]] UnitPlan PlanHedge(UnitIndex unit, const UnitPlan& original) const;
  // Returns a reconstruction that bypasses the likeliest slow slot of the reconstruction `slow`, and has the other
  // alternate sender; or nullopt if no parity is left for that.
  [[nodiscard]] std::optional<UnitPlan> PlanBypass(UnitIndex unit, const UnitPlan& slow) const;
  void RecordLateSlot(SlotIndex slot) { late_times_[slot] = session_.loop.Now(); }
  // Returns the slot, other than `ignored_slots`, that was last recorded as late, or 0 if none was recently.
  [[nodiscard]] SlotMask FindLateSlot(SlotMask ignored_slots) const;
  [[nodiscard]] bool NeedsSuspectedSlot(UnitIndex unit, const UnitPlan& plan) const;
  // Makes `plans` the requests for `unit`, and tells their senders and the previous ones, which fences those.
  void SetRequests(UnitIndex unit, const std::vector<UnitPlan>& plans);
  // A fence does not stop the bytes that are in socket buffers. If the rest of `unit` would occupy the downlink for
  // long, this replaces the connection of `sender`, whose transfer is no longer needed, unless it carries another unit.
  void AbortSlowTransfer(UnitIndex unit, SlotIndex sender);
  // Postpones the next release if it would share the downlink with the units that are under way.
  void PostponeNextRelease();
  // On a long path, does that shortly before each release: two units would overflow the path's queue, and the loss
  // would delay the earlier one. Call after the schedule or the missing units have changed.
  void WatchNextRelease();
  // Call before a seek.
  void AbortSlowTransfers();
  // Makes `slots` the excluded ones. The transfers that this ends continue from another source.
  void ExcludeSlots(SlotMask slots);
  void QueueRetry(UnitIndex unit, bool prefers_reconstruction);
  // See proto::DeliveryNotice::deferral_ms.
  void Defer(Duration duration) { deferral_end_time_ = session_.loop.Now() + duration; }

  void HandleFailure(SlotIndex sender, const proto::UnitFailure& failure);
  void HandleArrival(UnitIndex unit);
  // Call when the schedule has dropped all requests.
  void Reset() { retries_.clear(); }

  [[nodiscard]] bool IsRetryQueued(UnitIndex unit) const;
  [[nodiscard]] TimePoint deferral_end_time() const { return deferral_end_time_; }

 private:
  struct Retry {
    bool is_queued = false;
    bool prefers_reconstruction = false;
    TimePoint earliest_time;
    RetryBackoff backoff;
  };

  [[nodiscard]] bool IsSendingExpectedUnit(SlotIndex sender) const;
  [[nodiscard]] UnitPlan PlanDefaultSuffix(UnitIndex unit) const;
  // Returns what becomes of the `plans` of `unit` once `excluded_slots` apply.
  [[nodiscard]] std::vector<UnitPlan> RevisePlans(UnitIndex unit, const std::vector<UnitPlan>& plans,
                                                  SlotMask excluded_slots) const;
  void SendRetries();

  const SessionContext& session_;
  Callback<> on_redirect_;
  std::map<UnitIndex, Retry> retries_;
  std::map<SlotIndex, TimePoint> late_times_;
  TimePoint deferral_end_time_;
  std::unique_ptr<Timer> retry_timer_;
  std::unique_ptr<Timer> release_timer_;
  Lifetime lifetime_;
};

}  // namespace stripecast
