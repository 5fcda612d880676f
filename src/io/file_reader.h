#pragma once

#include <absl/container/flat_hash_map.h>

#include "io/disk.h"
#include "io/event_loop.h"
#include "io/file.h"
#include "io/worker_pool.h"

namespace stripecast {

// Implements Disk::Read. Data in the page cache is copied and checksummed on the loop's thread, which saves two context
// switches and leaves the bytes in that core's cache for the send. Other reads run on workers, as do all reads beyond a
// share of the loop's time, so a busy process uses several cores. See journal/disk-reads.md.
class FileReader {
 public:
  FileReader(EventLoop& loop, std::filesystem::path directory);

  void Read(const std::string& path, uint64_t offset, size_t length, Completion<DiskRead> done);
  // Ensures that later reads open `path` again.
  void InvalidatePath(const std::string& path);

 private:
  struct Request;
  bool TryReadInline(Request& request);
  void ReadOnWorker(Request request, Completion<DiskRead> done);
  Result<> ReadBlocking(Request& request) const;
  void CacheFile(const Request& request);

  EventLoop& loop_;
  std::filesystem::path directory_;
  absl::flat_hash_map<std::string, std::shared_ptr<const File>> open_files_;
  uint64_t invalidation_count_ = 0;
  std::unique_ptr<Timer> close_timer_;
  TimePoint inline_budget_time_;  // Inline reads are over their budget until this time.
  Lifetime lifetime_;
  WorkerPool workers_;
};

}  // namespace stripecast
