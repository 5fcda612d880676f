#include "node/position/position_store.h"

#include <gtest/gtest.h>

#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

class PositionStoreTest : public testing::Test {
 protected:
  void SetUp() override { CyclePower(); }

  void CyclePower() {
    if (process) process->CutPower();
    OpenStore();
  }

  void OpenStore() {
    store.reset();
    process.emplace(world, "node");
    store.emplace(process->loop(), process->disk(), [this] { ++data_loss_count; });
    ASSERT_TRUE(world.Await([&](auto done) { store->Open(done); }));
  }

  static StreamId MakeId(uint64_t index) { return StreamId{MixHash(1, index)}; }

  // Writes the record of a closed stream whose position equals `sequence`.
  void WriteRecord(StreamId id, int64_t sequence) {
    proto::StreamRecord record;
    record.mutable_ticket()->set_stream_id(std::to_underlying(id));
    record.mutable_ticket()->set_account(std::string(100, 'a'));
    record.set_sequence(sequence);
    record.set_position_us(sequence);
    SetUpdateTime(process->loop().GetWallTime(), record);
    store->log().MergeRecord(record);
  }

  Result<> SyncLog() {
    return world.Await([&](auto done) { store->log().Sync(done); });
  }

  // Returns 0 for an unknown stream.
  Result<int64_t> ReadPosition(StreamId id) {
    const auto page = world.Await<proto::StreamPage>([&](auto done) { store->ReadRecords({id}, done); });
    if (!page) return ForwardError(page);
    proto::StreamRecord merged;
    for (const auto& record : page->records()) MergeStreamRecord(record, merged);
    return merged.position_us();
  }

  SimulatedFileSystem& GetFileSystem() { return process->host().file_system; }
  uint64_t GetUsedBytes() { return GetFileSystem().GetSpace().total_bytes - GetFileSystem().GetSpace().free_bytes; }

  SimulatedWorld world;
  std::optional<SimulatedProcess> process;
  std::optional<PositionStore> store;
  int data_loss_count = 0;
};

TEST_F(PositionStoreTest, SyncedRecordsSurviveACrashAndAPowerLossInSuccessiveCheckpoints) {
  for (int round = 1; round < 200; ++round) {
    for (uint64_t index = 0; index < 100; ++index) WriteRecord(MakeId(index), round);
    ASSERT_TRUE(SyncLog());
    for (int crash_count = 0; crash_count < 2; ++crash_count) {
      process->Kill();
      OpenStore();
      world.RunFor(world.random().DrawDuration({}, 3 * process->host().max_disk_latency));
    }
    CyclePower();
    ASSERT_EQ(ReadPosition(MakeId(0)).value(), round);
  }
}

TEST_F(PositionStoreTest, SyncedRecordsSurvivePowerLossDuringAnyCommit) {
  constexpr uint64_t kStreamCount = 100;
  int64_t sequence = 0;
  for (int round = 0; round < 200; ++round) {
    int64_t synced_sequence = 0;
    for (auto commit_count = world.random().DrawInteger(2, 20); commit_count > 0; --commit_count) {
      ASSERT_TRUE(SyncLog());
      synced_sequence = sequence++;
      for (uint64_t index = 0; index < kStreamCount; ++index) WriteRecord(MakeId(index), sequence);
    }
    store->log().Sync([](const Result<>&) {});
    world.RunFor(world.random().DrawDuration(0ms, 3ms));
    CyclePower();
    for (uint64_t index = 0; index < kStreamCount; ++index) ASSERT_GE(*ReadPosition(MakeId(index)), synced_sequence);
  }
  EXPECT_LE(GetUsedBytes(), 512 << 10);
}

TEST_F(PositionStoreTest, CommitsWithinHalfASecondWithoutASync) {
  world.RunFor(5s);
  WriteRecord(MakeId(0), 5);
  world.RunFor(500ms);
  CyclePower();
  EXPECT_EQ(ReadPosition(MakeId(0)), 5);
}

TEST_F(PositionStoreTest, OverwritesUnreadableLogFiles) {
  world.RunFor(5s);
  for (const char* path : {"positions/log-0", "positions/log-1"}) GetFileSystem().MakeUnreadable(path);
  CyclePower();
  WriteRecord(MakeId(0), 5);
  ASSERT_TRUE(SyncLog());
  CyclePower();
  EXPECT_EQ(ReadPosition(MakeId(0)), 5);
}

TEST_F(PositionStoreTest, KeepsLoggingOnAFullDisk) {
  world.RunFor(5s);
  GetFileSystem().SetCapacity(GetUsedBytes());
  for (int64_t sequence = 1; sequence <= 5000; ++sequence) {
    WriteRecord(MakeId(0), sequence);
    ASSERT_TRUE(SyncLog());
  }
  CyclePower();
  EXPECT_EQ(ReadPosition(MakeId(0)), 5000);
}

TEST_F(PositionStoreTest, KeepsIdleRecordsOnDiskOnlyForThirtyDays) {
  for (uint64_t index = 0; index < 500; ++index) WriteRecord(MakeId(index), 7);
  world.RunFor(3h);
  EXPECT_TRUE(store->log().entries().empty());

  for (const auto& [day_count, expected_position] : {std::pair(30, 7), std::pair(33, 0)}) {
    process->host().wall_clock_error = std::chrono::days(day_count);
    CyclePower();
    world.RunFor(3h);
    for (uint64_t index = 0; index < 500; ++index) ASSERT_EQ(ReadPosition(MakeId(index)), expected_position);
  }
}

TEST_F(PositionStoreTest, ReportsACorruptBucketInsteadOfAnUnknownStream) {
  WriteRecord(StreamId{1}, 7);
  world.RunFor(3h);
  GetFileSystem().CorruptByte("positions/bucket-0000", 30);
  EXPECT_EQ(ReadPosition(StreamId{1}).error().code, ErrorCode::kDataLoss);
  EXPECT_EQ(data_loss_count, 1);
}

}  // namespace
}  // namespace stripecast
