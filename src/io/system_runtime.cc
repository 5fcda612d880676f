#include "io/system_runtime.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

#include "io/disk/system_disk.h"
#include "io/net/system_transport.h"
#include "io/system_loop.h"
#include "io/tls/certificate_watcher.h"

namespace stripecast {
namespace {

constexpr double kUnsentLinkSeconds = 0.0026;
constexpr int kMinUnsentBytes = 8 << 10;

void RaiseDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// Once a process has threads, each doubling of its descriptor table blocks the caller for an RCU grace period, which
// would stop the loop several times in its first burst of connections.
void GrowDescriptorTable() {
  constexpr int kDescriptorCount = 16384;
  const int descriptor = fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, std::min(kDescriptorCount, getdtablesize()) - 1);
  if (descriptor >= 0) close(descriptor);
}

class SystemRuntimeImpl final : public SystemRuntime {
 public:
  SystemRuntimeImpl(const TlsOptions& tls_options, TlsContext tls, bool shares_ports)
      : socket_options_{shares_ports},
        tls_(std::move(tls)),
        certificate_watcher_(loop_, metrics_, tls_options, tls_),
        transport_(CreateSystemTransport(loop_, tls_, socket_options_)) {}

  Runtime GetRuntime() override { return {loop_, *transport_, metrics_, deleter_}; }

  void SetLinkRate(double link_mbit) override {
    socket_options_.max_unsent_bytes = static_cast<int>(
        std::clamp<double>(link_mbit * 1e6 / 8 * kUnsentLinkSeconds, kMinUnsentBytes, kMaxUnsentBytes));
  }

  Result<std::unique_ptr<Disk>> OpenDisk(const std::string& directory) override {
    return OpenSystemDisk(loop_, loop_.io_threads(), directory);
  }

  std::unique_ptr<CpuMeter> CreateCpuMeter() override { return CreateSystemCpuMeter(loop_.io_threads()); }

  void HandleSignal(int signal_number, Callback<> handler) override {
    loop_.HandleSignal(signal_number, std::move(handler));
  }
  void Run() override { loop_.Run(); }
  void Stop() override { loop_.Stop(); }

 private:
  prometheus::Registry metrics_;
  SystemLoop loop_;
  SocketOptions socket_options_;
  TlsContext tls_;
  CertificateWatcher certificate_watcher_;
  std::unique_ptr<Transport> transport_;
  DeferredDeleter deleter_{loop_};
};

}  // namespace

Result<std::unique_ptr<SystemRuntime>> SystemRuntime::Create(const TlsOptions& tls, bool shares_ports) {
  auto context = TlsContext::Create(tls);
  if (!context) return ForwardError(context);
  RaiseDescriptorLimit();
  GrowDescriptorTable();
  return std::make_unique<SystemRuntimeImpl>(tls, std::move(*context), shares_ports);
}

}  // namespace stripecast
