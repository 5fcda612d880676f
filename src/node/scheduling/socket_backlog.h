#pragma once

#include <deque>

#include "base/token_bucket.h"
#include "protocol/channel.h"

namespace stripecast {

// Decides when a pacer must leave room on its link for data that is still in sockets.
//
// A link that is slower than configured leaves a backlog there. At the full rate, new slices would replace it as fast
// as it drains, and the link would keep dropping packets. Sampled slices that leave their sockets late therefore incur
// a debt of idle time.
//
// Viewers' paths must not slow a node. A debt is therefore incurred only by a slice that the local queue refused, or by
// one to a peer while those two kinds have recently outnumbered all timely slices. See journal/socket-backlog.md.
// Not thread-safe.
class SocketBacklog {
 public:
  struct Path {
    Duration max_delay{};  // A slice is late if its channel stays congested for longer.
    bool is_internal = false;
  };

  SocketBacklog(double bytes_per_second, TimePoint now);

  // `channel` may be destroyed at any time.
  void RecordSlice(const Channel& channel, size_t length, Path path, TimePoint now);
  // Call before each batch of slices.
  void PollSamples(TimePoint now);
  [[nodiscard]] bool IsLinkSlow() const;
  // Returns the share of the link's configured rate that the pacer may use.
  [[nodiscard]] double GetRateShare(TimePoint now) const;

 private:
  struct Sample {
    const Channel* channel = nullptr;
    std::weak_ptr<void> channel_token;
    size_t byte_count = 0;  // Of all slices since the previous sample.
    TimePoint late_time;
    TimePoint poll_time;
    bool is_internal = false;
    bool was_refused_locally = false;
    bool is_late = false;
  };

  // Returns whether the slice is still in its socket.
  bool PollSample(Sample& sample, TimePoint now);
  void RecordOutcome(const Sample& sample, TimePoint now);
  void AddDebt(const Sample& sample, TimePoint now);

  double bytes_per_second_;
  std::deque<Sample> samples_;  // By poll_time.
  size_t unsampled_byte_count_ = 0;
  TimePoint next_sample_time_;
  double late_share_ = 0;
  double own_link_late_share_ = 0;  // Ignores the late slices that a viewer's path may explain.
  TimePoint recovery_end_time_;
  TokenBucket link_seconds_;  // Negative while the pacer owes idle time.
};

}  // namespace stripecast
