#include "headend/api/load_shedder.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

using enum RequestPriority;

// The server completes one request each millisecond, in the order of their permits.
class LoadShedderTest : public testing::Test {
 protected:
  struct Outcomes {
    size_t served_count = 0;
    size_t refused_count = 0;
    Duration max_wait{};
  };

  void SendRequests(RequestPriority priority, int count) {
    for (int index = 0; index < count; ++index) {
      shedder_.RequestPermit(priority, [this, priority, start_time = loop_.Now()](LoadShedder::Permit permit) {
        Outcomes& outcomes = outcomes_[priority];
        outcomes.max_wait = std::max(outcomes.max_wait, loop_.Now() - start_time);
        ++(permit ? outcomes.served_count : outcomes.refused_count);
        if (permit) permits_.push_back(std::move(permit));
      });
    }
  }
  // The counts are those of each millisecond's new requests.
  void RunServer(Duration duration, int start_count = 0, int other_count = 0) {
    for (Duration time{}; time < duration; time += 1ms) {
      SendRequests(kBeforeStart, other_count);
      SendRequests(kStart, start_count);
      if (!permits_.empty()) permits_.pop_front();
      world_.RunFor(1ms);
      ASSERT_LE(permits_.size(), LoadShedder::kMaxActiveCount);
    }
  }

  SimulatedWorld world_;
  SimulatedProcess process_{world_, "headend"};
  EventLoop& loop_ = process_.loop();
  LoadShedder shedder_{loop_};
  std::deque<LoadShedder::Permit> permits_;
  std::map<RequestPriority, Outcomes> outcomes_;
};

TEST_F(LoadShedderTest, AbsorbsABurst) {
  SendRequests(kStart, 2000);
  RunServer(2s);
  EXPECT_EQ(outcomes_[kStart].served_count, 2000);
}

TEST_F(LoadShedderTest, KeepsItsRateAndShortWaitsDuringAnOverload) {
  RunServer(6s, /*start_count=*/0, /*other_count=*/5);
  outcomes_.clear();
  RunServer(10s, /*start_count=*/0, /*other_count=*/5);
  EXPECT_NEAR(outcomes_[kBeforeStart].served_count, 10'000, 10);
  EXPECT_LT(outcomes_[kBeforeStart].max_wait, 250ms);
  RunServer(2s);
  outcomes_.clear();
  SendRequests(kBeforeStart, 1000);
  RunServer(1s);
  EXPECT_EQ(outcomes_[kBeforeStart].refused_count, 0);
}

TEST_F(LoadShedderTest, PrefersStartsToTheRequestsBeforeThem) {
  RunServer(6s, /*start_count=*/1, /*other_count=*/2);
  outcomes_.clear();
  RunServer(10s, /*start_count=*/1, /*other_count=*/2);
  EXPECT_GT(outcomes_[kStart].served_count, 9000);
}

TEST_F(LoadShedderTest, RequestsThatWaitForAFailedServerBlockOthersOnlyBriefly) {
  SendRequests(kStart, LoadShedder::kMaxActiveCount + 1);
  world_.RunFor(LoadShedder::kMaxActiveTime + 1ms);
  EXPECT_EQ(outcomes_[kStart].served_count, LoadShedder::kMaxActiveCount + 1);
}

}  // namespace
}  // namespace stripecast
