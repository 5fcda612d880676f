#pragma once

#include <vector>

#include "erasure/group_layout.h"
#include "headend/admission/transfer_schedule.h"

namespace stripecast {

// The work that each node of a group gets in each second, under each reserved failure. Two failed slots count as
// the sum of their single failures: that has the bursts of a crowd, while the capacity model has the longer chains
// through Q, which are spread evenly. Not thread-safe.
class BacklogForecast {
 public:
  // Streams in one phase. Each share is their bitrate over a node's rate; negative shares remove them.
  struct Streams {
    int64_t phase_s = 0;
    float share = 0;
    float chain_share = 0;       // Of those that need chains of their own.
    float chain_disk_share = 0;  // Likewise, over the disk's rate.
  };

  struct Peaks {
    double max_backlog_s = 0;
    // The sum of the backlogs above kMaxBacklogSeconds, over all seconds, nodes and failures. Added streams raise it
    // exactly if they raise such a backlog.
    double excess_s = 0;
  };

  // A unit stalls at 4 s. The rest is for a failover, and for seeks, which cannot be refused.
  static constexpr float kMaxBacklogSeconds = 1;

  // Work that is released before `start_s` is ignored.
  BacklogForecast(GroupLayout layout, int64_t start_s);

  void AddStreams(const TransferSchedule& schedule, const Streams& streams);

  // Returns the queues of the nodes from `begin_s` to `end_s`, if other work takes `other_share` of each node.
  [[nodiscard]] Peaks ComputePeaks(double other_share, int64_t begin_s, int64_t end_s) const;

 private:
  static constexpr size_t kLaneCount = 4;
  using Lanes = float __attribute__((vector_size(kLaneCount * sizeof(float))));

  template <bool kHasPairs>
  [[nodiscard]] Peaks ComputePeaksOfFaults(float service_s, size_t begin, size_t end) const;

  size_t group_size_;
  bool has_pairs_;  // Of failed slots.
  size_t row_size_;
  size_t bin_size_;
  int64_t start_s_;
  // For each second, one row for each failed slot with the work that its failure adds, and one for a healthy group.
  // A row has the seconds of work of each slot.
  std::vector<Lanes> bins_;
};

}  // namespace stripecast
