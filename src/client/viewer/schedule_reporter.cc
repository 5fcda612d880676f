#include "client/viewer/schedule_reporter.h"

#include <bit>

#include "erasure/quorum_policy.h"

namespace stripecast {
namespace {

// A node closes a connection without reports.
constexpr Duration kKeepaliveInterval = 10s;
// Covers the way of a report to a node, and the early start of a long unit.
constexpr Duration kSenderReportLead = 1s;

}  // namespace

ScheduleReporter::ScheduleReporter(EventLoop& loop, const StreamState& state, const UnitAssembler& assembler,
                                   GroupLinks& links)
    : loop_(loop),
      state_(state),
      assembler_(assembler),
      links_(links),
      due_timer_(loop.CreateTimer([this] { QueueDueReports(); })),
      last_quorum_slot_(loop.GenerateRandom() % kMaxGroupSize) {
  due_times_.fill(loop.Now() + kKeepaliveInterval);
  due_timer_->StartAfter(kKeepaliveInterval);
}

void ScheduleReporter::QueueForSenders() {
  if (state_.schedule().state() != proto::Schedule::PLAYING) return QueueForAll();
  const TimePoint now = loop_.Now();
  for (UnitIndex unit = assembler_.next_unit(); unit < state_.timeline().unit_count(); ++unit) {
    const Duration delay = state_.planner().GetReleaseTime(unit) - state_.GetPlayhead(now) - kSenderReportLead;
    if (delay > kKeepaliveInterval) break;
    for (const UnitPlan& plan : state_.planner().ListPlans(unit))
      due_times_[plan.sender] = std::min(due_times_[plan.sender], now + delay);
  }
  QueueDueReports();
}

void ScheduleReporter::QueueDueReports() {
  TimePoint next_time = TimePoint::max();
  for (SlotIndex slot = 0; slot < links_.group_size(); ++slot) {
    if (due_times_[slot] <= loop_.Now()) {
      QueueForSlot(slot);
    } else {
      next_time = std::min(next_time, due_times_[slot]);
    }
  }
  if (next_time != TimePoint::max()) due_timer_->StartAt(next_time);
}

void ScheduleReporter::QueueForQuorum() {
  const uint32_t group_size = links_.group_size();
  const QuorumPolicy quorums(state_.scheme());
  const uint32_t recipient_count = std::max(quorums.GetPositionWriteQuorum(),
                                            quorums.GetMarkerWriteQuorum() + (links_.GetFaultySlots() == 0 ? 1 : 0));
  SlotMask recipients = 0;
  for (uint32_t i = 0; i < group_size; ++i) {
    last_quorum_slot_ = (last_quorum_slot_ + 1) % group_size;
    recipients |= GetSlotBit(last_quorum_slot_) & ~links_.GetFaultySlots();
    if (std::cmp_equal(std::popcount(recipients), recipient_count)) break;
  }
  QueueReport(recipients);
}

void ScheduleReporter::QueueReport(SlotMask recipients) {
  if (recipients_ == 0) loop_.Post(lifetime_.Bind([this] { Flush(); }));
  recipients_ |= recipients;
}

void ScheduleReporter::Flush() {
  if (recipients_ == 0 || links_.is_closed()) return;
  proto::ViewerMessage message = MakeReport();
  bool needs_experience = experience_.ObserveSchedule(message.schedule());
  for (SlotIndex slot = 0; slot < links_.group_size(); ++slot) {
    if (!HasSlot(recipients_, slot)) continue;
    if (needs_experience && !HasSlot(links_.GetFaultySlots(), slot) && links_.GetActivity(slot).has_answered) {
      *message.mutable_experience() = experience_.TakeReport();
      needs_experience = false;
    }
    links_.Send(slot, message);
    message.clear_experience();
    due_times_[slot] = loop_.Now() + kKeepaliveInterval;
  }
  recipients_ = 0;
  if (links_.is_suspended()) links_.SetSuspended(message.schedule().state() == proto::Schedule::PAUSED);
  due_timer_->StartAt(std::ranges::min(std::span(due_times_).first(links_.group_size())));
}

proto::ViewerMessage ScheduleReporter::MakeReport() const {
  proto::ViewerMessage message = state_.MakeMessage(loop_.Now());
  message.mutable_schedule()->set_next_unit(assembler_.next_unit());
  for (const auto& [unit, transfer] : assembler_.transfers()) {
    if (transfer.IsComplete()) message.mutable_schedule()->add_received_units(unit);
  }
  return message;
}

}  // namespace stripecast
