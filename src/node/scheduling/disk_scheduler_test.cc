#include "node/scheduling/disk_scheduler.h"

#include <gtest/gtest.h>

#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

constexpr size_t kReadLength = size_t{1} << 16;  // A sixteenth of a second.

class DiskSchedulerTest : public testing::Test {
 protected:
  DiskSchedulerTest() {
    node_.host().disk_mib_s = 1;
    for (int index = 0; index < 70; ++index) {
      ids_.push_back(scheduler_.Read({"file", 0, kReadLength, {WorkClass::kDeferred}},
                                     [this, index](const Result<DiskRead>&) { completed_indexes_.push_back(index); }));
    }
  }

  void MeasureFor(Duration duration) {
    for (Duration time{}; time < duration; time += 250ms) {
      world_.RunFor(250ms);
      scheduler_.MeasureServiceRate();
    }
  }

  SimulatedWorld world_;
  SimulatedProcess node_{world_, "node"};
  EgressScheduler egress_{node_.runtime(), 100, 1s};
  DiskScheduler scheduler_{node_.runtime(), node_.disk(), 1, /*disk_iops=*/1e9, 1s, egress_};
  std::vector<DiskScheduler::OperationId> ids_;
  std::vector<int> completed_indexes_;
};

TEST_F(DiskSchedulerTest, ACancelledReadIsNoBacklog) {
  EXPECT_EQ(scheduler_.queue().GetBacklog({WorkClass::kDeferred}), 4s);
  for (const auto id : ids_) scheduler_.Cancel(id);
  EXPECT_EQ(scheduler_.queue().GetBacklog({WorkClass::kDeferred}), 0s);
  world_.RunFor(10s);
  EXPECT_EQ(completed_indexes_.size(), 6);
}

TEST_F(DiskSchedulerTest, APromotedReadWaitsOnlyForThoseInProgress) {
  scheduler_.SetPriority(ids_[50], {WorkClass::kScheduled});
  world_.RunFor(10s);
  EXPECT_EQ(completed_indexes_.at(6), 50);
}

TEST_F(DiskSchedulerTest, TheReadOfAStartWaitsOnlyForTheTransfersOfEarlierStarts) {
  world_.RunFor(10s);
  const TimePoint now = node_.loop().Now();
  egress_.Acquire(size_t{50} << 20, {WorkClass::kStartup, now}, [] {});  // Like cached units, it needs no read.
  std::vector<Duration> read_offsets;
  for (const Duration offset : {1s, -1s}) {
    scheduler_.Read({"file", 0, kReadLength, {WorkClass::kStartup, now + offset}},
                    [&read_offsets, offset](const Result<DiskRead>&) { read_offsets.push_back(offset); });
  }
  world_.RunFor(1s);
  EXPECT_EQ(read_offsets, std::vector<Duration>{-1s});
}

TEST_F(DiskSchedulerTest, MeasuresASlowDiskOnlyWhileReadsWait) {
  node_.host().disk_mib_s = 0.5;
  MeasureFor(6s);
  EXPECT_NEAR(scheduler_.GetCapacityShare(), 0.5, 0.06);
  MeasureFor(10s);
  EXPECT_NEAR(scheduler_.GetCapacityShare(), 1, 0.01);
}

TEST_F(DiskSchedulerTest, ADiskThatIsBusyWithShortReadsHasItsFullCapacity) {
  world_.RunFor(10s);
  node_.host().disk_read_overhead = 50ms;
  DiskScheduler scheduler(node_.runtime(), node_.disk(), /*disk_mib_s=*/1, /*disk_iops=*/20, 1s, egress_);
  for (int index = 0; index < 106; ++index)
    scheduler.Read({"file", 0, kReadLength / 5, {WorkClass::kDeferred}}, [](const Result<DiskRead>&) {});
  // Six are in progress, and each takes 50 + 12.5 ms.
  EXPECT_NEAR(ToSeconds(scheduler.queue().GetBacklog({WorkClass::kDeferred})), 6.25, 0.01);
  for (int index = 0; index < 16; ++index) {
    world_.RunFor(250ms);
    scheduler.MeasureServiceRate();
  }
  EXPECT_GT(scheduler.GetCapacityShare(), 0.9);
  EXPECT_NEAR(scheduler.read_efficiency(), 0.2, 0.01);
}

}  // namespace
}  // namespace stripecast
