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

TEST(WorkerPoolTest, StartsAnotherThreadOnlyBeyondJobsPerThread) {
  for (const size_t job_count : {4, 5}) {
    std::atomic<int> exit_count = 0;
    std::latch all_submitted(1);
    std::latch threads_started(job_count == 4 ? 1 : 2);
    {
      WorkerPool pool(/*max_thread_count=*/8, /*jobs_per_thread=*/4);
      for (size_t index = 0; index < job_count; ++index) {
        pool.Submit([&] {
          thread_local bool has_started = false;
          thread_local ExitCounter counter{exit_count};
          if (!std::exchange(has_started, true)) threads_started.count_down();
          all_submitted.wait();
        });
      }
      threads_started.wait();
      all_submitted.count_down();
    }
    EXPECT_EQ(exit_count, job_count == 4 ? 1 : 2);
  }
}

}  // namespace
}  // namespace stripecast
