#pragma once

#include <absl/functional/function_ref.h>

#include "base/token_bucket.h"
#include "io/event_loop.h"
#include "io/worker_pool.h"

namespace stripecast {

// Decides where an event loop's CPU-bound I/O work runs: copies, checksums, encryption and handshakes. Up to a share of
// the loop's time it runs inline, which saves two context switches and keeps the bytes in one core's cache. The rest
// goes to other threads, so a busy process uses several cores and its loop stays responsive. Not thread-safe.
class IoThreads {
 public:
  // Each has its own threads, so that a burst of handshakes delays no transfer.
  enum class Queue : uint8_t { kTransfer, kHandshake };

  // `inline_burst` is the longest time for which inline work may exceed its share.
  explicit IoThreads(EventLoop& loop, Duration inline_burst = 10ms);

  // Runs `work` inside this call unless the loop has used its share. Returns whether it has run.
  bool TryRunInline(absl::FunctionRef<void()> work);
  // Runs `work` on another thread, and then `on_done` on the loop. Both are destroyed on the loop's thread.
  void Submit(Queue queue, Callback<> work, Callback<> on_done);

 private:
  EventLoop& loop_;
  Duration inline_burst_;
  TokenBucket inline_seconds_;
  WorkerPool transfer_workers_;
  WorkerPool handshake_workers_;
};

}  // namespace stripecast
