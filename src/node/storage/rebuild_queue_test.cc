#include "node/storage/rebuild_queue.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

constexpr RebuildJob kPopularJob{ReplicaId{2}};
constexpr RebuildJob kPopularMirrorJob{ReplicaId{2}, true};
constexpr RebuildJob kUnpopularJob{ReplicaId{1}};

TEST(RebuildQueueTest, OrdersLayerZeroByPopularityBeforeMirrors) {
  RebuildQueue queue;
  queue.AddJob(kPopularMirrorJob, 9);
  queue.AddJob(kUnpopularJob, 0);
  queue.AddJob(kPopularJob, 0);
  queue.AddJob(kPopularJob, 9);
  EXPECT_EQ(queue.StartNextJob({}), kPopularJob);
  EXPECT_FALSE(queue.AddJob(kPopularJob, 9));
  EXPECT_EQ(queue.StartNextJob({}), kUnpopularJob);
  EXPECT_EQ(queue.StartNextJob({}), kPopularMirrorJob);
  EXPECT_EQ(queue.StartNextJob({}), std::nullopt);
}

TEST(RebuildQueueTest, RetriesAfterADelayWithTheSameRank) {
  RebuildQueue queue;
  queue.AddJob(kPopularJob, 9);
  queue.RetryJob(queue.StartNextJob({}).value(), {});
  EXPECT_EQ(queue.StartNextJob({}), std::nullopt);
  EXPECT_EQ(queue.job_count(), 1);
  queue.AddJob(kUnpopularJob, 0);
  EXPECT_EQ(queue.StartNextJob(TimePoint(1s)), kPopularJob);
}

TEST(RebuildQueueTest, AJobThatKeepsFailingDoesNotStarveOthers) {
  RebuildQueue queue;
  queue.AddJob(kPopularJob, 9);
  queue.AddJob(kPopularMirrorJob, 9);
  for (TimePoint now; queue.StartNextJob(now).value() == kPopularJob; now += 1min) {
    ASSERT_LT(queue.RetryJob(kPopularJob, now), 10);
  }
}

}  // namespace
}  // namespace stripecast
