#pragma once

#include <boost/asio/io_context.hpp>

#include "io/event_loop.h"
#include "io/tls_context.h"
#include "io/transport.h"

namespace stripecast {

// Returns the TCP transport of `loop`, which runs on `context`. `tls` decides which connections are encrypted.
std::unique_ptr<Transport> CreateSystemTransport(boost::asio::io_context& context, EventLoop& loop, TlsContext tls);

}  // namespace stripecast
