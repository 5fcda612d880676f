#pragma once

#include "io/io_threads.h"
#include "io/net/transport.h"

namespace stripecast {

// Returns a connection whose long WriteBuffers calls may run on `threads`; it counts as blocked meanwhile. `connection`
// must allow one Write on another thread during any other call. `threads` must outlive the result.
std::unique_ptr<Connection> CreateThreadedConnection(IoThreads& threads, std::unique_ptr<Connection> connection);

}  // namespace stripecast
