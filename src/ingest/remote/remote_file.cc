#include "ingest/remote/remote_file.h"

#include <absl/strings/numbers.h>

#include <future>
#include <list>
#include <map>
#include <ranges>

#include "base/checksum.h"
#include "base/exceptions.h"

namespace stripecast {
namespace {

constexpr uint64_t kBlockSize = 1 << 20;
constexpr size_t kCachedBlockCount = 32;
// At a latency of 50 ms, these concurrent requests give a sequential reader 1.3 Gbit/s.
constexpr uint64_t kMaxReadAheadCount = 8;

// Every range of an unchanged file has the same value.
struct FileVersion {
  bool operator==(const FileVersion&) const = default;

  uint64_t size = 0;
  std::string validator;
};

struct FetchedRange {
  FileVersion version;
  std::string bytes;
};

constexpr const char* kChangedFileMessage = "the file has changed on the server while it was read; repeat the command";

// Fails with `expected_version` unless the file has it.
FetchedRange FetchRange(TransferClient& client, const std::string& url, uint64_t offset, uint64_t length,
                        const FileVersion* expected_version) {
  const std::string range = fmt::format("{}-{}", offset, offset + length - 1);
  TransferResponse response =
      client.SendRequest({.url = url, .headers = {"Range: bytes=" + range}, .max_response_size = kBlockSize});
  const bool is_empty =
      response.status == 416 || (response.status == 200 && response.GetHeader("content-length") == "0");
  if (response.status == 200 && !is_empty) ThrowError("the server ignores range requests; download the file first");
  if (response.status != 206 && !is_empty) ThrowError("{}", response.DescribeStatus());
  FileVersion version{.validator = response.GetHeader("etag")};
  if (version.validator.empty()) version.validator = response.GetHeader("last-modified");
  const std::string content_range = response.GetHeader("content-range");
  const bool has_size = absl::SimpleAtoi(content_range.substr(content_range.find('/') + 1), &version.size);
  if (expected_version != nullptr && (is_empty || (has_size && version != *expected_version)))
    ThrowError("{}", kChangedFileMessage);
  if (is_empty) return {};
  if (!has_size || !content_range.starts_with(fmt::format("bytes {}/", range)) || response.body.size() != length)
    ThrowError("the server answers a request for the bytes {} with \"{}\"", range, content_range);
  return {std::move(version), std::move(response.body)};
}

class RemoteFile final : public VirtualFile {
 public:
  RemoteFile(std::shared_ptr<TransferClient> client, std::string url)
      : client_(std::move(client)), url_(std::move(url)) {
    RecordStatus(CatchError([this] { version_ = FetchRange(*client_, url_, 0, 1, nullptr).version; }));
  }

  [[nodiscard]] Result<> GetStatus() const override {
    const std::lock_guard lock(mutex_);
    return status_;
  }

  [[nodiscard]] uint64_t size() const override { return version_.size; }

  Result<> ReadInto(uint64_t offset, MutableByteSpan destination) override {
    while (!destination.empty()) {
      if (Result<> status = GetStatus(); !status) return status;
      const BlockBytes block = RequestBlock(offset / kBlockSize);
      const Result<std::string>& bytes = block.get();
      if (!bytes) {
        RecordStatus(ForwardError(bytes));
        continue;
      }
      const ByteSpan rest = AsBytes(*bytes).subspan(offset % kBlockSize);
      const size_t count = std::min(rest.size(), destination.size());
      std::ranges::copy(rest.first(count), destination.begin());
      offset += count;
      destination = destination.subspan(count);
    }
    return {};
  }

  // Without an ETag or a Last-Modified header, only a second reading shows a change that has kept the size.
  Result<> CheckReads() override {
    std::list<Block> cached_blocks;
    std::vector<uint64_t> indexes;
    if (const std::lock_guard lock(mutex_); version_.validator.empty()) {
      cached_blocks = std::exchange(blocks_, {});
      std::ranges::copy(std::views::keys(block_checksums_), std::back_inserter(indexes));
    }
    cached_blocks.clear();
    for (const uint64_t index : indexes) {
      std::array<uint8_t, 1> first_byte{};
      if (Result<> read = ReadInto(index * kBlockSize, first_byte); !read) return read;
    }
    return GetStatus();
  }

 private:
  using BlockBytes = std::shared_future<Result<std::string>>;

  struct Block {
    uint64_t index = 0;
    BlockBytes bytes;
    uint64_t run_length = 0;  // The number of consecutive blocks that have been read, up to and including this one.
  };

  void RecordStatus(const Result<>& status) {
    const std::lock_guard lock(mutex_);
    if (status_ && !status) status_ = MakeError(ErrorCode::kInvalidArgument, "{}", status.error().message);
  }

  // The read-ahead grows with the length of a sequential run, so a scan of headers fetches little that it does not
  // need.
  BlockBytes RequestBlock(uint64_t index) {
    std::list<Block> evicted;  // The destructor of a block waits for its request, so it runs without the lock.
    const std::lock_guard lock(mutex_);
    const auto previous = std::ranges::find(blocks_, index - 1, &Block::index);
    const uint64_t run_length = previous == blocks_.end() ? 0 : previous->run_length;
    Block& block = UseBlock(index);
    block.run_length = std::max(block.run_length, run_length + 1);
    const uint64_t last_index = std::min(index + std::min(run_length, kMaxReadAheadCount), (size() - 1) / kBlockSize);
    for (uint64_t next = index + 1; next <= last_index; ++next) UseBlock(next);
    while (blocks_.size() > kCachedBlockCount) evicted.splice(evicted.end(), blocks_, blocks_.begin());
    return block.bytes;
  }

  Block& UseBlock(uint64_t index) {
    if (const auto cached = std::ranges::find(blocks_, index, &Block::index); cached != blocks_.end()) {
      blocks_.splice(blocks_.end(), blocks_, cached);
      return *cached;
    }
    const auto fetch_block = [this, index] { return CatchError([&] { return FetchBlock(index); }); };
    blocks_.push_back({index, std::async(std::launch::async, fetch_block)});
    return blocks_.back();
  }

  // Throws if the block differs from an earlier response for it.
  std::string FetchBlock(uint64_t index) {
    const uint64_t offset = index * kBlockSize;
    std::string bytes = FetchRange(*client_, url_, offset, std::min(kBlockSize, size() - offset), &version_).bytes;
    if (!version_.validator.empty()) return bytes;
    const uint64_t checksum = ComputeChecksum(AsBytes(bytes));
    const std::lock_guard lock(mutex_);
    if (block_checksums_.emplace(index, checksum).first->second != checksum) ThrowError("{}", kChangedFileMessage);
    return bytes;
  }

  const std::shared_ptr<TransferClient> client_;
  const std::string url_;
  FileVersion version_;
  mutable std::mutex mutex_;
  Result<> status_;
  std::map<uint64_t, uint64_t> block_checksums_;  // By index, if the file has no validator.
  std::list<Block> blocks_;                       // From the least recently used. Their requests use the members above.
};

}  // namespace

std::shared_ptr<VirtualFile> OpenRemoteFile(std::shared_ptr<TransferClient> client, std::string url) {
  return std::make_shared<RemoteFile>(std::move(client), std::move(url));
}

}  // namespace stripecast
