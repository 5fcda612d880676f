#pragma once

#include <atomic>
#include <optional>

#include "base/task.h"
#include "base/token_bucket.h"
#include "io/event_loop.h"
#include "node/node_options.h"
#include "node/scheduling/priority.h"

namespace stripecast {

// One node's access to the idle capacity of its machine's link.
//
// The nodes share one clock in memory: the time at which the link will have carried all that they have charged to it.
// A node always sends within its reserved share, whatever that clock says, and charges those bytes too. It sends beyond
// its share only while the clock is at most a few milliseconds ahead. A sibling that needs its share therefore gets it
// at once, and a node that dies or pauses holds nothing. See journal/machines.md.
class MachineLink {
 public:
  // Returns nullopt for a node without siblings.
  static std::optional<MachineLink> Create(const NodeOptions& options, TimePoint now);

  void ChargeBytes(double byte_count, TimePoint now);
  // Stops all borrowing on the machine for a second, because the link is slower than its configured rate.
  void SuspendBorrowing(TimePoint now);

  [[nodiscard]] bool CanBorrow(WorkClass work_class, TimePoint now) const;
  // Returns when to call CanBorrow again after it has returned false; TimePoint::max() if the class never borrows.
  [[nodiscard]] TimePoint GetRetryTime(WorkClass work_class) const;

 private:
  MachineLink(std::atomic<int64_t>& clock, double bytes_per_second)
      : clock_(&clock), bytes_per_second_(bytes_per_second) {}

  [[nodiscard]] TimePoint ReadClock() const;

  std::atomic<int64_t>* clock_;  // Nanoseconds of the host's monotonic clock.
  double bytes_per_second_;
};

// Limits what a rebuild requests to its node's share of the link and the machine's idle capacity. Its senders borrow
// from other machines' links, and together could crowd out the partial XORs that this node's siblings receive.
class RebuildPacer {
 public:
  RebuildPacer(EventLoop& loop, MachineLink link, double link_mbit);

  // Completes when `byte_count` bytes may be requested.
  Task<> AcquireBytes(size_t byte_count);

 private:
  EventLoop& loop_;
  MachineLink link_;
  TokenBucket reserved_bytes_;
};

}  // namespace stripecast
