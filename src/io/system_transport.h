#pragma once

#include "io/system_loop.h"
#include "io/tcp_connection.h"
#include "io/tls_context.h"
#include "io/transport.h"

namespace stripecast {

struct SocketOptions {
  bool shares_ports = false;
  int max_unsent_bytes = kMaxUnsentBytes;
};

// Returns the TCP transport of `loop`. `tls` decides which connections are encrypted. Every reference must outlive it.
std::unique_ptr<Transport> CreateSystemTransport(SystemLoop& loop, TlsContext& tls, const SocketOptions& options);

}  // namespace stripecast
