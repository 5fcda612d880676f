#pragma once

#include <array>

#include "client/viewer/experience_reporter.h"
#include "client/viewer/group_links.h"
#include "client/viewer/stream_state.h"
#include "client/viewer/unit_assembler.h"

namespace stripecast {

// Sends a stream's schedule and position to its nodes. Reports that are queued within one callback become one message.
// Not thread-safe.
class ScheduleReporter {
 public:
  // The referents must outlive the reporter.
  ScheduleReporter(EventLoop& loop, const StreamState& state, const UnitAssembler& assembler, GroupLinks& links);

  void QueueForAll() { QueueReport(~SlotMask{0}); }
  void QueueForSlot(SlotIndex slot) { QueueReport(GetSlotBit(slot)); }
  // For a change that matters only to the senders of units. Each node gets a report shortly before its next unit is
  // released, unless it has had one by then. When all viewers act at once, that spares the nodes most of the messages.
  void QueueForSenders();
  // Selects healthy nodes in rotation: a write quorum, and one more while a failure may still be unnoticed.
  void QueueForQuorum();
  // Sends the queued report, if any, now.
  void Flush();

  [[nodiscard]] proto::ViewerMessage MakeReport() const;

 private:
  void QueueReport(SlotMask recipients);
  void QueueDueReports();

  EventLoop& loop_;
  const StreamState& state_;
  const UnitAssembler& assembler_;
  GroupLinks& links_;
  std::unique_ptr<Timer> due_timer_;
  ExperienceReporter experience_{loop_};
  SlotMask recipients_ = 0;
  SlotIndex last_quorum_slot_;
  std::array<TimePoint, kMaxGroupSize> due_times_;  // Of each slot's next report.
  Lifetime lifetime_;
};

}  // namespace stripecast
