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

TEST_F(WorkQueueTest, SeeksDoNotTakeTheRebuildsShare) {
  WorkQueue::Job startup{{WorkClass::kStartup, kNow}, 10};
  WorkQueue::Job rebuild{{WorkClass::kRebuild, kNow}, 10};
  queue_.Insert(startup);
  queue_.Insert(rebuild);
  int rebuild_count = 0;
  for (TimePoint now = kNow; now < kNow + 100s; now += 10ms) {
    const WorkQueue::Job* job = queue_.SelectJob(now);
    queue_.RecordService(*job, 10, now);
    rebuild_count += job == &rebuild ? 1 : 0;
  }
  EXPECT_NEAR(rebuild_count, 900, 10);
}

TEST_F(WorkQueueTest, SetPriorityReordersAQueuedJobAndQueuesNoOther) {
  WorkQueue::Job overdue{{WorkClass::kScheduled, kNow - 1s}, 10};
  WorkQueue::Job urgent{{WorkClass::kScheduled, kNow + 1s}, 10};
  queue_.Insert(overdue);
  queue_.Insert(urgent);
  queue_.SetPriority(overdue, {WorkClass::kDeferred});
  EXPECT_EQ(queue_.SelectJob(kNow), &urgent);
  queue_.Remove(urgent);
  EXPECT_EQ(queue_.SelectJob(kNow), &overdue);
  queue_.Remove(overdue);
  queue_.SetPriority(urgent, {WorkClass::kStartup});
  EXPECT_EQ(queue_.SelectJob(kNow), nullptr);
}

TEST_F(WorkQueueTest, SpareCapacityGoesToTheOldestDeferredStreamAndThenToExcess) {
  WorkQueue::Job excess{{WorkClass::kExcess, kNow - 9s, 1}, 10};
  WorkQueue::Job newer{{WorkClass::kDeferred, kNow - 5s, 3}, 10};
  WorkQueue::Job older{{WorkClass::kDeferred, kNow, 2}, 10};
  WorkQueue::Job scheduled{{WorkClass::kScheduled, kNow + 4s, 4}, 10};
  for (auto* job : {&excess, &newer, &older, &scheduled}) queue_.Insert(*job);
  for (auto* expected : {&scheduled, &older, &newer, &excess}) {
    ASSERT_EQ(queue_.SelectJob(kNow), expected);
    queue_.Remove(*expected);
  }
}

TEST_F(WorkQueueTest, EarlyDeferredJobsFollowStartupJobsAndKeepTheSlackGuard) {
  WorkQueue::Job deferred{{WorkClass::kDeferred, kNow}, 10};
  WorkQueue::Job startup{{WorkClass::kStartup, kNow}, 10};
  WorkQueue::Job scheduled{{WorkClass::kScheduled, kNow + 4s}, 2000};
  for (auto* job : {&deferred, &startup, &scheduled}) queue_.Insert(*job);
  queue_.set_slack_use(SlackUse::kDeferred);
  EXPECT_EQ(queue_.SelectJob(kNow), &startup);
  queue_.Remove(startup);
  EXPECT_EQ(queue_.SelectJob(kNow), &deferred);
  EXPECT_EQ(queue_.SelectJob(kNow + 600ms), &scheduled);
}

TEST_F(WorkQueueTest, AnOverdueStartupJobNeedsHalfOfTheSlackGuard) {
  WorkQueue::Job startup{{WorkClass::kStartup, kNow - 5s}, 10};
  WorkQueue::Job scheduled{{WorkClass::kScheduled, kNow + 4s}, 3000};
  queue_.Insert(startup);
  queue_.Insert(scheduled);
  queue_.set_slack_use(SlackUse::kOverdueStartup);
  EXPECT_EQ(queue_.SelectJob(kNow), &scheduled);
  EXPECT_EQ(queue_.SelectJob(kNow + 200ms), &startup);
  EXPECT_EQ(queue_.SelectJob(kNow + 300ms), &scheduled);
  queue_.set_slack_use(SlackUse::kDeferred);
  EXPECT_EQ(queue_.SelectJob(kNow + 200ms), &scheduled);
}

TEST_F(WorkQueueTest, TheSlackGuardUsesTheMeasuredRateAndTheRemainingBytes) {
  WorkQueue::Job startup{{WorkClass::kStartup, kNow}, 10};
  WorkQueue::Job scheduled{{WorkClass::kScheduled, kNow + 4s}, 2000};
  queue_.Insert(startup);
  queue_.Insert(scheduled);
  queue_.set_bytes_per_second(kBytesPerSecond / 2);
  EXPECT_EQ(queue_.SelectJob(kNow), &scheduled);
  queue_.SetRemainingBytes(scheduled, 1000);
  EXPECT_EQ(queue_.SelectJob(kNow), &startup);
  EXPECT_EQ(queue_.GetBacklog({WorkClass::kScheduled, kNow + 4s}), 2s);
  EXPECT_EQ(queue_.GetBacklog({WorkClass::kScheduled, kNow + 3s}), 0s);
}

TEST_F(WorkQueueTest, ShedsOnlyTheNewestStreamsThatDoNotFit) {
  WorkQueue::Job oldest{{WorkClass::kScheduled, kNow + 4s, 10}, 1900};
  WorkQueue::Job middle{{WorkClass::kScheduled, kNow + 3s, 20}, 1900};
  WorkQueue::Job newest{{WorkClass::kScheduled, kNow + 2s, 30}, 1900};
  for (auto* job : {&oldest, &middle, &newest}) queue_.Insert(*job);
  EXPECT_EQ(queue_.FindAdmissionCutoff(0.5, kNow), 19);
  EXPECT_EQ(queue_.FindAdmissionCutoff(1, kNow), 29);
  queue_.SetAdmissionCutoff(29);
  EXPECT_EQ(queue_.SelectJob(kNow), &middle);
  EXPECT_EQ(queue_.FindAdmissionCutoff(1, kNow), 29);

  queue_.set_bytes_per_second(2 * kBytesPerSecond);
  EXPECT_EQ(queue_.FindAdmissionCutoff(1, kNow), kNoCutoff);
  queue_.SetAdmissionCutoff(kNoCutoff);
  EXPECT_EQ(queue_.SelectJob(kNow), &newest);
}

TEST_F(WorkQueueTest, ARequestThatArrivesLateIsNoOverload) {
  WorkQueue::Job hedged_request{{WorkClass::kScheduled, kNow - 100ms, 10}, 100};
  queue_.Insert(hedged_request);
  EXPECT_FALSE(queue_.IsBehindSchedule(1s, kNow));
  EXPECT_EQ(queue_.FindAdmissionCutoff(1, kNow), kNoCutoff);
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
