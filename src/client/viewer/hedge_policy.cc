#include "client/viewer/hedge_policy.h"

#include <algorithm>

#include "client/viewer/arrival_model.h"

namespace stripecast {
namespace {

// Below kGuardedSlack, so that a burst of seeks causes no hedged request.
constexpr Duration kMinSlack = 1200ms;
// The downlink may be slower than its estimate by this factor.
constexpr double kDownlinkTolerance = 1.5;

}  // namespace

SenderState ClassifySender(const TransferEvidence& evidence) {
  const Duration hedge_time = kChainTime + FromSeconds(kDownlinkTolerance * ToSeconds(evidence.downlink_time));
  if (evidence.sender_time <= std::max(evidence.time_to_deadline - kMinSlack, hedge_time)) return SenderState::kOnTime;
  // On such a downlink, the bytes that arrive twice would make the unit late.
  if (evidence.sender_time <= std::min(evidence.max_downlink_time, evidence.time_to_deadline - kChainTime))
    return SenderState::kOnTime;
  return evidence.has_answered ? SenderState::kLate : SenderState::kUnresponsive;
}

bool ShouldHedge(const TransferEvidence& evidence, bool is_path_suspect, bool was_hedged) {
  const SenderState state = ClassifySender(evidence);
  if (state == SenderState::kOnTime || is_path_suspect) return false;
  // After a false alarm or a failed reconstruction, the remaining sender may still deliver nothing.
  if (was_hedged && evidence.sender_time != Duration::max()) return false;
  if (state == SenderState::kUnresponsive) return true;
  return !evidence.is_group_late && evidence.time_to_deadline - evidence.downlink_time < kMinSlack;
}

HedgeOutcome DecideHedgeOutcome(const TransferEvidence& original, const TransferEvidence& hedge) {
  if (ClassifySender(original) == SenderState::kOnTime) return HedgeOutcome::kOriginalWins;
  if (hedge.sender_time == Duration::max()) return HedgeOutcome::kUndecided;
  if (hedge.sender_time < original.sender_time) return HedgeOutcome::kHedgeWins;
  return hedge.has_just_begun ? HedgeOutcome::kUndecided : HedgeOutcome::kOriginalWins;
}

}  // namespace stripecast
