#include "io/system_runtime.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <list>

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

// A transport, and the certificate that it serves.
struct SecuredTransport {
  SecuredTransport(SystemLoop& loop, prometheus::Registry& metrics, const prometheus::Labels& labels,
                   const TlsOptions& tls_options, TlsContext context, const SocketOptions& socket_options)
      : tls(std::move(context)),
        certificate_watcher(loop, metrics, labels, tls_options, tls),
        transport(CreateSystemTransport(loop, tls, socket_options)) {}

  TlsContext tls;
  CertificateWatcher certificate_watcher;
  std::unique_ptr<Transport> transport;
};

class SystemRuntimeImpl final : public SystemRuntime {
 public:
  SystemRuntimeImpl(const TlsOptions& tls_options, TlsContext tls, bool shares_ports) : socket_options_{shares_ports} {
    transports_.emplace_back(loop_, metrics_, prometheus::Labels(), tls_options, std::move(tls), socket_options_);
  }

  Runtime GetRuntime() override { return {loop_, *transports_.front().transport, metrics_, deleter_}; }

  void SetLinkRate(double link_mbit) override {
    socket_options_.max_unsent_bytes = static_cast<int>(
        std::clamp<double>(link_mbit * 1e6 / 8 * kUnsentLinkSeconds, kMinUnsentBytes, kMaxUnsentBytes));
  }

  Result<Transport*> AddTransport(const std::string& name, const TlsOptions& tls) override {
    auto context = TlsContext::Create(tls);
    if (!context) return MakeError(context.error().code, "the {} listener {}", name, context.error().message);
    const prometheus::Labels labels{{"listener", name}};
    return transports_.emplace_back(loop_, metrics_, labels, tls, std::move(*context), socket_options_).transport.get();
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
  std::list<SecuredTransport> transports_;  // The first is that of GetRuntime.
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
