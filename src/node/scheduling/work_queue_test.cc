#include "node/scheduling/work_queue.h"

#include <gtest/gtest.h>

#include "protocol/capacity.h"

namespace stripecast {
namespace {

constexpr TimePoint kNow{100s};
constexpr double kBytesPerSecond = 1000;

class WorkQueueTest : public testing::Test {
 protected:
  WorkQueue queue_{kBytesPerSecond, 1500ms, kNow};
};

TEST_F(WorkQueueTest, ServesTheEarliestDeadlineFirstAndIdleWorkLast) {
  WorkQueue::Job idle{{WorkClass::kIdle, kNow}, 10};
  WorkQueue::Job later{{WorkClass::kScheduled, kNow + 4s}, 10};
  WorkQueue::Job earlier{{WorkClass::kScheduled, kNow + 3s}, 10};
  for (auto* job : {&idle, &later, &earlier}) queue_.Insert(*job);
  for (auto* expected : {&earlier, &later, &idle}) {
    ASSERT_EQ(queue_.SelectJob(kNow), expected);
    queue_.Remove(*expected);
  }
  EXPECT_EQ(queue_.SelectJob(kNow), nullptr);
}

TEST_F(WorkQueueTest, StartupGoesFirstOnlyWhileTheWholeBacklogKeepsItsSlack) {
  WorkQueue::Job startup{{WorkClass::kStartup, kNow}, 10};
  WorkQueue::Job first{{WorkClass::kScheduled, kNow + 4s}, 2000};
  WorkQueue::Job second{{WorkClass::kScheduled, kNow + 4s}, 600};
  queue_.Insert(startup);
  queue_.Insert(first);
  EXPECT_EQ(queue_.SelectJob(kNow), &startup);
  EXPECT_EQ(queue_.SelectJob(kNow + 600ms), &first);
  queue_.Insert(second);
  EXPECT_EQ(queue_.SelectJob(kNow), &first);
}

TEST_F(WorkQueueTest, SetWorkClassReordersAQueuedJobAndQueuesNoOther) {
  WorkQueue::Job overdue{{WorkClass::kScheduled, kNow - 1s}, 10};
  WorkQueue::Job urgent{{WorkClass::kScheduled, kNow + 1s}, 10};
  queue_.Insert(overdue);
  queue_.Insert(urgent);
  queue_.SetWorkClass(overdue, WorkClass::kStartup);
  EXPECT_EQ(queue_.SelectJob(kNow), &urgent);
  queue_.Remove(urgent);
  EXPECT_EQ(queue_.SelectJob(kNow), &overdue);
  queue_.Remove(overdue);
  queue_.SetWorkClass(urgent, WorkClass::kStartup);
  EXPECT_EQ(queue_.SelectJob(kNow), nullptr);
}

TEST_F(WorkQueueTest, OnlyWorkWithAmpleSlackIsDeferrable) {
  WorkQueue::Job scheduled{{WorkClass::kScheduled, kNow + 4s}, 500};
  queue_.Insert(scheduled);
  EXPECT_TRUE(queue_.IsDeferrable(scheduled, kNow));
  EXPECT_FALSE(queue_.IsDeferrable(scheduled, kNow + 1s));
  EXPECT_FALSE(queue_.IsDeferrable({{WorkClass::kStartup, kNow}, 10}, kNow));
  EXPECT_FALSE(queue_.IsDeferrable({{WorkClass::kRebuild, kNow}, 10}, kNow));
  EXPECT_TRUE(queue_.IsDeferrable({{WorkClass::kIdle, kNow}, 10}, kNow));
}

TEST_F(WorkQueueTest, RebuildGetsItsShareOfABusyLink) {
  WorkQueue::Job scheduled{{WorkClass::kScheduled, kNow + 1h}, 10};
  WorkQueue::Job rebuild{{WorkClass::kRebuild, kNow}, 10};
  queue_.Insert(scheduled);
  queue_.Insert(rebuild);
  int rebuild_count = 0;
  for (TimePoint now = kNow; now < kNow + 100s; now += 10ms) {
    const WorkQueue::Job* job = queue_.SelectJob(now);
    queue_.RecordService(*job, 10, now);
    if (job == &rebuild) ++rebuild_count;
  }
  EXPECT_NEAR(rebuild_count / 10000.0, kRebuildShare, 0.002);
}

}  // namespace
}  // namespace stripecast
