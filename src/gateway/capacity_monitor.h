#pragma once

#include <atomic>
#include <functional>

#include "gateway/gateway_options.h"
#include "gateway/playback/gateway_capacity.h"
#include "io/cpu_meter.h"
#include "io/runtime.h"

namespace stripecast {

// What a gateway's process may use.
struct GatewayHost {
  const CpuMeter& cpu_meter;  // Of the gateway's main loop.
  std::function<uint64_t()> read_descriptor_limit;
};

// Keeps the limits of a GatewayCapacity up to date.
//
// The CPU's limit is the bitrate at which the cores that the gateway can get would be busy after a burst of seeks,
// which turns cache hits into misses. The cost of a byte and the share of misses start from a calibration without hits,
// and follow the measured ones as the load rises. Not thread-safe.
class CapacityMonitor {
 public:
  // `host.cpu_meter` must outlive the monitor.
  CapacityMonitor(Runtime runtime, const GatewayHost& host, const GatewayOptions& options);

  [[nodiscard]] GatewayCapacity& capacity() { return capacity_; }
  // For each worker's HttpServer. Unlike the other methods, it may be called on any thread.
  [[nodiscard]] size_t soft_connection_limit() const { return soft_connection_limit_; }

 private:
  struct Sample {
    TimePoint time;
    CpuSample cpu;
    double sent_byte_count = 0;     // To players.
    double fetched_byte_count = 0;  // From nodes.
    double refusal_count = 0;
  };

  [[nodiscard]] Sample TakeSample() const;
  void UpdateAverages();
  [[nodiscard]] double EstimateCoreCount() const;
  // Returns the bitrate that would keep all of those cores busy if a further `added_miss_share` of it missed the cache.
  [[nodiscard]] double EstimateCpuMbit(double added_miss_share) const;
  void UpdateLimits();

  Runtime runtime_;
  GatewayHost host_;
  GatewayOptions options_;
  GatewayCapacity capacity_;
  std::atomic<size_t> soft_connection_limit_ = 0;
  double calibrated_seconds_per_byte_;
  Sample sample_;
  // Exponential averages.
  double used_core_count_ = 0;
  double waiting_thread_count_ = 0;  // Runnable, but without a core.
  double busy_share_ = 0;            // Of the gateway's cores, for any process.
  double sent_bytes_per_second_ = 0;
  double fetched_bytes_per_second_ = 0;
  double refusals_per_second_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace stripecast
