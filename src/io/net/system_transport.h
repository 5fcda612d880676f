#pragma once

#include "io/net/tcp_connection.h"
#include "io/net/transport.h"
#include "io/system_loop.h"
#include "io/tls/tls_context.h"

namespace stripecast {

struct SocketOptions {
  bool shares_ports = false;
  int max_unsent_bytes = kMaxUnsentBytes;
};

// Returns the TCP transport of `loop`. `tls` decides which connections are encrypted. Every reference must outlive it.
std::unique_ptr<Transport> CreateSystemTransport(SystemLoop& loop, TlsContext& tls, const SocketOptions& options);

}  // namespace stripecast
