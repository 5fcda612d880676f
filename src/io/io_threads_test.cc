#include "io/io_threads.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

// Only its clock is used.
class ManualClockLoop final : public EventLoop {
 public:
  [[nodiscard]] TimePoint Now() const override { return now; }
  [[nodiscard]] WallTime GetWallTime() const override { return {}; }
  uint64_t GenerateRandom() override { return 0; }
  std::unique_ptr<Timer> CreateTimer(Callback<> /*on_expiry*/) override { return nullptr; }
  void Post(Callback<> /*task*/) override {}
  void RunOnWorker(Callback<> /*work*/, Callback<> /*on_done*/) override {}

  TimePoint now;
};

// Returns how many of 5 jobs of 1 ms run inline in each 10 ms, if the loop has `other_work` in that time.
double MeasureInlineJobCount(Duration other_work) {
  constexpr int kPeriodCount = 1000;
  ManualClockLoop loop;
  IoThreads threads(loop);
  int job_count = 0;
  for (int period = 0; period < kPeriodCount; ++period) {
    const TimePoint end_time = loop.now + 10ms;
    loop.now += other_work;
    for (int job = 0; job < 5 && loop.now < end_time; ++job) {
      if (threads.TryRunInline([&] { loop.now += 1ms; })) ++job_count;
    }
    threads.RecordIdleTime(std::exchange(loop.now, end_time), end_time);
  }
  return static_cast<double>(job_count) / kPeriodCount;
}

TEST(IoThreadsTest, InlineWorkFillsTheLoopUpToHalfOfItsTime) {
  EXPECT_NEAR(MeasureInlineJobCount(0ms), 5, 0.05);
  EXPECT_NEAR(MeasureInlineJobCount(3ms), 2, 0.05);
  EXPECT_NEAR(MeasureInlineJobCount(6ms), 0, 0.05);
}

TEST(IoThreadsTest, ForgetsALongPause) {
  ManualClockLoop loop;
  IoThreads threads(loop, /*inline_burst=*/20ms);
  loop.now += 4s;
  EXPECT_FALSE(threads.TryRunInline([] {}));
  loop.now += 30ms;
  threads.RecordIdleTime(loop.now - 30ms, loop.now);
  EXPECT_TRUE(threads.TryRunInline([] {}));
}

TEST(IoThreadsTest, OffloadsUntilTheLoopHasRegainedHalfOfItsBurst) {
  ManualClockLoop loop;
  IoThreads threads(loop, /*inline_burst=*/20ms);
  EXPECT_TRUE(threads.TryRunInline([&] { loop.now += 20ms; }));
  for (int step = 0; step < 2; ++step) {
    EXPECT_FALSE(threads.TryRunInline([] {})) << step;
    loop.now += 5ms;
    threads.RecordIdleTime(loop.now - 5ms, loop.now);
  }
  EXPECT_TRUE(threads.TryRunInline([] {}));
}

}  // namespace
}  // namespace stripecast
