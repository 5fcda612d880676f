#pragma once

#include <deque>
#include <memory>

#include "node/membership/failure_detector.h"

namespace stripecast {

// The outcomes of the last second, or of up to four seconds where that is needed for a significant count.
class OutcomeWindow {
 public:
  void RecordOutcome(bool is_late, TimePoint now) { outcomes_.push_back({now, is_late}); }
  // Drops the expired outcomes, and returns the share of late ones among the rest.
  double UpdateLateShare(TimePoint now);
  [[nodiscard]] bool IsSignificant() const { return outcomes_.size() >= kSignificantCount; }

 private:
  static constexpr size_t kSignificantCount = 8;

  struct Outcome {
    TimePoint time;
    bool is_late = false;
  };

  std::deque<Outcome> outcomes_;
};

// Decides whether a node is slower than its viewers need. There are two symptoms, which count only if the node's peers
// do not have them too:
//
// - Most units leave the node late while its disk is busy, although neither that nor its link runs at the configured
//   rate. A node that is late at full speed is only overloaded, and excluding it would add reconstruction traffic.
// - Viewers confirm most sampled transfers late: a slow link, which socket buffers hide from the node's schedulers.
//
// An excluded node has no traffic and so no symptoms. It therefore lags until it passes a throughput probe. A node that
// its group has suspected is probed too, because a slow link loses heartbeats only until the viewers have left.
// It does no I/O. Not thread-safe.
class LagDetector {
 public:
  struct Conditions {
    bool is_disk_busy = false;
    bool is_at_full_speed = false;
    bool is_cpu_overloaded = false;
    bool is_suspected = false;
    bool is_peer_suspected = false;
    NodeLoad peer_load;
  };

  void RecordUnit(bool is_late, TimePoint now) { units_.RecordOutcome(is_late, now); }
  // Returns whether the transfer that starts now is a sample. If so, `transfer` must expire when the viewer has it.
  bool SampleTransfer(std::weak_ptr<void> transfer, TimePoint now);
  void RecordProbe(bool has_passed);
  // Call about four times a second.
  void Update(const Conditions& conditions, TimePoint now);

  [[nodiscard]] bool is_lagging() const { return is_lagging_; }
  [[nodiscard]] bool NeedsProbe(TimePoint now) const { return now >= probe_time_; }
  // The late shares, for the peers' Conditions.
  [[nodiscard]] const NodeLoad& load() const { return load_; }

 private:
  struct Sample {
    TimePoint start_time;
    std::weak_ptr<void> transfer;
  };

  void CollectSamples(TimePoint now);

  OutcomeWindow units_;
  OutcomeWindow transfers_;
  std::deque<Sample> unconfirmed_samples_;
  TimePoint last_sample_time_;
  TimePoint viewer_congestion_end_time_;
  bool had_late_transfers_ = false;
  NodeLoad load_;
  bool is_lagging_ = false;
  TimePoint probe_time_ = TimePoint::max();
  int failed_probe_count_ = 0;
};

}  // namespace stripecast
