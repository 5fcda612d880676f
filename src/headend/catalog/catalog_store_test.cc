#include "headend/catalog/catalog_store.h"

#include <gtest/gtest.h>

#include "metadata/memory_store.h"
#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

// Applies each transaction, and can report its outcome as unknown.
class LossyStore final : public KeyValueStore {
 public:
  LossyStore(EventLoop& loop, MemoryDatabase& database) : store_(loop, database) {}

  void ReadRange(RangeRequest request, Completion<RangeResult> done) override {
    store_.ReadRange(std::move(request), std::move(done));
  }
  void Commit(Transaction transaction, Completion<Revision> done) override {
    store_.Commit(std::move(transaction), [this, done = std::move(done)](const Result<Revision>& result) mutable {
      done(drops_replies ? MakeError(ErrorCode::kUnavailable, "reply lost") : result);
    });
  }

  bool drops_replies = false;

 private:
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

TEST_F(CatalogStoreTest, ReloadsAfterAWipeThatReusedItsSequenceNumbers) {
  ASSERT_TRUE(first.UpdateTitle("old"));
  first.process.SetPaused(true);
  database = {};
  for (const char* name : {"a", "b", "c"}) ASSERT_TRUE(second.UpdateTitle(name));
  first.process.SetPaused(false);
  ASSERT_TRUE(first.RefreshCatalog());
  EXPECT_EQ(first.catalog.FindByName("old"), nullptr);
  EXPECT_EQ(first.catalog.index().entries().size(), 3);
}

}  // namespace
}  // namespace stripecast
