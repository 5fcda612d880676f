#include "io/system_runtime.h"

#include <sys/resource.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/signal_set.hpp>
#include <list>
#include <thread>

#include "base/token_bucket.h"
#include "io/system_disk.h"
#include "io/system_loop.h"
#include "io/system_transport.h"
#include "io/tcp_connection.h"

namespace stripecast {
namespace {

// Waking up for each message costs more than handling it, so a loop with many connections collects events for up to
// 4 ms. See journal/cpu-per-viewer.md.
constexpr size_t kMinBatchingConnectionCount = 500;
constexpr double kMaxWakeupsPerSecond = 277;  // Not in step with the kernel's tick, which samples CPU time.
constexpr double kMaxWakeupBurst = 50;

void RaiseDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void WaitForSignal(boost::asio::signal_set& signals, Callback<> handler) {
  signals.async_wait([&signals, handler = std::move(handler)](const boost::system::error_code& error, int) mutable {
    if (error) return;
    handler();
    WaitForSignal(signals, std::move(handler));
  });
}

class SystemRuntimeImpl final : public SystemRuntime {
 public:
  explicit SystemRuntimeImpl(TlsContext tls) : transport_(CreateSystemTransport(context_, loop_, std::move(tls))) {}

  Runtime GetRuntime() override { return {loop_, *transport_, metrics_}; }

  Result<std::unique_ptr<Disk>> OpenDisk(const std::string& directory) override {
    return OpenSystemDisk(loop_, directory);
  }

  void HandleSignal(int signal_number, Callback<> handler) override {
    WaitForSignal(signal_sets_.emplace_back(context_, signal_number), std::move(handler));
  }

  void Run() override {
    TokenBucket wakeups(kMaxWakeupsPerSecond, kMaxWakeupBurst, loop_.Now());
    while (context_.run_one() > 0) {
      context_.poll();
      if (CountOpenTcpConnections() < kMinBatchingConnectionCount) continue;
      const TimePoint now = loop_.Now();
      wakeups.Consume(1, now);
      std::this_thread::sleep_for(wakeups.GetDelay(0, now));
    }
    context_.restart();
  }

  void Stop() override { context_.stop(); }

 private:
  prometheus::Registry metrics_;
  // Only Post and Stop are called from other threads, so sockets need no locks.
  boost::asio::io_context context_{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE_IO};
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work_guard_{context_.get_executor()};
  SystemLoop loop_{context_};
  std::unique_ptr<Transport> transport_;
  std::list<boost::asio::signal_set> signal_sets_;
};

}  // namespace

Result<std::unique_ptr<SystemRuntime>> SystemRuntime::Create(const TlsOptions& tls) {
  auto context = TlsContext::Create(tls);
  if (!context) return ForwardError(context);
  RaiseDescriptorLimit();
  return std::make_unique<SystemRuntimeImpl>(std::move(*context));
}

}  // namespace stripecast
