#include "headend/streams/stream_test_fixture.h"

namespace stripecast {
namespace {

// An account's stream has ended at 10 s and is archived. The clocks of its nodes are then 40 days ahead.
class WrongClockTest : public GroupOfThreeTest {
 protected:
  void SetUp() override {
    GroupOfThreeTest::SetUp();
    RemoveGroup(1);  // Its nodes would have the position too.
    admission =
        world.Await<Admission>([&](auto done) { api.AdmitStream({.title = "film", .account = "customer"}, done); })
            .value();
    ReportPosition(*admission, {.media_time = 10s, .is_closed = true}, 0b111);
    world.RunFor(3min);
    ShiftClocks(std::chrono::days(40));
  }

  void ShiftClocks(Duration shift) {
    for (SlotIndex slot = 0; slot < group_size; ++slot) nodes[0][slot]->process.loop().ShiftWallClock(shift);
  }

  Json ListPositions() { return SendRequest({"GET", "/v1/accounts/customer/positions"}).value().at("streams"); }

  std::optional<Admission> admission;
};

TEST_F(WrongClockTest, AResumeIsUnavailableUntilTheClocksAreCorrected) {
  const Result<Admission> early_resume = ResumeStream(*admission);
  EXPECT_TRUE(!early_resume && early_resume.error().code == ErrorCode::kUnavailable);
  ShiftClocks(-std::chrono::days(40));
  EXPECT_EQ(ResumeStream(*admission).value().start_time, 10s);
}

TEST_F(WrongClockTest, AListHasThePosition) {
  const Json streams = ListPositions();
  ASSERT_EQ(streams.size(), 1);
  EXPECT_EQ(streams[0].at("position_s"), 10);
  ShiftClocks(-std::chrono::days(40));
  EXPECT_EQ(ListPositions(), streams);
}

TEST_F(WrongClockTest, AListOmitsAPositionThatAReadQuorumDoesNotHave) {
  // A new disk copies no hidden record.
  RestartNodes(0b011, [](SlotIndex) { return SimulatedFileSystem(); });
  world.RunFor(10s);
  EXPECT_EQ(ListPositions().size(), 0);
}

}  // namespace
}  // namespace stripecast
