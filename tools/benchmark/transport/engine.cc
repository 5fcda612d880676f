#include "tools/benchmark/transport/engine.h"

#include <arpa/inet.h>

#include "io/net/tcp_connection.h"

namespace stripecast {

std::vector<int> OpenSockets(const ProbeOptions& options) {
  const sockaddr_in ipv4_address{AF_INET, htons(kProbePort), {inet_addr(options.host.c_str())}};
  const auto* address = reinterpret_cast<const sockaddr*>(&ipv4_address);
  std::vector<int> sockets(options.connection_count);
  if (options.data_file.empty()) {
    for (int& descriptor : sockets) {
      descriptor = socket(AF_INET, SOCK_STREAM, 0);
      CheckSystemCall(connect(descriptor, address, sizeof ipv4_address), "connect");
    }
    return sockets;
  }
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  SetTcpOptions(listener, kMaxUnsentBytes);
  CheckSystemCall(bind(listener, address, sizeof ipv4_address), "bind");
  CheckSystemCall(listen(listener, SOMAXCONN), "listen");
  for (int& descriptor : sockets) descriptor = CheckSystemCall(accept(listener, nullptr, nullptr), "accept");
  return sockets;
}

int64_t CheckSystemCall(int64_t result, const char* name) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), name);
  return result;
}

}  // namespace stripecast
