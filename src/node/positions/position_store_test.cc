#include "node/positions/position_store.h"

#include <gtest/gtest.h>

#include <set>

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

  // Returns the record of a closed stream whose position equals `sequence`.
  proto::StreamRecord MakeRecord(StreamId id, int64_t sequence) {
    proto::StreamRecord record;
    record.mutable_ticket()->set_stream_id(std::to_underlying(id));
    record.mutable_ticket()->set_account(std::string(100, 'a'));
    record.mutable_ticket()->set_resume_epoch(1);
    record.set_viewer_epoch(1);
    record.set_released_epoch(1);
    record.set_sequence(sequence);
    record.set_position_us(sequence);
    SetUpdateTime(process->loop().GetWallTime(), record);
    return record;
  }

  proto::StreamRecord MakeReservedRecord(StreamId id, int64_t sequence) {
    proto::StreamRecord record = MakeRecord(id, sequence);
    record.clear_released_epoch();
    return record;
  }

  void WriteRecord(StreamId id, int64_t sequence) { store->log().MergeRecord(MakeRecord(id, sequence)); }

  Result<> ImportPage(const proto::StreamPage& page) {
    return world.Await([&](auto done) { store->ImportRecords(page, done); });
  }

  std::set<StreamId> ScanIds(Duration max_age, Duration page_delay) {
    std::set<StreamId> ids;
    for (uint32_t cursor = 0;; world.RunFor(page_delay)) {
      const auto page = world.Await<proto::StreamPage>([&](auto done) { store->ScanRecords(cursor, max_age, done); });
      for (const auto& record : page.value().records()) ids.insert(GetStreamId(record));
      cursor = page->next_cursor();
      if (cursor == 0) return ids;
    }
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

TEST_F(PositionStoreTest, AFileThatIsMissingAtTheStartIsADataLoss) {
  WriteRecord(StreamId{1}, 1);
  world.RunFor(2min);
  CyclePower();
  ASSERT_EQ(data_loss_count, 0);
  ASSERT_TRUE(world.Await([&](auto done) { process->disk().Remove("positions/recent-00", done); }));
  OpenStore();
  EXPECT_EQ(data_loss_count, 1);
}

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

TEST_F(PositionStoreTest, PositionUpdatesAndTheirRecordsSurvivePowerLossDuringAnyCommit) {
  constexpr uint64_t kStreamCount = 500;
  int64_t sequence = 0;
  for (int round = 0; round < 50; ++round) {
    int64_t synced_sequence = 0;
    for (auto commit_count = world.random().DrawInteger(2, 30); commit_count > 0; --commit_count) {
      ASSERT_TRUE(SyncLog());
      synced_sequence = sequence++;
      for (uint64_t index = 0; index < kStreamCount; ++index) {
        PositionLog::EntryHandle entry = store->log().FindEntry(MakeId(index));
        if (!entry) entry = store->log().MergeRecord(MakeReservedRecord(MakeId(index), 0));
        entry->record.set_sequence(sequence);
        entry->record.set_position_us(sequence);
        store->log().MarkPositionChanged(entry);
      }
    }
    store->log().Sync([](const Result<>&) {});
    world.RunFor(world.random().DrawDuration(0ms, 3ms));
    CyclePower();
    for (uint64_t index = 0; index < kStreamCount; ++index) {
      ASSERT_GE(*ReadPosition(MakeId(index)), synced_sequence);
      ASSERT_EQ(store->log().FindEntry(MakeId(index))->record.ticket().account().size(), 100);
    }
  }
  EXPECT_LE(GetUsedBytes(), 512 << 10);
}

TEST_F(PositionStoreTest, AnUpdateOfAnEarlierEpochDoesNotChangeARecordThatLeftMemory) {
  world.RunFor(1s);
  proto::StreamRecord resumed = MakeRecord(MakeId(0), 5);
  resumed.mutable_ticket()->set_resume_epoch(2);
  store->log().MergeRecord(resumed);
  ASSERT_TRUE(SyncLog());
  store->log().EraseRecord(MakeId(0));
  const PositionLog::EntryHandle entry = store->log().MergeRecord(MakeRecord(MakeId(0), 1));
  ASSERT_TRUE(SyncLog());
  entry->record.set_sequence(9);
  entry->record.set_position_us(9);
  store->log().MarkPositionChanged(entry);
  ASSERT_TRUE(SyncLog());
  CyclePower();
  EXPECT_EQ(ReadPosition(MakeId(0)), 5);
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
  world.RunFor(6h);
  EXPECT_TRUE(store->log().entries().empty());

  for (const auto& [day_count, expected_position] : {std::pair(30, 7), std::pair(33, 0)}) {
    process->host().wall_clock_error = std::chrono::days(day_count);
    CyclePower();
    world.RunFor(6h);
    for (uint64_t index = 0; index < 500; ++index) ASSERT_EQ(ReadPosition(MakeId(index)), expected_position);
  }
}

TEST_F(PositionStoreTest, AClockThatIsAheadDeletesNoPositionOrRevocation) {
  proto::StreamRecord revocation = MakeRecord(MakeId(0), 7);
  revocation.set_link_revocation_unix_ms(1);
  store->log().MergeRecord(revocation);
  proto::StreamPage page;
  *page.add_records() = MakeRecord(MakeId(1), 7);
  for (uint64_t index = 2; index < 50; ++index) WriteRecord(MakeId(index), 7);
  ASSERT_TRUE(SyncLog());

  process->host().wall_clock_error = std::chrono::days(40);
  CyclePower();
  ASSERT_TRUE(ImportPage(page));
  world.RunFor(10h);
  process->host().wall_clock_error = {};
  CyclePower();
  EXPECT_NE(store->log().FindEntry(MakeId(0)), nullptr);
  for (uint64_t index = 0; index < 50; ++index) ASSERT_EQ(ReadPosition(MakeId(index)), 7);
}

TEST_F(PositionStoreTest, AStreamThatReusesTheIdOfAnExpiredOneInheritsNoRevocation) {
  for (const bool is_revoked : {true, false}) {
    proto::StreamPage page;
    proto::StreamRecord& record = *page.add_records() = MakeRecord(MakeId(0), 7);
    record.mutable_ticket()->set_resume_epoch(process->loop().GetWallTime().time_since_epoch() / 1us);
    record.set_released_epoch(record.ticket().resume_epoch());
    record.set_is_revoked(is_revoked);
    process->loop().ShiftWallClock(2h);
    ASSERT_TRUE(ImportPage(page));
    const auto stored = world.Await<proto::StreamPage>([&](auto done) { store->ReadRecords({MakeId(0)}, done); });
    EXPECT_EQ(stored.value().records().at(0).is_revoked(), is_revoked);
    process->loop().ShiftWallClock(std::chrono::days(35));
  }
}

TEST_F(PositionStoreTest, ConcurrentImportsIntoOneFileShareAWrite) {
  constexpr int kSourceCount = 7;
  const StreamId id = MakeId(0);
  const auto get_id = [&](int source) { return StreamId{std::to_underlying(id) + source}; };
  std::vector<proto::StreamPage> pages(kSourceCount);
  for (int source = 0; source < kSourceCount; ++source) *pages[source].add_records() = MakeRecord(get_id(source), 7);
  world.RunFor(1min);
  std::vector<Result<>> results;
  for (const proto::StreamPage& page : pages) {
    store->ImportRecords(page, [&](Result<> imported) { results.push_back(std::move(imported)); });
  }
  ASSERT_TRUE(world.RunUntil([&] { return !results.empty(); }, 1s));
  ASSERT_EQ(results.size(), 1);
  ASSERT_TRUE(results[0]);
  CyclePower();
  for (int source = 0; source < kSourceCount; ++source) EXPECT_EQ(ReadPosition(get_id(source)), 7);
}

TEST_F(PositionStoreTest, ARepeatedImportOfAnEndedStreamWithItsReplicaWritesNothing) {
  proto::StreamPage page;
  (*page.add_records() = MakeRecord(MakeId(0), 7)).mutable_ticket()->set_replica_id(5);
  world.RunFor(61s);
  ASSERT_TRUE(ImportPage(page));
  GetFileSystem().SetCapacity(GetUsedBytes());
  EXPECT_TRUE(ImportPage(page));
}

TEST_F(PositionStoreTest, DeletesExpiredRecordsFromTheDisk) {
  proto::RetentionClockState state;
  state.set_unix_ms(process->loop().GetWallTime().time_since_epoch() / 1ms);
  store->log().retention_clock().RestoreState(state);
  proto::StreamPage page;
  SetUpdateTime(process->loop().GetWallTime() - kPositionRetention + 1h,
                *page.add_records() = MakeRecord(MakeId(0), 7));
  ASSERT_TRUE(ImportPage(page));
  ASSERT_TRUE(SyncLog());
  CyclePower();
  ASSERT_EQ(ReadPosition(MakeId(0)), 7);
  world.RunFor(7h);
  process->loop().ShiftWallClock(-24h);
  EXPECT_EQ(ReadPosition(MakeId(0)), 0);
}

TEST_F(PositionStoreTest, ReportsACorruptArchiveFileInsteadOfAnUnknownStream) {
  for (const auto& [age, path] : {std::pair(2min, "positions/recent-00"), std::pair(360min, "positions/bucket-0000")}) {
    WriteRecord(StreamId{1}, 7);
    world.RunFor(age);
    GetFileSystem().CorruptByte(path, 30);
    EXPECT_EQ(ReadPosition(StreamId{1}).error().code, ErrorCode::kDataLoss);
    EXPECT_EQ(std::exchange(data_loss_count, 0), 1);
  }
}

TEST_F(PositionStoreTest, EndedStreamsLeaveMemoryAndTakeOneRecordOnDisk) {
  constexpr uint64_t kStreamCount = 1200;
  for (uint64_t index = 0; index < kStreamCount; ++index) {
    WriteRecord(MakeId(index), 7);
    world.RunFor(8s);
    ASSERT_LE(store->log().entries().size(), 10);
  }
  const size_t record_size = MakeRecord(MakeId(0), 7).ByteSizeLong();
  EXPECT_LE(GetUsedBytes(), (512 << 10) + (kStreamCount * record_size * 11 / 10));
}

TEST_F(PositionStoreTest, ReadsAndScansFindRecordsDuringMovesAndPowerLosses) {
  std::set<StreamId> expected_ids;
  for (uint64_t index = 0; index < 200; ++index) expected_ids.insert(MakeId(index));
  for (const StreamId id : expected_ids) WriteRecord(id, 7);
  ASSERT_TRUE(SyncLog());
  EXPECT_EQ(ScanIds(30min, 3s), expected_ids);
  for (int round = 0; round < 400; ++round) {
    if (round == 40) process->host().wall_clock_error = 2h;
    CyclePower();
    world.RunFor(4s + world.random().DrawDuration({}, 8 * process->host().max_disk_latency));
  }
  EXPECT_EQ(ScanIds(kPositionRetention, 1min), expected_ids);
  for (const StreamId id : expected_ids) ASSERT_EQ(ReadPosition(id), 7);
}

TEST_F(PositionStoreTest, ConcurrentLookupsShareOneFileRead) {
  constexpr int kLookupCount = 1000;
  WriteRecord(MakeId(0), 7);
  world.RunFor(2min);
  int record_count = 0;
  for (int index = 0; index < kLookupCount; ++index) {
    store->ReadRecords({MakeId(0)}, [&](const auto& page) { record_count += page.value().records_size(); });
  }
  world.RunFor(10 * process->host().max_disk_latency);
  EXPECT_EQ(record_count, kLookupCount);
}

TEST_F(PositionStoreTest, ADelayedWriteDoesNotHideAnArchivedPosition) {
  WriteRecord(MakeId(0), 7);
  world.RunFor(2min);
  ASSERT_TRUE(store->log().entries().empty());
  store->log().MergeRecord(MakeReservedRecord(MakeId(0), 1));
  EXPECT_EQ(ReadPosition(MakeId(0)), 7);
  world.RunFor(3min);
  EXPECT_TRUE(store->log().entries().empty());
  EXPECT_EQ(ScanIds(30min, 0s), std::set{MakeId(0)});
}

TEST_F(PositionStoreTest, KeepsOnlyReservationsOfItsOwnGroupInMemory) {
  store->set_group(0);
  store->log().MergeRecord(MakeReservedRecord(MakeId(0), 1));
  proto::StreamRecord pointer = MakeReservedRecord(MakeId(1), 1);
  pointer.mutable_ticket()->set_group(1);
  store->log().MergeRecord(pointer);
  world.RunFor(2h);
  EXPECT_NE(store->log().FindEntry(MakeId(0)), nullptr);
  EXPECT_EQ(store->log().FindEntry(MakeId(1)), nullptr);
}

TEST_F(PositionStoreTest, AFullDiskServesReadsScansAndRepeatedImportsOfFilesWithExpiredRecords) {
  proto::StreamPage page;
  *page.add_records() = MakeRecord(StreamId{1}, 7);
  process->loop().ShiftWallClock(std::chrono::days(20));
  *page.add_records() = MakeRecord(StreamId{2}, 8);
  process->loop().ShiftWallClock(std::chrono::days(1));
  ASSERT_TRUE(ImportPage(page));
  world.RunFor(5s);
  GetFileSystem().SetCapacity(GetUsedBytes());
  process->loop().ShiftWallClock(std::chrono::days(12));

  EXPECT_EQ(ReadPosition(StreamId{1}), 0);
  EXPECT_EQ(ReadPosition(StreamId{2}), 8);
  EXPECT_EQ(ScanIds(kPositionRetention, 0s), std::set{StreamId{2}});
  EXPECT_TRUE(ImportPage(page));
}

TEST_F(PositionStoreTest, ASearchOfManyFilesTakesSeveralPagesAndMissesNothing) {
  const auto make_copy = [this](uint64_t index) {
    proto::StreamRecord copy = MakeRecord(MakeId(index), 7);
    copy.mutable_shard_entry()->set_stream_id(index + 1);
    copy.mutable_shard_entry()->set_final_epoch(copy.ticket().resume_epoch());
    return copy;
  };
  proto::StreamPage archived;
  for (uint64_t index = 0; index < 300; ++index) *archived.add_records() = make_copy(index);
  process->loop().ShiftWallClock(2h);
  ASSERT_TRUE(ImportPage(archived));
  for (uint64_t index = 300; index < 3000; ++index) store->log().MergeRecord(make_copy(index));

  proto::EntryQuery query;
  query.set_account(archived.records(0).ticket().account());
  query.set_includes_archive(true);
  uint32_t cursor = 0;
  std::set<StreamId> ids;
  for (bool has_more = true; has_more; world.RunFor(20s)) {
    const TimePoint start_time = process->loop().Now();
    const auto page =
        world.Await<proto::StreamPage>([&](auto done) { store->FindEntries(query, cursor, done); }).value();
    EXPECT_LT(process->loop().Now() - start_time, 50 * process->host().max_disk_latency);
    for (const auto& record : page.records()) ids.insert(GetStreamId(record));
    cursor = page.next_cursor();
    has_more = page.next_cursor() != 0;
  }
  EXPECT_EQ(ids.size(), 3000);
}

TEST_F(PositionStoreTest, AnAccountWithManyCopiesInOneFileTakesSeveralPagesAndMissesNothing) {
  constexpr uint64_t kCopyCount = 7000;
  proto::StreamPage archived;
  for (uint64_t index = 0; index < kCopyCount; ++index) {
    proto::StreamRecord copy = MakeRecord(StreamId{uint64_t{5} << 52 | MixHash(0, index) >> 12}, 7);
    copy.mutable_shard_entry()->set_stream_id(index + 1);
    if (index % 2 == 0) store->log().MergeRecord(copy);
    if (index % 2 == 1) *archived.add_records() = copy;
  }
  process->loop().ShiftWallClock(2h);
  ASSERT_TRUE(ImportPage(archived));

  proto::EntryQuery query;
  query.set_account(archived.records(0).ticket().account());
  query.set_bucket(5);
  query.set_includes_archive(true);
  std::set<StreamId> ids;
  uint32_t cursor = 0;
  do {
    const auto page =
        world.Await<proto::StreamPage>([&](auto done) { store->FindEntries(query, cursor, done); }).value();
    EXPECT_LT(page.records_size(), 2100);
    for (const auto& record : page.records()) ids.insert(GetStreamId(record));
    cursor = page.next_cursor();
  } while (cursor != 0);
  EXPECT_EQ(ids.size(), kCopyCount);
}

TEST_F(PositionStoreTest, TheSearchIndexFollowsAChangeOfLinkARestartAndTheArchiving) {
  const auto count_matches = [this](uint64_t link_id, const std::string& account = "") {
    proto::EntryQuery query;
    query.set_link_id(link_id);
    query.set_account(account);
    return world.Await<proto::StreamPage>([&](auto done) { store->FindEntries(query, 0, done); })->records_size();
  };
  proto::StreamRecord copy = MakeReservedRecord(MakeId(0), 7);
  copy.mutable_shard_entry()->set_stream_id(1);
  copy.mutable_ticket()->set_link_id(100);
  store->log().MergeRecord(copy);
  EXPECT_EQ(count_matches(100), 1);
  EXPECT_EQ(count_matches(100, copy.ticket().account()), 1);
  ASSERT_TRUE(SyncLog());

  copy.mutable_ticket()->set_resume_epoch(2);
  copy.mutable_ticket()->set_link_id(200);
  store->log().MergeRecord(copy);
  EXPECT_EQ(count_matches(100), 0);
  EXPECT_EQ(count_matches(200), 1);
  ASSERT_TRUE(SyncLog());
  CyclePower();
  EXPECT_EQ(count_matches(100), 0);
  EXPECT_EQ(count_matches(200), 1);

  copy.set_released_epoch(2);
  copy.mutable_shard_entry()->set_final_epoch(2);
  store->log().MergeRecord(copy);
  world.RunFor(5min);
  EXPECT_TRUE(store->log().entries().empty());
  EXPECT_TRUE(store->log().search_index().empty());
}

TEST_F(PositionStoreTest, ImportsEndedStreamsIntoMemoryOnlyOnAFullDisk) {
  std::array<proto::StreamPage, 2> pages;
  *pages[0].add_records() = MakeRecord(MakeId(0), 7);
  *pages[1].add_records() = MakeRecord(MakeId(1), 8);
  world.RunFor(61s);
  ASSERT_TRUE(ImportPage(pages[0]));
  EXPECT_TRUE(store->log().entries().empty());

  GetFileSystem().SetCapacity(GetUsedBytes());
  EXPECT_EQ(ImportPage(pages[1]).error().code, ErrorCode::kResourceExhausted);
  ASSERT_TRUE(ImportPage(pages[1]));
  ASSERT_TRUE(SyncLog());
  CyclePower();
  EXPECT_EQ(ReadPosition(MakeId(0)), 7);
  EXPECT_EQ(ReadPosition(MakeId(1)), 8);
}

// The copies of one account, which are all in one bucket.
class LargeBucketTest : public PositionStoreTest {
 protected:
  static constexpr uint64_t kCopyCount = 20'000;

  static StreamId MakeKey(uint64_t index) { return StreamId{uint64_t{5} << 52 | MixHash(0, index) >> 12}; }

  proto::StreamPage MakeCopies(uint64_t count, int64_t sequence, Duration age) {
    proto::StreamPage page;
    for (uint64_t index = 0; index < count; ++index) {
      proto::StreamRecord& copy = *page.add_records() = MakeRecord(MakeKey(index), sequence);
      copy.mutable_shard_entry()->set_stream_id(index + 1);
      copy.mutable_shard_entry()->set_final_epoch(1);
      SetUpdateTime(process->loop().GetWallTime() - age, copy);
    }
    return page;
  }

  // Returns the number of keys whose position is at least `min_position`.
  size_t CountScannedKeys(int64_t min_position) {
    std::set<StreamId> keys;
    uint32_t cursor = 0;
    do {
      const auto page =
          world.Await<proto::StreamPage>([&](auto done) { store->ScanRecords(cursor, kPositionRetention, done); });
      EXPECT_LE(page.value().records_size(), 3100);
      for (const auto& record : page->records()) {
        if (record.position_us() >= min_position) keys.insert(GetStreamId(record));
      }
      cursor = page->next_cursor();
    } while (cursor != 0);
    return keys.size();
  }

  uint64_t GetLargestArchiveFileSize() {
    uint64_t size = 0;
    const std::vector<FileInfo> files = GetFileSystem().ListDirectory("positions").value();
    for (const FileInfo& file : files) size = std::max(size, file.name.starts_with("log") ? 0 : file.size);
    return size;
  }
};

TEST_F(LargeBucketTest, PagesAndFilesStayBoundedInMemoryARecentFileAndABucket) {
  const proto::StreamPage copies = MakeCopies(kCopyCount, 1, 0s);
  for (const proto::StreamRecord& copy : copies.records()) store->log().MergeRecord(copy);
  EXPECT_EQ(CountScannedKeys(1), kCopyCount);
  world.RunFor(80s);
  ASSERT_TRUE(store->log().entries().empty());
  EXPECT_EQ(CountScannedKeys(1), kCopyCount);
  ASSERT_TRUE(ImportPage(MakeCopies(kCopyCount, 2, 2h)));
  CyclePower();
  EXPECT_EQ(CountScannedKeys(2), kCopyCount);
  for (uint64_t index = 0; index < 20; ++index) EXPECT_EQ(ReadPosition(MakeKey(index)), 2);
  EXPECT_LT(GetLargestArchiveFileSize(), 600 << 10);
  EXPECT_EQ(data_loss_count, 0);
}

TEST_F(LargeBucketTest, APowerLossDuringASplitLosesNothing) {
  constexpr uint64_t kStoredCount = 2000;
  for (int step_count = 0; step_count < 16; ++step_count) {
    process->CutPower();
    GetFileSystem() = SimulatedFileSystem();
    OpenStore();
    ASSERT_TRUE(ImportPage(MakeCopies(kStoredCount, 1, 2h)));
    store->ImportRecords(MakeCopies(3 * kStoredCount, 2, 2h), [](const Result<>&) {});
    world.RunFor(step_count * process->host().max_disk_latency / 2);
    CyclePower();
    std::vector<StreamId> keys;
    for (uint64_t index = 0; index < kStoredCount; ++index) keys.push_back(MakeKey(index));
    const auto page = world.Await<proto::StreamPage>([&](auto done) { store->ReadRecords(keys, done); });
    ASSERT_EQ(page.value().records_size(), kStoredCount) << step_count;
    ASSERT_TRUE(ImportPage(MakeCopies(kStoredCount, 3, 2h)));
    ASSERT_EQ(CountScannedKeys(3), kStoredCount) << step_count;
  }
  EXPECT_EQ(data_loss_count, 0);
}

TEST_F(LargeBucketTest, ASplitThatAFullDiskHasInterruptedIsFinishedByALaterWrite) {
  ASSERT_TRUE(ImportPage(MakeCopies(2000, 1, 2h)));
  world.RunFor(5s);
  GetFileSystem().SetCapacity(GetUsedBytes() + (400 << 10));
  ASSERT_FALSE(ImportPage(MakeCopies(kCopyCount, 2, 2h)));
  GetFileSystem().SetCapacity(1 << 30);
  ASSERT_TRUE(ImportPage(MakeCopies(2000, 3, 2h)));
  ASSERT_TRUE(SyncLog());
  CyclePower();
  EXPECT_EQ(CountScannedKeys(3), 2000);
}

TEST_F(LargeBucketTest, TheUndividedFileOfAnEarlierReleaseIsSplitAtTheStart) {
  StreamRecordMap records;
  const proto::StreamPage copies = MakeCopies(kCopyCount, 1, 2h);
  for (const proto::StreamRecord& copy : copies.records()) records[GetStreamId(copy)] = copy;
  const Buffer file = Buffer::CopyFrom(AsBytes(EncodeArchiveFrame(records)));
  ASSERT_TRUE(world.Await([&](auto done) { ReplaceFile(process->disk(), "positions/bucket-0005", file, done); }));
  CyclePower();
  EXPECT_EQ(CountScannedKeys(1), kCopyCount);
  EXPECT_LT(GetLargestArchiveFileSize(), 600 << 10);
}

TEST_F(LargeBucketTest, AMissingPartIsADataLoss) {
  ASSERT_TRUE(ImportPage(MakeCopies(kCopyCount, 1, 2h)));
  ASSERT_TRUE(SyncLog());
  const std::vector<FileInfo> files = GetFileSystem().ListDirectory("positions").value();
  const auto part = std::ranges::find_if(files, [](const auto& file) { return file.name.starts_with("bucket-0005-"); });
  ASSERT_NE(part, files.end());
  ASSERT_TRUE(world.Await([&](auto done) { process->disk().Remove("positions/" + part->name, done); }));
  OpenStore();
  EXPECT_EQ(data_loss_count, 1);
}

}  // namespace
}  // namespace stripecast
