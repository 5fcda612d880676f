#pragma once

#include "base/time.h"

namespace stripecast {

// Pure functions that decide whether a unit gets a hedged request.

// Nodes keep this much slack for each unit, however many starts and seeks are waiting. A unit with less is at risk.
constexpr Duration kGuardedSlack = 1500ms;

// What a viewer has learned about one sender of a unit during one probe timeout.
struct TransferEvidence {
  Duration time_to_deadline{};
  Duration downlink_time{};                // Until the unit is complete, if only the downlink limits it.
  Duration sender_time = Duration::max();  // The same at the sender's measured rate; max() if it sent nothing.
  // For the first units of a start or seek, whose measured downlink may be a shaper's burst: the time that the rest
  // takes on the slowest sufficient downlink.
  Duration max_downlink_time{};
  bool has_answered = false;
  bool is_group_late = false;   // See proto::DeliveryNotice.
  bool has_just_begun = false;  // It has sent for only a part of the round, so it is faster than measured.
};

enum class SenderState : uint8_t {
  kOnTime,        // It leaves enough slack, or another sender would be no faster.
  kLate,          // It answers, but the unit is waiting in its queue or for its disk.
  kUnresponsive,  // Its connection delivers too little, and not even the answer.
};

SenderState ClassifySender(const TransferEvidence& evidence);

// `is_path_suspect` means that more nodes are unresponsive than the parities cover, so the viewer's own path is the
// likely cause.
bool ShouldHedge(const TransferEvidence& evidence, bool is_path_suspect, bool was_hedged);

enum class HedgeOutcome : uint8_t { kUndecided, kOriginalWins, kHedgeWins };

// Two senders would share the downlink, so the slower is fenced as soon as either has shown that it delivers.
HedgeOutcome DecideHedgeOutcome(const TransferEvidence& original, const TransferEvidence& hedge);

}  // namespace stripecast
