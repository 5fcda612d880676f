#pragma once

#include <cstdint>
#include <limits>

#include "base/time.h"

namespace stripecast {

// See WorkQueue for their order. The numeric values cross the network.
enum class WorkClass : uint8_t {
  kScheduled = 0,  // Units of playing streams, and their partial XORs.
  kStartup = 1,    // The first units of seeks and starts.
  kDeferred = 2,   // Units of streams that have stalled or are being shed.
  kExcess = 3,     // What a stream requests beyond its reservation.
  kRebuild = 4,
  kIdle = 5,
};

// A ticket's admission_unix_us, which orders the streams in the same way on every node.
using AdmissionTime = int64_t;
// An admission cutoff that sheds no stream.
constexpr AdmissionTime kNoCutoff = std::numeric_limits<AdmissionTime>::max();

struct Priority {
  WorkClass work_class = WorkClass::kIdle;
  TimePoint deadline;  // Orders the jobs of one class. For kStartup, it is the time of the seek.
  AdmissionTime admission_time = 0;
  auto operator<=>(const Priority&) const = default;
};

}  // namespace stripecast
