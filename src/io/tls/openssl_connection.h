#pragma once

#include "io/tls/tls_session.h"

namespace stripecast {

// Returns the plaintext side of an established `session` whose records OpenSSL protects: TLS 1.2, and the cipher suites
// that TlsRecordCipher lacks. One Write may run on another thread during any other call.
std::unique_ptr<Connection> CreateOpenSslConnection(EventLoop& loop, std::shared_ptr<TlsSession> session,
                                                    std::unique_ptr<Connection> connection);

}  // namespace stripecast
