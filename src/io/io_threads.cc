#include "io/io_threads.h"

#include <sched.h>

#include <algorithm>

namespace stripecast {
namespace {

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
      idle_surplus_(inline_burst),
      idle_end_time_(loop.Now()),
      transfer_workers_(std::min(CountCores(), kMaxTransferThreadCount)),
      handshake_workers_(std::min(CountCores(), kMaxHandshakeThreadCount)) {}

void IoThreads::RecordIdleTime(TimePoint start_time, TimePoint end_time) {
  // The lower bound forgives a pause of the process.
  idle_surplus_ = std::max(idle_surplus_ - (start_time - idle_end_time_), -inline_burst_);
  idle_surplus_ = std::min(idle_surplus_ + (end_time - start_time), inline_burst_);
  idle_end_time_ = end_time;
}

bool IoThreads::TryRunInline(absl::FunctionRef<void()> work) {
  const TimePoint start_time = loop_.Now();
  if (start_time - idle_end_time_ >= idle_surplus_) return false;
  work();
  inline_time_ += loop_.Now() - start_time;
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
