#pragma once

#include <absl/container/flat_hash_map.h>

#include "io/disk/disk.h"
#include "io/disk/file.h"
#include "io/event_loop.h"
#include "io/io_threads.h"

namespace stripecast {

// Implements Disk::Read. Data in the page cache is copied and checksummed where IoThreads decides.
// Other reads run on workers that may block. See journal/disk-reads.md.
class FileReader {
 public:
  FileReader(EventLoop& loop, IoThreads& threads, std::filesystem::path directory);
  ~FileReader();

  void Read(const std::string& path, uint64_t offset, size_t length, Completion<DiskRead> done);
  // Ensures that later reads open `path` again.
  void InvalidatePath(const std::string& path);

 private:
  struct Request;
  struct OpenFile {
    std::shared_ptr<const File> file;
    bool is_used = true;  // Since the last CloseStaleFiles.
  };

  // Runs one request, and posts the next behind the tasks that its completion has posted. So a unit is sent before the
  // next read evicts it from the processor's cache, and no read evicts the code of a batch of messages.
  void RunQueuedRequest();
  void ReadOnIoThread(std::unique_ptr<Request> request);
  void FinishCachedRead(std::unique_ptr<Request> request);
  void ReadOnWorker(std::unique_ptr<Request> request);
  Result<> ReadBlocking(Request& request) const;
  void CacheFile(const Request& request);
  void CloseStaleFiles();

  EventLoop& loop_;
  IoThreads& threads_;
  std::filesystem::path directory_;
  absl::flat_hash_map<std::string, OpenFile> open_files_;
  uint64_t invalidation_count_ = 0;
  std::deque<std::unique_ptr<Request>> queued_requests_;  // The first is posted or running.
  std::unique_ptr<Timer> close_timer_;
  Lifetime lifetime_;
  WorkerPool workers_;
};

}  // namespace stripecast
