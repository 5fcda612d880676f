#include "node/scheduling/egress_scheduler.h"

#include <gtest/gtest.h>

#include "tests/simulation/node/flow_receiver.h"

namespace stripecast {
namespace {

class EgressSchedulerTest : public testing::Test {
 protected:
  SimulatedWorld world_;
  SimulatedProcess node_{world_, "node"};
  EgressScheduler scheduler_{node_.runtime(), 100, 1s};
  FlowReceiver urgent_{node_, scheduler_, "urgent", {{WorkClass::kScheduled}}};
  FlowReceiver other_{node_, scheduler_, "other", {{WorkClass::kExcess}}};
};

TEST_F(EgressSchedulerTest, PacesTheLinkAndReordersATransferInPlace) {
  world_.RunFor(1s);
  EXPECT_NEAR(urgent_.TakeReceivedMbit(), 94, 3);
  urgent_.transfer().SetPriority({WorkClass::kIdle});
  world_.RunFor(1s);
  EXPECT_NEAR(other_.TakeReceivedMbit(), 94, 3);
}

TEST_F(EgressSchedulerTest, ASlowReceiverFillsItsDownlinkAndLeavesTheRest) {
  urgent_.host().link_mbit = 10;
  urgent_.host().network_delay = 75ms;
  world_.RunFor(5s);
  EXPECT_GT(urgent_.TakeReceivedMbit() / 5, 8);
  EXPECT_GT(other_.TakeReceivedMbit() / 5, 82);
}

TEST_F(EgressSchedulerTest, RetransmissionsAreChargedToTheLink) {
  urgent_.host().link_mbit = 30;
  urgent_.host().network_delay = 20ms;
  urgent_.host().queue.max_delay = 10ms;
  world_.RunFor(5s);
  EXPECT_LT((urgent_.TakeReceivedMbit() + other_.TakeReceivedMbit()) / 5, 92);
  EXPECT_NEAR(node_.host().egress.sent_byte_count() * 8e-6 / 5, 99, 1);
}

TEST_F(EgressSchedulerTest, ReportsAFlowAsStalledDuringAPartition) {
  std::vector<bool> states{false};
  urgent_.flow().SetDelayHandler([&] {
    if (states.back() != urgent_.flow().IsStalled()) states.push_back(!states.back());
  });
  world_.RunFor(100ms);
  node_.host().blocked_destinations.insert("urgent");
  world_.RunFor(2s);
  EXPECT_NEAR(other_.TakeReceivedMbit() / 2, 94, 3);
  node_.host().blocked_destinations.clear();
  world_.RunFor(3s);
  EXPECT_EQ(states, (std::vector{false, true, false}));
  EXPECT_GT(urgent_.flow().late_duration(), 2s);
  EXPECT_LT(other_.flow().late_duration(), 200ms);
}

}  // namespace
}  // namespace stripecast
