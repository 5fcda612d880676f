#include "client/viewer/arrival_model.h"

#include <gtest/gtest.h>

#include <vector>

namespace stripecast {
namespace {

// Two consecutive units of 2 s, at the release of the first.
std::vector<MissingUnit> MakeUnits(Duration first_transfer_time, Duration second_transfer_time) {
  return {{.transfer_time = first_transfer_time, .time_to_deadline = 4s},
          {.transfer_time = second_transfer_time, .time_to_release = 2s, .time_to_deadline = 6s}};
}

TEST(ArrivalModelTest, AUnitWaitsForItsReleaseAndForEarlierUnits) {
  EXPECT_EQ(PredictCompletion(MakeUnits(1s, 1s), 1), 3s);
  EXPECT_EQ(PredictCompletion(MakeUnits(3s, 1s), 1), 4s);
}

TEST(ArrivalModelTest, AnInterruptionCostsTwiceOnceTheNextUnitSharesTheDownlink) {
  EXPECT_EQ(PredictCompletion(MakeUnits(1s, 2s), 0, 500ms), 1500ms);
  EXPECT_EQ(PredictCompletion(MakeUnits(2s, 2s), 0, 500ms), 3s);
}

TEST(ArrivalModelTest, SharingEndsWithTheShorterUnit) {
  EXPECT_EQ(PredictCompletion(MakeUnits(2s, 100ms), 0, 1s), 3100ms);
  EXPECT_EQ(PredictCompletion(MakeUnits(100ms, 2s), 0, 3s), 3200ms);
}

TEST(ArrivalModelTest, AWithheldUnitDoesNotShareTheDownlink) {
  std::vector<MissingUnit> units = MakeUnits(2s, 2s);
  units[1].is_withheld = true;
  EXPECT_EQ(PredictCompletion(units, 0, 1s), 3s);
}

TEST(ArrivalModelTest, AReleaseWaitsUntilTheUnitBeforeItIsAlmostCompleteOrDue) {
  EXPECT_EQ(ComputeReleaseDelay(MakeUnits(3s, 2s), 0), 0s);
  EXPECT_EQ(ComputeReleaseDelay(MakeUnits(3s, 2s), 1), 3s - kChainTime);
  EXPECT_EQ(ComputeReleaseDelay(MakeUnits(60s, 2s), 1), 4s - kChainTime);
}

TEST(ArrivalModelTest, TheTolerableInterruptionLeavesTheRequestedSlack) {
  for (Duration transfer_time{}; transfer_time <= 2s; transfer_time += 100ms) {
    const std::vector<MissingUnit> units = MakeUnits(transfer_time, 2s);
    const Duration slack = 4s - PredictCompletion(units, 0, ComputeTolerableInterruption(units, 0, 1750ms));
    EXPECT_GE(slack, 1750ms);
    EXPECT_LE(slack, 2s);
  }
  EXPECT_LT(ComputeTolerableInterruption(MakeUnits(3s, 2s), 0, 1750ms), 0s);
}

}  // namespace
}  // namespace stripecast
