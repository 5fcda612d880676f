#pragma once

#include "node/scheduling/send_window.h"

namespace stripecast {

// Estimates the rate of a node's link from the bytes that its connections deliver.
//
// A slow link and congested viewers both make many connections late. Only the former also delays the connections to the
// group's other nodes, so the node then probes those. If many of them are late too, the estimate falls, ever faster,
// to just below the delivered rate. Otherwise it grows, ever faster, up to the configured rate. A peer that is late by
// chance thus costs a tenth of the link, however little the congested viewers receive.
//
// A short probe often passes a link that drops other packets. Once the link is known to be slow, new lateness therefore
// returns the estimate to its last decrease without one. It does no I/O. Not thread-safe.
class LinkRateEstimator {
 public:
  LinkRateEstimator(double max_bytes_per_second, TimePoint now);

  void RecordProgress(const SendWindow::Progress& progress, bool is_peer);
  // Counts as delivered what the link is charged for besides the polled bytes.
  void RecordOverhead(double byte_count) { delivered_bytes_ += byte_count; }
  // Call after each batch of RecordProgress. Returns whether the node should now probe its peers.
  bool Update(TimePoint now);

  [[nodiscard]] double bytes_per_second() const { return bytes_per_second_; }
  // Returns whether the link is known to be slow. Otherwise a low estimate may be due to congested viewers.
  [[nodiscard]] bool IsLimitConfirmed() const;
  [[nodiscard]] bool are_viewers_late() const { return is_probing_; }

 private:
  struct PollCounts {
    int total = 0;
    int late = 0;
  };

  void Decrease(double min_bytes_per_second);

  double max_bytes_per_second_;
  double bytes_per_second_;
  double delivered_bytes_per_second_ = 0;
  double limited_bytes_per_second_ = 0;  // The delivered rate at the last decrease.
  double decrease_ = 1;  // The least factor of a decrease. Each one squares it, until the estimate has recovered.
  double growth_ = 0;
  double peak_bytes_per_second_ = 0;       // A decaying maximum of the intervals since the first decrease.
  double decreased_bytes_per_second_ = 0;  // The estimate after the last decrease.
  TimePoint evidence_time_;                // When peers were last late too, or nothing was.
  bool is_probing_ = false;
  // The rest covers the current interval.
  TimePoint start_time_;
  double delivered_bytes_ = 0;
  PollCounts viewer_polls_;
  PollCounts peer_polls_;
};

}  // namespace stripecast
