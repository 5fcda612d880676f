#include "tests/simulation/system/single_viewer_fixture.h"

namespace stripecast {
namespace {

using ViewerClockTest = SingleViewerFixture;

// Its clock is `lateness` ahead of the one on which its timers expire.
struct LateTimerLoop final : EventLoop {
  explicit LateTimerLoop(EventLoop& inner_loop) : loop(inner_loop) {}

  [[nodiscard]] TimePoint Now() const override { return loop.Now() + lateness; }
  [[nodiscard]] WallTime GetWallTime() const override { return loop.GetWallTime(); }
  uint64_t GenerateRandom() override { return loop.GenerateRandom(); }
  std::unique_ptr<Timer> CreateTimer(Callback<> on_expiry) override { return loop.CreateTimer(std::move(on_expiry)); }
  void Post(Callback<> task) override { loop.Post(std::move(task)); }
  void RunOnWorker(Callback<> work, Callback<> on_done) override {
    loop.RunOnWorker(std::move(work), std::move(on_done));
  }

  EventLoop& loop;
  Duration lateness{};
};

TEST_F(ViewerClockTest, StallsForALateUnitThatArrivesBeforeTheDeadlineTimerRuns) {
  LateTimerLoop loop(process_.loop());
  const auto viewer = StartPlayback(1000, loop);
  for (SimulatedServer* node : cluster_.ListServers("node")) node->SetPaused(true);
  ASSERT_TRUE(world_.RunUntil([&] { return events_.played_count == events_.received_count; }));
  const int punctual_count = events_.played_count;

  loop.lateness = 2100ms;
  for (SimulatedServer* node : cluster_.ListServers("node")) node->SetPaused(false);
  ASSERT_TRUE(world_.RunUntil([&] { return events_.received_count > punctual_count; }));
  ASSERT_EQ(events_.stall_count, 0) << "the deadline timer ran before the unit was read";
  ASSERT_TRUE(world_.RunUntil([&] { return events_.played_count == punctual_count + 1; }));
  EXPECT_EQ(events_.stall_count, 1);
}

}  // namespace
}  // namespace stripecast
