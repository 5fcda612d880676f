#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <string>

#include "base/result.h"
#include "io/system_runtime.h"

namespace stripecast {

using TlsSession = std::unique_ptr<SSL, decltype(&SSL_free)>;

// The TLS 1.3 configuration of a process: which connections are encrypted, its certificate, and whom it trusts.
class TlsContext {
 public:
  static Result<TlsContext> Create(const TlsOptions& options);

  [[nodiscard]] bool IsRequired(bool is_loopback_peer) const {
    return mode_ == "always" || (mode_ == "auto" && !is_loopback_peer);
  }
  [[nodiscard]] bool HasCertificate() const { return SSL_CTX_get0_certificate(context_.get()) != nullptr; }

  // The handshake fails unless the server has a trusted certificate for `host`, which is a name or an IP address.
  [[nodiscard]] TlsSession CreateClientSession(const std::string& host) const;
  [[nodiscard]] TlsSession CreateServerSession() const;

 private:
  explicit TlsContext(std::string mode);

  std::string mode_;
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_;
};

// Returns the first message in this thread's OpenSSL error queue, and clears the queue.
std::string TakeOpenSslError();

}  // namespace stripecast
