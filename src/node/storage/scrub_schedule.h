#pragma once

#include "node/storage/scrubber.h"

namespace stripecast {

// Scrubs each replica once in each scrub interval, at a calendar time that follows from a hash of its id, which spreads
// the reads evenly. A file records up to when the scrubs are done, so those that fell due while the node was down run
// after its start.
class ScrubSchedule {
 public:
  ScrubSchedule(const StorageContext& context, Scrubber& scrubber);

 private:
  Task<> ScrubPeriodically();
  // Times are calendar times, since the epoch.
  Task<Duration> LoadCursor();
  Task<> StoreCursor(Duration time);

  const StorageContext& context_;
  Scrubber& scrubber_;
  TaskGroup tasks_;
};

}  // namespace stripecast
