#include "client/viewer/start_delay_controller.h"

#include <bit>

#include "erasure/quorum_policy.h"
#include "protocol/capacity.h"

namespace stripecast {
namespace {

// A viewer that reaches none of these many nodes plays what it has.
constexpr int kMaxRequestCount = 4;
constexpr Duration kMaxAdmissionAge = 1s;

}  // namespace

bool StartDelayController::RequestStart() {
  if (session_.links.is_suspended()) session_.links.SetSuspended(false);
  if (state_ == State::kIdle && has_lapsed_ && !HasWriteQuorum()) {
    state_ = State::kReconnecting;
  } else if (state_ == State::kIdle) {
    state_ = NeedsRequest() && SendRequest() ? State::kRequesting : State::kDue;
  }
  return state_ == State::kDue;
}

void StartDelayController::Reset() {
  state_ = State::kIdle;
  session_.state.SetStartRequest(0, TimePoint::min());
  timer_.StartAt(TimePoint::max());
}

void StartDelayController::HandleFirstGrant(const StreamGrant& grant) {
  is_newly_admitted_ = grant.admission_time && session_.loop.Now() - *grant.admission_time < kMaxAdmissionAge;
}

void StartDelayController::EnableRequests() {
  if (!std::exchange(is_enabled_, true) && NeedsRequest()) session_.links.OpenDeferredLinks(SelectSlot());
}

void StartDelayController::HandleAnswer(const proto::StartDelay& answer) {
  if (state_ != State::kRequesting || answer.clock_epoch() != session_.state.schedule().clock_epoch()) return;
  if (answer.delay_us() <= 0) return Finish();
  const TimePoint start_time = session_.loop.Now() + std::min(Duration(answer.delay_us()), kMaxStartDelay);
  state_ = State::kWaiting;
  session_.state.SetStartRequest(0, start_time);
  session_.reporter.QueueForAll();
  timer_.StartAt(start_time);
}

void StartDelayController::HandleSubscription() {
  if (!HasWriteQuorum()) return;
  has_lapsed_ = false;
  // The new admission has checked the phase.
  if (is_reconnecting()) timer_.StartAt(session_.loop.Now());
}

bool StartDelayController::HasWriteQuorum() const {
  return QuorumPolicy(session_.state.scheme()).IsPositionWriteQuorum(session_.links.GetSubscribedSlots());
}

bool StartDelayController::NeedsRequest() const {
  const proto::Schedule& schedule = session_.state.schedule();
  const bool is_first_start = schedule.generation() <= 1 && schedule.state() == proto::Schedule::STARTING;
  return is_enabled_ && !(is_newly_admitted_ && is_first_start);
}

SlotMask StartDelayController::SelectSlot() const {
  const SlotMask skipped_slots = session_.links.GetFaultySlots() | session_.state.schedule().start_request_slots();
  const uint32_t group_size = session_.links.group_size();
  for (uint32_t i = 0; i < group_size; ++i) {
    const auto slot = static_cast<SlotIndex>(((session_.state.ticket().seed() % group_size) + i) % group_size);
    if (!HasSlot(skipped_slots, slot)) return GetSlotBit(slot);
  }
  return 0;
}

bool StartDelayController::SendRequest() {
  const SlotMask asked_slots = session_.state.schedule().start_request_slots();
  const SlotMask slot = SelectSlot();
  if (slot == 0 || std::popcount(asked_slots) == kMaxRequestCount) return false;
  session_.state.SetStartRequest(asked_slots | slot, TimePoint::min());
  session_.links.OpenDeferredLinks(slot);
  session_.reporter.QueueForSlot(std::countr_zero(slot));
  timer_.StartAt(session_.loop.Now() + session_.predictor.GetProbeTimeout());
  return true;
}

void StartDelayController::OnTimerExpired() {
  if (!session_.links.is_closed() && (state_ != State::kRequesting || !SendRequest())) Finish();
}

void StartDelayController::Finish() {
  Reset();
  state_ = State::kDue;
  on_due_();
}

}  // namespace stripecast
