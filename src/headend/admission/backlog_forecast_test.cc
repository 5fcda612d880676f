#include "headend/admission/backlog_forecast.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

TEST(BacklogForecastTest, TheSlotOfPSendsTheUnitsOfBothFailedSlots) {
  const TransferSchedule schedule{{.release_s = 0, .length_s = 2, .slot = 3, .parity_slot = 11},
                                  {.release_s = 1, .length_s = 2, .slot = 7, .parity_slot = 11}};
  const auto compute_backlog = [&](uint32_t reserved_faults) {
    BacklogForecast forecast(GroupLayout(ErasureScheme(12, 2), reserved_faults), 0);
    forecast.AddStreams(schedule, {.share = 1});
    return forecast.ComputePeaks(0, 0, 10).max_backlog_s;
  };
  EXPECT_EQ(compute_backlog(1), 1);
  EXPECT_EQ(compute_backlog(2), 2);
}

}  // namespace
}  // namespace stripecast
