#pragma once

#include "io/event_loop.h"
#include "io/tls_context.h"
#include "io/transport.h"

namespace stripecast {

// Runs the handshake of `session` on `connection`, and returns the connection that carries the plaintext.
// It sends no close_notify: every protocol above it delimits its own messages.
std::unique_ptr<Connection> StartTls(EventLoop& loop, TlsSession session, std::unique_ptr<Connection> connection);

}  // namespace stripecast
