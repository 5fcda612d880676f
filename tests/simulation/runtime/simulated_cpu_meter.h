#pragma once

#include "base/checksum.h"
#include "io/cpu_meter.h"
#include "tests/simulation/runtime/simulated_loop.h"

namespace stripecast {

// The CPU time of a simulated process, which has one thread. All hosts with a CpuQuota share one.
class SimulatedCpuMeter final : public CpuMeter {
 public:
  explicit SimulatedCpuMeter(const SimulatedLoop& loop) : loop_(loop) {}

  [[nodiscard]] CpuCalibration Calibrate() const override {
    return {loop_.host().cpu_costs.seconds_per_byte, loop_.host().cpu_costs.seconds_per_call};
  }

  [[nodiscard]] CpuSample TakeSample() const override {
    const CpuQuota* quota = loop_.host().cpu_quota;
    return {.threads = {{0, {loop_.cpu_seconds()}}},
            .pool_id = quota == nullptr ? ComputeChecksum(AsBytes(loop_.host().name)) : 0,
            .pool_core_count = quota == nullptr ? 1 : quota->core_count()};
  }

 private:
  const SimulatedLoop& loop_;
};

}  // namespace stripecast
