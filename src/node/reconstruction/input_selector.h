#pragma once

#include <functional>

#include "base/result.h"
#include "erasure/reconstruction_plan.h"

namespace stripecast {

// Chooses the slots that the attempts of one reconstruction avoid. Q can replace any one input, so a chain that fails
// at one slot is followed by a chain without it. Each failure excludes another slot, so the attempts end.
class InputSelector {
 public:
  // Makes a plan for the given avoided slots, and returns the slots that it reads.
  using Planner = std::function<SlotMask(SlotMask)>;

  // `lost_slots` are known to lack the replica.
  explicit InputSelector(SlotMask lost_slots = 0) : failed_slots_(lost_slots) {}

  // Returns whether another attempt can succeed. If so, the last call of `plan` has made its plan, which avoids the
  // slots that have failed and, as far as possible, those that the caller and the group distrust, in that order.
  [[nodiscard]] bool PlanAttempt(SlotMask requested_slots, SlotMask suspected_slots, const Planner& plan) const;
  // `faulty_slots` is that of ChainExecutor::Outcome.
  void RecordFailure(const Error& error, SlotMask faulty_slots);

  // Why no attempt can succeed. It has kDataLoss only if every failure had, because any other input may return.
  [[nodiscard]] const Error& error() const { return error_; }

 private:
  SlotMask failed_slots_;
  bool is_exhausted_ = false;
  Error error_{ErrorCode::kDataLoss, "too many slots lack the replica"};
};

}  // namespace stripecast
