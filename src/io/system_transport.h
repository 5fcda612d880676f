#pragma once

#include "io/system_loop.h"
#include "io/tls_context.h"
#include "io/transport.h"

namespace stripecast {

// Returns the TCP transport of `loop`. `tls` decides which connections are encrypted.
std::unique_ptr<Transport> CreateSystemTransport(SystemLoop& loop, TlsContext tls, bool shares_ports);

}  // namespace stripecast
