#pragma once

#include <span>

#include "base/ids.h"
#include "base/time.h"

namespace stripecast {

// Pure functions that predict when a viewer's missing units arrive. The hedged request and the start both use them.

// The usual time from a request for a reconstruction to its first byte.
constexpr Duration kChainTime = 300ms;
// Timers that wait for a prediction to change run at most this often.
constexpr Duration kMinPredictionInterval = 30ms;

// A unit that has not completely arrived. Its times count from now, and assume that the stream plays.
struct MissingUnit {
  UnitIndex index = 0;
  size_t missing_length = 0;
  bool has_begun = false;
  bool is_withheld = false;      // It is requested only when the units before it are almost complete.
  Duration transfer_time{};      // Of missing_length, on the whole downlink.
  Duration max_transfer_time{};  // The same, unless the measured bytes may all have been part of a burst.
  Duration time_to_release{};
  Duration time_to_deadline{};
  Duration missing_duration{};  // The media time of missing_length.
};

// Returns the time until units[index] is complete if its sender first pauses for `interruption`. It waits for the
// earlier units, and shares the downlink equally with the later ones that are released in the meantime.
Duration PredictCompletion(std::span<const MissingUnit> units, size_t index, Duration interruption = {});

// Returns how long from now units[index] should wait so that it does not share the downlink with the units before it.
// That is until they are almost complete, and never beyond the deadline of the last one.
Duration ComputeReleaseDelay(std::span<const MissingUnit> units, size_t index);

// Returns an interruption, close to the longest, that leaves units[index] `slack`. It is negative if there is none.
Duration ComputeTolerableInterruption(std::span<const MissingUnit> units, size_t index, Duration slack);

}  // namespace stripecast
