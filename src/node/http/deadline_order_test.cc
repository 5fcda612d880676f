#include <gtest/gtest.h>

#include "erasure/timeline.h"
#include "node/http/unit_request.h"
#include "node/node_options.h"
#include "node/scheduling/work_queue.h"
#include "protocol/deadlines.h"

namespace stripecast {
namespace {

constexpr TimePoint kArrival(1h);

Duration GetSlackGuard() { return FromSeconds(NodeOptions().delivery.slack_guard_s); }

// Returns how long a short request that is due in `deadline` waits at a node whose starts never end.
Duration MeasureWaitBehindStarts(Duration deadline) {
  WorkQueue queue(/*bytes_per_second=*/1e6, GetSlackGuard(), kArrival);
  WorkQueue::Job start{.priority = {WorkClass::kStartup, kArrival}, .remaining_bytes = 1000};
  WorkQueue::Job request{.priority = RequestUrgency(kArrival, deadline).GetPriority(kArrival), .remaining_bytes = 1000};
  queue.Insert(start);
  queue.Insert(request);
  Duration wait{};
  while (queue.SelectJob(kArrival + wait) != &request && wait < deadline + kMinRequestDeadline) wait += 10ms;
  return wait;
}

TEST(DeadlineOrderTest, ABusyNodeAnswersBeforeALoaderFailsOver) {
  for (Duration deadline{}; deadline <= kViewerBuffer; deadline += 100ms)
    EXPECT_LT(MeasureWaitBehindStarts(deadline), std::max(kSilenceTimeout, deadline - kFailoverSlack))
        << deadline / 1ms;
}

// A loader starts to play when its second unit has kFailoverSlack left, and then still needs kSilenceTimeout to detect
// a fault.
TEST(DeadlineOrderTest, AFailoverIsServedBeforeItsUnitPlays) {
  for (const Duration remaining_time : {kFailoverSlack, kFailoverSlack - kSilenceTimeout})
    EXPECT_LT(MeasureWaitBehindStarts(remaining_time), remaining_time);
}

TEST(DeadlineOrderTest, AChainOutlastsTheWaitOfItsRequest) {
  EXPECT_GE(kScheduledChainTimeout, kViewerBuffer);
  EXPECT_GT(kUnscheduledChainTimeout, kMaxStartupWait);
}

}  // namespace
}  // namespace stripecast
