#include "headend/catalog/catalog_store.h"

#include <gtest/gtest.h>

#include "metadata/memory_store.h"
#include "protocol/catalog_stamp.h"
#include "tests/compatibility/stored_stamp.h"
#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

// Applies each transaction, and can report its outcome as unknown. It can also fail one read, and delay requests.
class LossyStore final : public KeyValueStore {
 public:
  LossyStore(SimulatedLoop& loop, MemoryDatabase& database) : loop_(loop), store_(loop, database) {}

  void ReadRange(RangeRequest request, Completion<RangeResult> done) override {
    if (++read_count == failing_read_index) request.revision = std::numeric_limits<Revision>::max();
    loop_.PostAfter(latency, [this, request = std::move(request), done = std::move(done)]() mutable {
      store_.ReadRange(std::move(request), std::move(done));
    });
  }
  void Commit(Transaction transaction, Completion<Revision> done) override {
    loop_.PostAfter(latency, [this, transaction = std::move(transaction), done = std::move(done)]() mutable {
      store_.Commit(std::move(transaction), [this, done = std::move(done)](const Result<Revision>& result) mutable {
        done(drops_replies ? MakeError(ErrorCode::kUnavailable, "reply lost") : result);
      });
    });
  }

  Duration latency{};
  bool drops_replies = false;
  int read_count = 0;
  int failing_read_index = 0;  // Counts from 1.

 private:
  SimulatedLoop& loop_;
  MemoryStore store_;
};

Result<> IncrementVersion(CatalogStore::Draft& draft) {
  draft.title.set_last_version(draft.title.last_version() + 1);
  return {};
}

struct TestHeadend {
  TestHeadend(SimulatedWorld& world, MemoryDatabase& database, const std::string& name)
      : world(world), process(world, name), store(process.loop(), database) {}

  Result<> UpdateTitle(const std::string& name, const CatalogStore::TitleEdit& edit = IncrementVersion) {
    return world.Await([&](auto done) { catalog.UpdateTitle(name, edit, done); });
  }
  void AddTitles(const std::string& prefix, int count) {
    for (int i = 1; i < count; ++i) {
      catalog.UpdateTitle(prefix + std::to_string(i), IncrementVersion, [](const Result<>&) {});
    }
    ASSERT_TRUE(UpdateTitle(prefix + "0"));
  }
  Result<> RefreshCatalog() {
    return world.Await([&](auto done) { catalog.Refresh(done); });
  }

  SimulatedWorld& world;
  SimulatedProcess process;
  LossyStore store;
  CatalogStore catalog{process.loop(), store};
};

struct CatalogStoreTest : testing::Test {
  SimulatedWorld world{1};
  MemoryDatabase database;
  TestHeadend first{world, database, "first"};
  TestHeadend second{world, database, "second"};
};

TEST_F(CatalogStoreTest, ConcurrentWritersLoseNoUpdate) {
  int success_count = 0;
  for (int i = 0; i < 5000; ++i) {
    (i % 2 == 0 ? first : second)
        .catalog.UpdateTitle(std::to_string(i / 2), IncrementVersion,
                             [&](const Result<>& result) { success_count += result ? 1 : 0; });
  }
  ASSERT_TRUE(world.RunUntil([&] { return success_count == 5000; }));
  TestHeadend restarted(world, database, "restarted");
  for (TestHeadend* headend : {&first, &second, &restarted}) {
    ASSERT_TRUE(headend->RefreshCatalog());
    ASSERT_EQ(headend->catalog.index().entries().size(), 2500);
    for (const auto& [name, entry] : headend->catalog.index().entries()) ASSERT_EQ(entry.title.last_version(), 2);
  }
}

struct ContendedCatalogStoreTest : testing::TestWithParam<int> {
  SimulatedWorld world{1};
  MemoryDatabase database;
};
INSTANTIATE_TEST_SUITE_P(HeadendCounts, ContendedCatalogStoreTest, testing::Values(5, 6, 8, 24));

TEST_P(ContendedCatalogStoreTest, SlowWriterCommitsAmongFastOnes) {
  const int client_count = 6 * GetParam();
  std::deque<TestHeadend> headends;
  for (int index = 0; index < GetParam(); ++index) {
    headends.emplace_back(world, database, fmt::format("headend-{}", index)).store.latency = index == 0 ? 20ms : 5ms;
  }
  int success_count = 0;
  int failure_count = 0;
  std::function<void(int)> run_client = [&](int client) {
    TestHeadend& headend = headends[client % headends.size()];
    headend.catalog.UpdateTitle(std::to_string(client), IncrementVersion, [&, client](const Result<>& result) {
      ++(result ? success_count : failure_count);
      headend.process.loop().PostAfter(50ms, std::bind_front(run_client, client));
    });
  };
  for (int client = 0; client < client_count; ++client) run_client(client);
  world.RunFor(12s);
  EXPECT_EQ(failure_count, 0);
  EXPECT_GT(success_count, 12 * client_count);
}

TEST_F(CatalogStoreTest, LoadsRecordsAroundAGapInTheSequenceNumbersAfterAFailedPage) {
  first.AddTitles("early", 1200);
  for (int i = 0; i < 3000; ++i) ASSERT_TRUE(first.UpdateTitle("early0"));
  first.AddTitles("late", 1200);
  TestHeadend restarted(world, database, "restarted");
  restarted.store.failing_read_index = 5;
  EXPECT_FALSE(restarted.RefreshCatalog());
  EXPECT_FALSE(restarted.catalog.IsLoaded());
  ASSERT_TRUE(restarted.RefreshCatalog());
  EXPECT_EQ(restarted.catalog.index().entries().size(), 2400);
  EXPECT_EQ(restarted.catalog.FindByName("early0")->last_version(), 3001);
}

TEST_F(CatalogStoreTest, DiscardsAnInterruptedLoadOfAWipedCatalog) {
  first.AddTitles("old", 1200);
  TestHeadend restarted(world, database, "restarted");
  restarted.store.failing_read_index = 3;
  ASSERT_FALSE(restarted.RefreshCatalog());
  database = {};
  ASSERT_TRUE(restarted.RefreshCatalog());
  EXPECT_TRUE(restarted.catalog.index().entries().empty());
}

TEST_F(CatalogStoreTest, FailureOnAStaleCopyIsNotReported) {
  ASSERT_TRUE(second.RefreshCatalog());
  ASSERT_TRUE(first.UpdateTitle("a"));
  ASSERT_EQ(second.catalog.FindByName("a"), nullptr);
  EXPECT_TRUE(second.UpdateTitle("a", [](const CatalogStore::Draft& draft) {
    return draft.title.last_version() == 1 ? Result<>() : MakeError(ErrorCode::kNotFound, "stale");
  }));
}

TEST_F(CatalogStoreTest, SeesItsOwnWriteAfterALostReply) {
  first.store.drops_replies = true;
  EXPECT_EQ(first.UpdateTitle("a").error().code, ErrorCode::kUnavailable);
  first.store.drops_replies = false;
  ASSERT_TRUE(first.UpdateTitle("a"));
  EXPECT_EQ(first.catalog.FindByName("a")->last_version(), 2);
}

TEST_F(CatalogStoreTest, FalseConditionPreventsTheWrite) {
  const Result<> result = first.UpdateTitle("a", [](CatalogStore::Draft& draft) {
    draft.conditions.push_back({"fence", "absent"});
    return IncrementVersion(draft);
  });
  EXPECT_EQ(result.error().code, ErrorCode::kUnavailable);
  ASSERT_TRUE(first.RefreshCatalog());
  EXPECT_EQ(first.catalog.FindByName("a"), nullptr);
}

TEST_F(CatalogStoreTest, StartsAnEpochAfterAWipeThatReusedItsSequenceNumbers) {
  ASSERT_TRUE(first.UpdateTitle("old"));
  first.process.SetPaused(true);
  database = {};
  for (const char* name : {"a", "b", "c"}) ASSERT_TRUE(second.UpdateTitle(name));
  first.process.SetPaused(false);
  ASSERT_TRUE(first.RefreshCatalog());
  EXPECT_EQ(first.catalog.FindByName("old"), nullptr);
  EXPECT_EQ(first.catalog.state().stamp().epoch(), 1);
  ASSERT_TRUE(second.UpdateTitle("new"));
  ASSERT_TRUE(first.RefreshCatalog());
  for (const TestHeadend* headend : {&first, &second}) EXPECT_EQ(headend->catalog.index().entries().size(), 1);
}

TEST_F(CatalogStoreTest, ANodesStampDiscardsARestoredSnapshotButNotALaterCatalog) {
  ASSERT_TRUE(second.UpdateTitle("a"));
  const MemoryDatabase snapshot = database;
  ASSERT_TRUE(first.UpdateTitle("b"));
  const proto::CatalogStamp node_stamp = first.catalog.state().stamp();
  second.catalog.ObserveStamp(node_stamp);
  ASSERT_TRUE(second.RefreshCatalog());
  EXPECT_EQ(second.catalog.index().entries().size(), 2);

  for (TestHeadend* headend : {&first, &second}) headend->process.Kill();
  database = snapshot;
  TestHeadend restarted(world, database, "restarted");
  restarted.AddTitles("diverged", 10);
  restarted.catalog.ObserveStamp(node_stamp);
  ASSERT_TRUE(restarted.RefreshCatalog());
  EXPECT_TRUE(restarted.catalog.index().entries().empty());
  EXPECT_FALSE(restarted.catalog.CheckEpoch(0));
}

TEST_F(CatalogStoreTest, MigratesTheStateOfFormatVersion2) {
  proto::CatalogState stored;
  stored.set_format_version(2);
  ASSERT_TRUE(stored.mutable_stamp()->ParseFromString(GetStampOfVersion030()));
  ASSERT_TRUE(database.Commit({.mutations = {{kCatalogStateKey, stored.SerializeAsString()}}}));
  ASSERT_TRUE(first.RefreshCatalog());
  EXPECT_TRUE(IsNodeRetired(first.catalog.state().stamp(), 5));
  ASSERT_TRUE(first.UpdateTitle("a"));
  ASSERT_TRUE(second.RefreshCatalog());
  EXPECT_EQ(second.catalog.state().format_version(), kCatalogFormatVersion);
  EXPECT_EQ(GetLastCommand(second.catalog.state().stamp()), 104);
  EXPECT_EQ(GetRebalanceGeneration(second.catalog.state().stamp()), 3);
}

TEST_F(CatalogStoreTest, MigratesTheRebalanceOfVersion020) {
  proto::CatalogState stored;
  stored.set_format_version(2);
  stored.set_is_rebalancing(true);
  ASSERT_TRUE(database.Commit({.mutations = {{kCatalogStateKey, stored.SerializeAsString()}}}));
  ASSERT_TRUE(first.RefreshCatalog());
  EXPECT_TRUE(IsRebalancing(first.catalog.state().stamp()));
}

TEST_F(CatalogStoreTest, ALookupAnswersAbsentOnlyIfNoNodeCanHaveTheTitle) {
  const auto get_error_code = [this](const auto& key) { return first.catalog.LookUpTitle(key).error().code; };
  ASSERT_TRUE(first.UpdateTitle("deleted"));
  const TitleId deleted_id{first.catalog.FindByName("deleted")->title_id()};
  EXPECT_TRUE(first.catalog.LookUpTitle(deleted_id));
  EXPECT_EQ(get_error_code("deleted"), ErrorCode::kUnavailable);
  EXPECT_EQ(get_error_code(TitleId{1}), ErrorCode::kUnavailable);

  const auto mark_complete = [](CatalogStore::StateDraft& draft) {
    draft.state.set_is_complete(true);
    return Result<>();
  };
  ASSERT_TRUE(world.Await([&](auto done) { first.catalog.UpdateState(mark_complete, done); }));
  first.catalog.MarkComparedWithWitnesses(first.catalog.read_gap_count());
  EXPECT_EQ(get_error_code("deleted"), ErrorCode::kNotFound);
  EXPECT_EQ(get_error_code(TitleId{1}), ErrorCode::kNotFound);
  EXPECT_EQ(get_error_code("other"), ErrorCode::kUnavailable);
  first.catalog.MarkComparedWithMajority(first.catalog.read_gap_count());
  EXPECT_EQ(get_error_code("other"), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace stripecast
