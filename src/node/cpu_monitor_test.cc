#include "node/cpu_monitor.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

struct FakeCpuMeter final : CpuMeter {
  [[nodiscard]] CpuCalibration Calibrate() const override { return {cost, cost, cost}; }
  [[nodiscard]] CpuSample TakeSample() const override { return {.threads = {{1, {}}}}; }

  double cost = 4;
};

TEST(CpuMonitorTest, ABusyHostAtTheStartDoesNotLowerTheCapacityForGood) {
  FakeCpuMeter meter;
  const TimePoint start_time(1h);
  CpuMonitor monitor(meter, start_time);
  EXPECT_EQ(monitor.UpdateStatus({}, start_time + 1s).seconds_per_byte(), 4);
  meter.cost = 2;
  EXPECT_EQ(monitor.UpdateStatus({}, start_time + 1min).seconds_per_byte(), 2);
  meter.cost = 8;
  EXPECT_EQ(monitor.UpdateStatus({}, start_time + 1h).seconds_per_connection(), 2);
}

TEST(CpuMonitorTest, RequestingStreamsCountAsSubscriptions) {
  const FakeCpuMeter meter;
  proto::NodeStatus status;
  status.mutable_delivery()->set_subscription_count(10);
  status.mutable_delivery()->set_requesting_stream_count(30);
  EXPECT_NEAR(CpuMonitor(meter, TimePoint(1h)).UpdateStatus(status, TimePoint(2h)).subscription_count(), 40, 0.01);
}

}  // namespace
}  // namespace stripecast
