#include <gmock/gmock.h>

#include <csignal>
#include <latch>

#include "io/test_runtime.h"

namespace stripecast {
namespace {

using SystemLoopTest = SystemRuntimeTest;

TEST_F(SystemLoopTest, RunsTimersInOrderOfTheirLastExpiryTime) {
  std::vector<int> order;
  std::array<std::unique_ptr<Timer>, 5> timers;
  const TimePoint now = runtime().loop.Now();
  for (int i = 0; i < 5; ++i) {
    timers.at(i) = runtime().loop.CreateTimer([&, i] {
      timers.at(i).reset();
      order.push_back(i);
    });
    timers.at(i)->StartAt(now + ((i + 1) * 2ms));
  }
  timers[0]->StartAt(now + 20ms);
  timers[4]->StartAt(now);
  timers[2]->Cancel();
  timers[3].reset();
  RunUntil([&] { return timers[0] == nullptr; });
  EXPECT_THAT(order, testing::ElementsAre(4, 1, 0));
  EXPECT_GE(runtime().loop.Now(), now + 20ms);
}

TEST_F(SystemLoopTest, TimerThatRestartsInThePastDoesNotStarveOtherEvents) {
  int expiry_count = 0;
  std::unique_ptr<Timer> timer;
  timer = runtime().loop.CreateTimer([&] {
    ++expiry_count;
    timer->StartAt({});
  });
  timer->StartAt({});
  RunUntil([&] { return expiry_count > 10; });
}

TEST_F(SystemLoopTest, BlockedJobsDoNotDelayOtherJobs) {
  constexpr int kJobCount = 40;
  std::latch all_started(kJobCount);
  int done_count = 0;
  for (int i = 0; i < kJobCount; ++i)
    runtime().loop.RunOnWorker([&] { all_started.arrive_and_wait(); }, [&] { ++done_count; });
  RunUntil([&] { return done_count == kJobCount; });
}

TEST_F(SystemLoopTest, HandlesEachSignal) {
  int signal_count = 0;
  system_->HandleSignal(SIGUSR1, [&] { ++signal_count; });
  for (int expected = 1; expected <= 2; ++expected) {
    ASSERT_EQ(std::raise(SIGUSR1), 0);
    RunUntil([&] { return signal_count == expected; });
  }
}

}  // namespace
}  // namespace stripecast
