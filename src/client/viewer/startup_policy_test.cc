#include "client/viewer/startup_policy.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

constexpr Duration kProbeTimeout = 250ms;

// The units of 2 s that follow a complete unit 0.
std::vector<MissingUnit> MakeUnits(const std::vector<Duration>& transfer_times) {
  std::vector<MissingUnit> units;
  for (UnitIndex index = 1; index <= transfer_times.size(); ++index) {
    units.push_back({.index = index,
                     .is_withheld = index <= 2,
                     .transfer_time = transfer_times[index - 1],
                     .time_to_release = std::max<Duration>((index * 2s) - 4s, 0s),
                     .time_to_deadline = index * 2s});
  }
  return units;
}

TEST(StartupPolicyTest, AFastDownlinkStartsAfterOneUnit) {
  EXPECT_EQ(DecideStartup(MakeUnits({200ms, 200ms, 200ms}), kProbeTimeout, 100ms).deficit, 0s);
}

TEST(StartupPolicyTest, ASlowDownlinkStartsBeforeItsSecondUnitIsComplete) {
  const StartupDecision decision = DecideStartup(MakeUnits({1500ms, 1s, 2s}), kProbeTimeout, 0s);
  EXPECT_GT(decision.deficit, 0s);
  EXPECT_LT(decision.deficit, 1500ms);
  EXPECT_EQ(DecideStartup(MakeUnits({400ms, 1s, 2s}), kProbeTimeout, 0s).deficit, 0s);
}

TEST(StartupPolicyTest, ALongThirdUnitDelaysTheStart) {
  EXPECT_EQ(DecideStartup(MakeUnits({400ms, 2500ms, 2s}), kProbeTimeout, 0s).required_end_unit, 3);
}

TEST(StartupPolicyTest, AUnitBeyondTheFirstBufferDoesNotDelayTheStart) {
  EXPECT_EQ(DecideStartup(MakeUnits({400ms, 2s, 2s}), kProbeTimeout, 0s).deficit, 0s);
}

TEST(StartupPolicyTest, AQueueOrALongRoundTripRequiresTheSecondUnit) {
  EXPECT_EQ(DecideStartup(MakeUnits({100ms, 100ms, 100ms}), kProbeTimeout, 1s).required_end_unit, 2);
  EXPECT_EQ(DecideStartup(MakeUnits({200ms, 200ms, 200ms}), 2 * kProbeTimeout, 0s).required_end_unit, 2);
}

TEST(StartupPolicyTest, AFullBufferStartsOnAnyDownlink) {
  const std::vector<MissingUnit> units = MakeUnits({9s, 9s, 9s});
  EXPECT_EQ(DecideStartup({units.back()}, kProbeTimeout, 9s).deficit, 0s);
}

}  // namespace
}  // namespace stripecast
