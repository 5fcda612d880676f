#include "node/scheduling/machine_link.h"

#include <gtest/gtest.h>

#include "tests/simulation/node/flow_receiver.h"

namespace stripecast {
namespace {

// Four nodes with 100 Mbit/s each behind one link of 400 Mbit/s.
class MachineLinkTest : public testing::Test {
 protected:
  MachineLinkTest() {
    machine_.host().link_mbit = 400;
    machine_.host().queue.max_delay = 20ms;
  }

  MachineLink OpenLink() {
    return MachineLink::Create({.machine_link_mbit = 400, .machine_link_clock = &clock_}, machine_.loop().Now())
        .value();
  }

  // Starts a node that sends an endless transfer of `work_class`.
  FlowReceiver& StartNode(WorkClass work_class) {
    EgressScheduler& scheduler = schedulers_.emplace_back(machine_.runtime(), 100, 1s, OpenLink());
    return receivers_.emplace_back(machine_, scheduler, fmt::format("receiver-{}", receivers_.size()),
                                   FlowReceiver::Options{{work_class}});
  }

  // Returns the Mbit/s at which a rebuild may request batches during one second.
  double MeasureRequestRate() {
    RebuildPacer pacer(machine_.loop(), OpenLink(), 100);
    double mbit = 0;
    const auto request_batches = [](RebuildPacer& used_pacer, double& total_mbit) -> Task<> {
      while (true) {
        co_await used_pacer.AcquireBytes(125'000);
        ++total_mbit;
      }
    };
    const Task<> task = request_batches(pacer, mbit);
    world_.RunFor(1s);
    return mbit;
  }

  std::atomic<int64_t> clock_ = 0;
  SimulatedWorld world_;
  SimulatedProcess machine_{world_, "machine"};
  std::deque<EgressScheduler> schedulers_;
  std::deque<FlowReceiver> receivers_;
};

TEST_F(MachineLinkTest, ALoneRebuildGetsMostOfTheLink) {
  FlowReceiver& rebuild = StartNode(WorkClass::kRebuild);
  world_.RunFor(2s);
  EXPECT_NEAR(rebuild.TakeReceivedMbit() / 2, 335, 15);
}

TEST_F(MachineLinkTest, SiblingsGetTheirSharesAtOnceWhateverTheirClass) {
  FlowReceiver& borrower = StartNode(WorkClass::kStartup);
  world_.RunFor(1s);
  borrower.TakeReceivedMbit();
  for (const WorkClass work_class : {WorkClass::kScheduled, WorkClass::kExcess, WorkClass::kIdle})
    StartNode(work_class);
  world_.RunFor(500ms);
  for (FlowReceiver& receiver : receivers_) EXPECT_NEAR(receiver.TakeReceivedMbit() / 0.5, 94, 5);
}

TEST_F(MachineLinkTest, StartsBorrowBeforeARebuild) {
  FlowReceiver& rebuild = StartNode(WorkClass::kRebuild);
  FlowReceiver& starts = StartNode(WorkClass::kStartup);
  world_.RunFor(2s);
  EXPECT_NEAR(rebuild.TakeReceivedMbit() / 2, 94, 10);
  EXPECT_GT(starts.TakeReceivedMbit() / 2, 225);
}

TEST_F(MachineLinkTest, UnreservedWorkStaysWithinItsShare) {
  for (const WorkClass work_class : {WorkClass::kExcess, WorkClass::kIdle}) StartNode(work_class);
  world_.RunFor(1s);
  for (FlowReceiver& receiver : receivers_) EXPECT_NEAR(receiver.TakeReceivedMbit(), 94, 3);
}

TEST_F(MachineLinkTest, ANodeThatIsLimitedToItsShareBorrowsNothing) {
  FlowReceiver& probe = StartNode(WorkClass::kRebuild);
  schedulers_.back().set_is_limited_to_share(true);
  world_.RunFor(1s);
  EXPECT_NEAR(probe.TakeReceivedMbit(), 94, 3);
}

TEST_F(MachineLinkTest, ASuspensionEndsWithoutTheNodeThatBeganIt) {
  OpenLink().SuspendBorrowing(machine_.loop().Now());
  FlowReceiver& starts = StartNode(WorkClass::kStartup);
  world_.RunFor(1s);
  EXPECT_NEAR(starts.TakeReceivedMbit(), 94, 5);
  world_.RunFor(1s);
  EXPECT_GT(starts.TakeReceivedMbit(), 300);
}

TEST_F(MachineLinkTest, IgnoresTheClockOfAnEarlierBoot) {
  clock_ = std::numeric_limits<int64_t>::max();
  EXPECT_TRUE(OpenLink().CanBorrow(WorkClass::kStartup, machine_.loop().Now()));
}

TEST_F(MachineLinkTest, ARebuildRequestsItsShareAndWhatTheSiblingsLeave) {
  EXPECT_NEAR(MeasureRequestRate(), 340, 10);
  for (int index = 0; index < 3; ++index) StartNode(WorkClass::kScheduled);
  EXPECT_NEAR(MeasureRequestRate(), 95, 5);
}

}  // namespace
}  // namespace stripecast
