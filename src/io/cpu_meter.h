#pragma once

#include <cstdint>
#include <map>
#include <memory>

namespace stripecast {

// The CPU time that delivery is expected to need.
struct CpuCalibration {
  double seconds_per_byte = 0;        // To copy, verify, encrypt and send.
  double seconds_per_message = 0;     // The same for a short message.
  double seconds_per_connection = 0;  // To accept a viewer, with its TLS handshake.
};

// Times are totals since an arbitrary origin.
struct CpuSample {
  struct ThreadTimes {
    double run_s = 0;
    double wait_s = 0;     // Runnable, but without a core.
    double movable_s = 0;  // The part of both that other threads would take over if this one were saturated.
  };

  std::map<int, ThreadTimes> threads;  // By thread id.
  // A pool is the set of cores, or the cgroup quota, that limits the process. Processes with equal ids share it.
  uint64_t pool_id = 0;
  double pool_core_count = 1;
  double core_busy_s = 0;  // The mean busy time of the cores on which the process may run, for any process.
};

// Measures the CPU time that a process has and uses.
class CpuMeter {
 public:
  virtual ~CpuMeter() = default;
  // Blocks for a few milliseconds.
  [[nodiscard]] virtual CpuCalibration Calibrate() const = 0;
  [[nodiscard]] virtual CpuSample TakeSample() const = 0;
};

class IoThreads;

// Samples must be taken on the loop of `threads`, which must outlive the meter.
std::unique_ptr<CpuMeter> CreateSystemCpuMeter(const IoThreads& threads);

}  // namespace stripecast
