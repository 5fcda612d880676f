#include "headend/admission/recovery_pacer.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

// Returns how many of 100 streams, each 0.1% of the group, are admitted at once `delay` after a backlog.
int CountAdmissions(Duration backlog_duration, Duration delay) {
  RecoveryPacer pacer;
  const TimePoint end_time(1h);
  for (TimePoint now = end_time - backlog_duration; now <= end_time; now += 250ms) pacer.Update(true, now);
  int count = 0;
  for (; count < 100 && pacer.CanAdmit(end_time + delay); ++count) pacer.RecordAdmission(0.001, end_time + delay);
  return count;
}

TEST(RecoveryPacerTest, PacesAdmissionsOnlyForAWhileAfterALongBacklog) {
  EXPECT_NEAR(CountAdmissions(20s, 1s), 10, 1);
  EXPECT_EQ(CountAdmissions(20s, 31s), 100);
  EXPECT_EQ(CountAdmissions(5s, 1s), 100);
}

}  // namespace
}  // namespace stripecast
