#pragma once

#include "base/time.h"
#include "io/cpu_meter.h"
#include "protocol/cpu_status.pb.h"
#include "protocol/node_status.pb.h"

namespace stripecast {

// Averages a node's CPU time and its work over the same period, so that their ratio is its cost. Not thread-safe.
class CpuMonitor {
 public:
  // Calibrates `meter`, which must outlive the monitor. The calibration is repeated at growing intervals, and its
  // lowest costs count, because other processes can only raise them.
  CpuMonitor(const CpuMeter& meter, TimePoint now);

  // Adds the time since the last call, in which the node did the work that `node_status` describes.
  const proto::CpuStatus& UpdateStatus(const proto::NodeStatus& node_status, TimePoint now);

 private:
  void Calibrate(TimePoint now);

  const CpuMeter& meter_;
  proto::CpuStatus status_;
  CpuSample sample_;
  TimePoint sample_time_;
  TimePoint calibration_time_;  // Of the next one.
  Duration calibration_interval_{};
  uint64_t stored_bytes_ = UINT64_MAX;
  std::map<int, double> thread_shares_;
};

}  // namespace stripecast
