#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/ids.h"
#include "base/token_bucket.h"
#include "erasure/erasure_scheme.h"

namespace stripecast {

// Accounts the media time that one node sends to each stream as reserved work, across the stream's connections. A
// viewer that seeks in a loop or reports a false playhead exceeds its reservation, and then gets only spare capacity.
// Real-time playback never exceeds it, even straight after such a loop. Not thread-safe.
class StreamBudgets {
 public:
  struct Request {
    StreamId stream{};
    ErasureScheme scheme;
    Duration cost{};            // The unit's length, in media time at the reserved bitrate.
    bool has_deadline = false;  // False for starts, seeks and stalls.
  };

  // Charges the unit and returns true, or returns false if it exceeds the reservation.
  bool TryCharge(const Request& request, TimePoint now);
  // Call once for each charged unit that has a deadline. Returns the earliest deadline that it may have, so that a
  // stream's units are never due much faster than they play.
  TimePoint ReserveDeadline(const Request& request, TimePoint now);

 private:
  struct Budget {
    TokenBucket media_seconds;
    TimePoint playback_end_time;  // When the units with a deadline would have played, each from its release on.
  };

  Budget& GetBudget(const Request& request, TimePoint now);

  absl::flat_hash_map<StreamId, Budget> budgets_;
  TimePoint next_cleanup_time_;
};

}  // namespace stripecast
