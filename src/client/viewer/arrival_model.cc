#include "client/viewer/arrival_model.h"

#include <algorithm>

namespace stripecast {

Duration PredictCompletion(std::span<const MissingUnit> units, size_t index, Duration interruption) {
  Duration completion{};
  for (const MissingUnit& unit : units.first(index + 1)) {
    completion = std::max(completion, unit.time_to_release) + unit.transfer_time;
  }
  completion += interruption;
  for (const MissingUnit& later : units.subspan(index + 1)) {
    if (later.is_withheld || later.time_to_release >= completion) break;
    completion += std::min({completion - later.time_to_release, later.transfer_time, units[index].transfer_time});
  }
  return completion;
}

Duration ComputeReleaseDelay(std::span<const MissingUnit> units, size_t index) {
  if (index == 0) return {};
  return std::min(PredictCompletion(units.first(index), index - 1), units[index - 1].time_to_deadline) - kChainTime;
}

Duration ComputeTolerableInterruption(std::span<const MissingUnit> units, size_t index, Duration slack) {
  const Duration latest_completion = units[index].time_to_deadline - slack;
  const Duration excess = latest_completion - PredictCompletion(units, index);
  if (excess <= Duration::zero()) return excess;
  // An interruption costs its own duration, and as much again once the next unit shares the downlink.
  return std::max(excess / 2, excess - (PredictCompletion(units, index, excess) - latest_completion));
}

}  // namespace stripecast
