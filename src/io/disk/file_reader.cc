#include "io/disk/file_reader.h"

#include <fcntl.h>

#include <algorithm>

namespace stripecast {
namespace {

constexpr size_t kMaxWorkerCount = 64;
constexpr size_t kMaxOpenFileCount = 2048;
// Bounds the time for which a descriptor hides that another process has removed its file.
constexpr Duration kCloseInterval = 60s;
// Each chunk is checksummed while it is still in the L2 cache.
constexpr size_t kChunkLength = size_t{256} << 10;
constexpr size_t kMaxInlineLength = size_t{8} << 20;
// A shorter read costs less than its transfer to another thread, which on a saturated core also waits for a time slice.
constexpr size_t kMinThreadedLength = size_t{96} << 10;

}  // namespace

struct FileReader::Request {
  // Reads on from the page cache, and returns whether the request is complete.
  bool ReadCachedChunks() {
    while (!GetRemainder().empty()) {
      const MutableByteSpan chunk = GetRemainder().first(std::min(kChunkLength, GetRemainder().size()));
      if (!file->ReadCached(offset + read_length, chunk)) {
        result.was_cached = false;
        return false;
      }
      AddChunk(chunk);
    }
    return true;
  }

  // Allocates as late as possible, to get the memory of the unit that was just sent, which is still in the cache.
  MutableByteSpan GetRemainder() {
    if (result.data.buffer.empty()) result.data.buffer = Buffer::Allocate(length);
    return result.data.buffer.mutable_span().subspan(read_length);
  }

  void AddChunk(ByteSpan chunk) {
    result.data.checksum = ComputeChecksum(chunk, result.data.checksum);
    read_length += chunk.size();
  }

  std::string path;
  uint64_t offset = 0;
  size_t length = 0;
  Completion<DiskRead> done;
  uint64_t invalidation_count = 0;
  DiskRead result{.was_cached = true};
  std::shared_ptr<const File> file;
  size_t read_length = 0;
};

FileReader::FileReader(EventLoop& loop, IoThreads& threads, std::filesystem::path directory)
    : loop_(loop),
      threads_(threads),
      directory_(std::move(directory)),
      close_timer_(loop.CreateTimer([this] { CloseStaleFiles(); })),
      workers_(kMaxWorkerCount) {}

FileReader::~FileReader() = default;

void FileReader::Read(const std::string& path, uint64_t offset, size_t length, Completion<DiskRead> done) {
  auto request = std::make_unique<Request>(path, offset, length, std::move(done), invalidation_count_);
  if (const auto entry = open_files_.find(path); entry != open_files_.end()) {
    request->file = entry->second.file;
    entry->second.is_used = true;
  }
  if (!request->file || length > kMaxInlineLength) return ReadOnWorker(std::move(request));
  queued_requests_.push_back(std::move(request));
  if (queued_requests_.size() == 1) loop_.Post(lifetime_.Bind([this] { RunQueuedRequest(); }));
}

void FileReader::InvalidatePath(const std::string& path) {
  ++invalidation_count_;
  open_files_.erase(path);
}

void FileReader::RunQueuedRequest() {
  const auto token = lifetime_.GetToken();
  if (!threads_.TryRunInline([this] { queued_requests_.front()->ReadCachedChunks(); })) {
    // A saturated loop may run only one of these tasks in each iteration, so none is left to wait for its own.
    for (std::unique_ptr<Request>& request : std::exchange(queued_requests_, {})) {
      if (request->length >= kMinThreadedLength) {
        ReadOnIoThread(std::move(request));
        continue;
      }
      request->ReadCachedChunks();
      FinishCachedRead(std::move(request));
      if (token.expired()) return;
    }
    return;
  }
  FinishCachedRead(std::move(queued_requests_.front()));
  if (token.expired()) return;
  queued_requests_.pop_front();
  if (!queued_requests_.empty()) loop_.Post(lifetime_.Bind([this] { RunQueuedRequest(); }));
}

void FileReader::ReadOnIoThread(std::unique_ptr<Request> request) {
  Request* const job = request.get();
  threads_.Submit(
      IoThreads::Queue::kTransfer, [job] { job->ReadCachedChunks(); },
      lifetime_.Bind([this, request = std::move(request)]() mutable { FinishCachedRead(std::move(request)); }));
}

void FileReader::FinishCachedRead(std::unique_ptr<Request> request) {
  if (!request->result.was_cached) return ReadOnWorker(std::move(request));
  request->done(std::move(request->result));
}

void FileReader::ReadOnWorker(std::unique_ptr<Request> request) {
  workers_.Submit([this, request = std::move(request)]() mutable {
    const Result<> status = ReadBlocking(*request);
    loop_.Post(lifetime_.Bind([this, status, request = std::move(request)] {
      if (!status) return request->done(ForwardError(status));
      CacheFile(*request);
      request->done(std::move(request->result));
    }));
  });
}

Result<> FileReader::ReadBlocking(Request& request) const {
  if (!request.file) {
    auto file = File::Open(directory_ / request.path, O_RDONLY);
    if (!file) return ForwardError(file);
    request.file = std::move(*file);
    // Readahead would spend disk bandwidth that the disk scheduler has not granted.
    posix_fadvise(request.file->descriptor(), 0, 0, POSIX_FADV_RANDOM);
  }
  if (request.result.was_cached && request.ReadCachedChunks()) return {};
  Result<> status = request.file->Read(request.offset + request.read_length, request.GetRemainder());
  if (status) request.AddChunk(request.GetRemainder());
  return status;
}

void FileReader::CacheFile(const Request& request) {
  if (request.invalidation_count != invalidation_count_) return;
  open_files_.try_emplace(request.path, OpenFile{request.file});
  if (open_files_.size() > kMaxOpenFileCount) {
    open_files_.erase(
        std::next(open_files_.begin(), static_cast<ptrdiff_t>(loop_.GenerateRandom() % open_files_.size())));
  }
  if (!close_timer_->IsRunning()) close_timer_->StartAfter(kCloseInterval);
}

void FileReader::CloseStaleFiles() {
  absl::erase_if(open_files_, [](auto& entry) {
    return !std::exchange(entry.second.is_used, false) || !entry.second.file->IsLinked();
  });
  if (!open_files_.empty()) close_timer_->StartAfter(kCloseInterval);
}

}  // namespace stripecast
