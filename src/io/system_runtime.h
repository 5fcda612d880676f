#pragma once

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "io/cpu_meter.h"
#include "io/disk/disk.h"
#include "io/runtime.h"

namespace stripecast {

struct TlsOptions {
  // "auto": TLS on every connection whose peer is not a loopback address, and for loopback clients that start a
  // handshake. "always" and "off" apply to all connections.
  std::string mode = "auto";
  std::string ca_file;           // Verifies servers; empty selects the system's trust store.
  std::string certificate_file;  // Servers only.
  std::string private_key_file;  // Servers only.
  bool accepts_tls_1_2 = false;  // Set for the listeners of players, for televisions from before 2020.
  // Set by a node or head-end, whose peers verify these names with the authorities of `ca_file`.
  std::vector<std::string> advertised_hosts;

  void VisitFields(auto&& visit) {
    visit("mode", mode, std::array{"auto", "always", "off"});
    visit("ca_file", ca_file);
    visit("certificate_file", certificate_file);
    visit("private_key_file", private_key_file);
  }
};

// Returns whether this process may select BBR, which connections over long paths use.
bool IsBbrAvailable();

// The real event loop, network and disks of one thread. Destroy components before it.
class SystemRuntime {
 public:
  // Runtimes with `shares_ports` can listen on the same port, and the kernel divides its connections among them.
  static Result<std::unique_ptr<SystemRuntime>> Create(const TlsOptions& tls, bool shares_ports = false);
  virtual ~SystemRuntime() = default;

  virtual Runtime GetRuntime() = 0;
  // Limits the unsent data of each later socket to a few milliseconds of such a link. What sockets hold escapes the
  // caller's pacing and priorities.
  virtual void SetLinkRate(double link_mbit) = 0;
  // Returns a further transport of this loop, with its own certificate. The metric of that certificate's expiry has the
  // label listener=`name`. The runtime owns the transport.
  virtual Result<Transport*> AddTransport(const std::string& name, const TlsOptions& tls) = 0;
  // Creates `directory` if needed and locks it against other processes.
  virtual Result<std::unique_ptr<Disk>> OpenDisk(const std::string& directory) = 0;
  // The meter belongs to this runtime's loop.
  virtual std::unique_ptr<CpuMeter> CreateCpuMeter() = 0;
  // Runs `handler` on the loop each time the process receives `signal_number`. No other runtime may handle that signal.
  virtual void HandleSignal(int signal_number, Callback<> handler) = 0;
  // Runs the loop on the calling thread until Stop(). It may be called again afterwards.
  virtual void Run() = 0;
  // Thread-safe.
  virtual void Stop() = 0;
};

}  // namespace stripecast
