#pragma once

#include <string>

#include "io/system_runtime.h"

namespace stripecast {

constexpr uint16_t kProbePort = 9001;

struct ProbeOptions {
  std::string engine = "runtime";
  std::string host;       // The sender's IPv4 address.
  std::string data_file;  // Empty in the receiver.
  size_t connection_count = 500;
  TlsOptions tls{.mode = "off"};
};

// One way to move units from a file to the network. The sender accepts connections and the receiver opens them.
// Callbacks never run inside the call, and failures throw.
class Engine {
 public:
  virtual ~Engine() = default;
  virtual void ReadUnit(uint64_t offset, size_t length, Callback<ChecksummedBuffer> done) = 0;
  // Each transfers all of `buffer`.
  virtual void Send(size_t connection_index, Buffer buffer, Callback<> done) = 0;
  virtual void Receive(size_t connection_index, Buffer buffer, Callback<> done) = 0;
  // Does not return.
  virtual void Run() = 0;
};

// The production SystemRuntime.
std::unique_ptr<Engine> CreateRuntimeEngine(const ProbeOptions& options);
// Edge-triggered epoll without a library; `options.engine` is "epoll", "sendfile" or "zerocopy".
std::unique_ptr<Engine> CreateEpollEngine(const ProbeOptions& options);
// io_uring for the file and the sockets.
std::unique_ptr<Engine> CreateUringEngine(const ProbeOptions& options);

// Returns the descriptors of `options.connection_count` established connections.
std::vector<int> OpenSockets(const ProbeOptions& options);

// Returns `result`, or throws if it is negative.
int64_t CheckSystemCall(int64_t result, const char* name);

inline Buffer RemovePrefix(const Buffer& buffer, size_t length) { return buffer.Slice(length, buffer.size() - length); }

}  // namespace stripecast
