#pragma once

#include "io/io_threads.h"
#include "io/tls/tls_session.h"

namespace stripecast {

// Runs the handshake of `session` on `connection`, and returns the connection that carries the plaintext.
// Its end is reported alike with and without close_notify: every protocol above it delimits its own messages.
std::unique_ptr<Connection> StartTls(EventLoop& loop, IoThreads& threads, std::shared_ptr<TlsSession> session,
                                     std::unique_ptr<Connection> connection);

}  // namespace stripecast
