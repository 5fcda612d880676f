#include "io/io_threads.h"

#include <sched.h>

namespace stripecast {
namespace {

constexpr double kInlineShare = 0.35;
constexpr size_t kMaxTransferThreadCount = 6;
constexpr size_t kMaxHandshakeThreadCount = 2;

size_t CountCores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return std::max(1, CPU_COUNT(&cores));
}

}  // namespace

IoThreads::IoThreads(EventLoop& loop, Duration inline_burst)
    : loop_(loop),
      inline_burst_(inline_burst),
      inline_seconds_(kInlineShare, ToSeconds(inline_burst), loop.Now()),
      transfer_workers_(std::min(CountCores(), kMaxTransferThreadCount)),
      handshake_workers_(std::min(CountCores(), kMaxHandshakeThreadCount)) {}

bool IoThreads::TryRunInline(absl::FunctionRef<void()> work) {
  const TimePoint start_time = loop_.Now();
  if (inline_seconds_.GetBalance(start_time) <= 0) return false;
  work();
  // The bound forgives a pause of the process.
  inline_seconds_.Consume(ToSeconds(std::min(loop_.Now() - start_time, inline_burst_)), start_time);
  return true;
}

void IoThreads::Submit(Queue queue, Callback<> work, Callback<> on_done) {
  WorkerPool& workers = queue == Queue::kTransfer ? transfer_workers_ : handshake_workers_;
  workers.Submit([&loop = loop_, work = std::move(work), on_done = std::move(on_done)]() mutable {
    work();
    loop.Post([work = std::move(work), on_done = std::move(on_done)]() mutable { on_done(); });
  });
}

}  // namespace stripecast
