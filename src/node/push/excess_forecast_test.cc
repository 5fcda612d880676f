#include "node/push/excess_forecast.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

TEST(ExcessForecastTest, CountsOnlyPeaksThatCoincide) {
  Manifest manifest;  // 100 bytes a second on average, and 250 in its second quarter.
  for (UnitIndex unit = 0; unit < 200; ++unit) manifest.AddUnit(unit / 50 == 1 ? 500 : 100, 0, 2s, true);
  ExcessForecast aligned;
  ExcessForecast spread;
  for (UnitIndex index = 0; index < 4; ++index) {
    aligned.AddStream(manifest, 100, 0);
    spread.AddStream(manifest, 100, 50 * index);
  }
  EXPECT_DOUBLE_EQ(aligned.GetMaxBytesPerSecond(), 4 * 150);
  EXPECT_DOUBLE_EQ(spread.GetMaxBytesPerSecond(), 50);
}

}  // namespace
}  // namespace stripecast
