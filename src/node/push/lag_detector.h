#pragma once

#include <span>

#include "base/time.h"
#include "protocol/node_status.pb.h"

namespace stripecast {

// Decides whether a node is slower than its viewers need: it has a backlog and is short of capacity, while its group
// can do without it and most peers have neither symptom. A node that is late at full speed is only overloaded, and
// excluding it would add reconstruction traffic.
//
// An excluded node has no traffic and so no symptoms. It therefore lags until it passes a throughput probe. A node that
// its group has suspected is probed too, because a slow link loses heartbeats only until the viewers have left.
// A node also lags while it pauses again and again, and most peers do not. It does no I/O. Not thread-safe.
class LagDetector {
 public:
  struct Conditions {
    proto::NodeLoad load;
    std::span<const proto::NodeLoad> peer_loads;
    bool is_suspected = false;
    bool can_be_excluded = true;  // The group tolerates one more fault besides its suspected peers.
  };

  void RecordProbe(bool has_passed);
  void Update(const Conditions& conditions, TimePoint now);

  [[nodiscard]] bool is_lagging() const { return is_lagging_ || has_frequent_pauses_; }
  [[nodiscard]] bool has_frequent_pauses() const { return has_frequent_pauses_; }
  [[nodiscard]] bool has_failed_probes() const { return failed_probe_count_ == kMaxFailedProbeCount; }
  [[nodiscard]] bool NeedsProbe(TimePoint now) const { return now >= probe_time_; }

 private:
  static constexpr int kMaxFailedProbeCount = 2;

  bool is_lagging_ = false;  // Until a probe passes.
  bool has_frequent_pauses_ = false;
  TimePoint probe_time_ = TimePoint::max();
  TimePoint fast_link_time_;  // Of the last update without has_slow_link.
  int failed_probe_count_ = 0;
};

}  // namespace stripecast
