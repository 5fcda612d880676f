#include "client/viewer/startup_policy.h"

#include "erasure/timeline.h"

namespace stripecast {
namespace {

// Covers a slower chain and errors of the downlink estimate.
constexpr Duration kSlackAfterFailover = 525ms;

}  // namespace

StartupDecision DecideStartup(std::vector<MissingUnit> units, Duration probe_timeout, Duration queue_delay) {
  if (units.empty() || units.front().time_to_release > Duration::zero()) return {};
  for (MissingUnit& unit : units) {
    // A unit beyond the first buffer is postponed while an earlier one is late.
    unit.is_withheld = unit.is_withheld || unit.time_to_release > Duration::zero();
    if (!unit.has_begun) unit.time_to_release = std::max(unit.time_to_release, queue_delay);
  }
  // A sender is probed after one timeout, and hedged after another.
  const Duration failover_time = (2 * probe_timeout) + kChainTime;
  StartupDecision decision;
  for (size_t i = 0; i < units.size() && units[i].time_to_deadline < kViewerBuffer; ++i) {
    const Duration deficit =
        PredictCompletion(units, i, failover_time) + kSlackAfterFailover - units[i].time_to_deadline;
    if (deficit > Duration::zero()) decision = {std::max(decision.deficit, deficit), units[i].index + 1};
  }
  return decision;
}

}  // namespace stripecast
