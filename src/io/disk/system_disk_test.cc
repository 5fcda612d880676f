#include "io/disk/system_disk.h"

#include <fstream>
#include <thread>

#include "base/hash.h"
#include "io/test_runtime.h"

namespace stripecast {
namespace {

class SystemDiskTest : public SystemRuntimeTest {
 protected:
  void Replace(const std::string& path, std::string_view text) {
    ASSERT_TRUE(Await([&](auto done) { ReplaceFile(*disk_, path, Buffer::CopyFrom(AsBytes(text)), done); }));
  }
  Result<DiskRead> Read(const std::string& path, uint64_t offset, size_t length) {
    return Await<DiskRead>([&](auto done) { disk_->Read(path, offset, length, done); });
  }

  std::unique_ptr<Disk> disk_ = system_->OpenDisk(directory_ / "parent/data/").value();
};

TEST_F(SystemDiskTest, ReadsRangeWithChecksumOnWorkerAndInline) {
  std::string text(1'000'000, 0);
  for (size_t i = 0; i < text.size(); ++i) text[i] = static_cast<char>(MixHash(1, i));
  Replace("file", text);
  const ByteSpan expected = AsBytes(text).subspan(1001, 900'000);
  for (int attempt = 0; attempt < 2; ++attempt) {
    const DiskRead read = Read("file", 1001, expected.size()).value();
    EXPECT_TRUE(std::ranges::equal(read.data.buffer.span(), expected));
    EXPECT_EQ(read.data.checksum, ComputeChecksum(expected));
  }
  EXPECT_EQ(Read("file", 1, text.size()).error().code, ErrorCode::kDataLoss);
}

// The directory is on tmpfs, which rejects RWF_NOWAIT.
TEST_F(SystemDiskTest, TaskOfACompletionRunsBeforeTheNextCachedRead) {
  std::filesystem::remove_all(directory_);
  directory_ = std::filesystem::path("/dev/shm") / directory_.filename();
  IoThreads threads(runtime().loop, /*inline_burst=*/1h);
  const auto disk = OpenSystemDisk(runtime().loop, threads, directory_).value();
  std::ofstream(directory_ / "file") << "ab";
  ASSERT_TRUE(Await<DiskRead>([&](auto done) { disk->Read("file", 0, 2, done); }));  // Opens the file.
  std::string events;
  for (const uint64_t offset : {0, 1}) {
    disk->Read("file", offset, 1, [&](const Result<DiskRead>& read) {
      events += AsText(read.value().data.buffer.span());
      runtime().loop.Post([&] { events += '.'; });
    });
  }
  RunUntil([&] { return events.size() == 4; });
  EXPECT_EQ(events, "a.b.");
}

TEST_F(SystemDiskTest, BusyLoopStartsAllQueuedReadsInOneTask) {
  IoThreads threads(runtime().loop, /*inline_burst=*/0s);
  const auto disk = OpenSystemDisk(runtime().loop, threads, directory_ / "busy").value();
  std::ofstream(directory_ / "busy/file") << "a";
  ASSERT_TRUE(Await<DiskRead>([&](auto done) { disk->Read("file", 0, 1, done); }));  // Opens the file.
  constexpr int kReadCount = 32;
  int finished_count = 0;
  for (int index = 0; index < kReadCount; ++index)
    disk->Read("file", 0, 1, [&](const Result<DiskRead>& read) { finished_count += read ? 1 : 0; });
  // Each of these tasks takes longer than the loop lets a batch grow.
  int iteration_count = 0;
  std::function<void()> block_loop = [&] {
    if (finished_count == kReadCount) return system_->Stop();
    ++iteration_count;
    std::this_thread::sleep_for(25ms);
    runtime().loop.Post(block_loop);
  };
  runtime().loop.Post(block_loop);
  system_->Run();
  EXPECT_LT(iteration_count, kReadCount - 1);
}

TEST_F(SystemDiskTest, CachedDescriptorFollowsRenameAndRemove) {
  for (const std::string_view text : {"old", "new"}) {
    Replace("file", text);
    EXPECT_EQ(AsText(Read("file", 0, 3).value().data.buffer.span()), text);
  }
  for (int attempt = 0; attempt < 2; ++attempt) EXPECT_TRUE(Await([&](auto done) { disk_->Remove("file", done); }));
  EXPECT_EQ(Read("file", 0, 3).error().code, ErrorCode::kNotFound);
}

TEST_F(SystemDiskTest, ListsRegularFilesByName) {
  ASSERT_TRUE(Await([&](auto done) { disk_->CreateDirectory("directory", done); }));
  Replace("b", "12");
  Replace("a", "");
  const auto files = Await<std::vector<FileInfo>>([&](auto done) { disk_->ListDirectory(".", done); }).value();
  ASSERT_EQ(files.size(), 2);
  EXPECT_EQ(files[0].name, "a");
  EXPECT_EQ(files[1].size, 2);
}

TEST_F(SystemDiskTest, LocksDirectoryUntilDestroyed) {
  EXPECT_EQ(system_->OpenDisk(directory_ / "parent/data").error().code, ErrorCode::kFailedPrecondition);
  disk_.reset();
  EXPECT_TRUE(system_->OpenDisk(directory_ / "parent/data"));
}

}  // namespace
}  // namespace stripecast
