#include <gmock/gmock.h>

#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

std::string ReadText(const SimulatedFileSystem& files, const std::string& path) {
  return std::string(AsText(files.ReadFile(path).value_or(AsBytes("missing"))));
}

TEST(SimulatedFileSystemTest, PowerLossDropsOrTearsOnlyUnsyncedData) {
  std::set<std::string> log_contents;
  std::set<std::string> unlinked_contents;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SimulatedFileSystem files;
    ASSERT_TRUE(files.Write("log", 0, AsBytes("a")) && files.SyncFile("log") && files.SyncDirectory("."));
    ASSERT_TRUE(files.Write("log", 1, AsBytes("b")) && files.Write("new", 0, AsBytes("c")) && files.SyncFile("new"));
    Random random(seed);
    files.LoseUnsyncedData(random);
    log_contents.insert(ReadText(files, "log"));
    unlinked_contents.insert(ReadText(files, "new"));
  }
  EXPECT_THAT(log_contents, testing::ElementsAre("a", std::string("a\0", 2), "ab"));
  EXPECT_THAT(unlinked_contents, testing::ElementsAre("c", "missing"));
}

TEST(ReplaceFileTest, IsAtomicAndDurableAtAnyPowerLoss) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    SimulatedWorld world(seed);
    SimulatedProcess process(world, "host");
    ASSERT_TRUE(
        world.Await([&](auto done) { ReplaceFile(process.disk(), "file", Buffer::CopyFrom(AsBytes("old")), done); }));
    bool is_replaced = false;
    ReplaceFile(process.disk(), "file", Buffer::CopyFrom(AsBytes("new")),
                [&](const Result<>& result) { is_replaced = result.has_value(); });
    world.RunFor(world.random().DrawDuration({}, 4ms));
    process.CutPower();
    EXPECT_THAT(ReadText(process.host().file_system, "file"), testing::AnyOf("new", is_replaced ? "new" : "old"));
  }
}

}  // namespace
}  // namespace stripecast
