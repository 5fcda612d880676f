#include "io/worker_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <thread>

#include "base/time.h"

namespace stripecast {
namespace {

struct ExitCounter {
  ~ExitCounter() {
    std::this_thread::sleep_for(20ms);
    ++exit_count;
  }

  std::atomic<int>& exit_count;
};

TEST(WorkerPoolTest, DestructorWaitsForThreadLocalDestructors) {
  constexpr int kThreadCount = 4;
  std::atomic<int> exit_count = 0;
  std::latch all_started(kThreadCount);
  {
    WorkerPool pool(kThreadCount);
    for (int index = 0; index < kThreadCount; ++index) {
      pool.Submit([&] {
        thread_local ExitCounter counter{exit_count};
        all_started.arrive_and_wait();
      });
    }
  }
  EXPECT_EQ(exit_count, kThreadCount);
}

}  // namespace
}  // namespace stripecast
