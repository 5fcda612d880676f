#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/result.h"
#include "io/system_runtime.h"
#include "io/tls_session.h"

namespace stripecast {

// The TLS configuration of a process: which connections are encrypted, its certificate, and whom it trusts.
class TlsContext {
 public:
  static Result<TlsContext> Create(const TlsOptions& options);
  // Replaces the certificate and the trusted authorities for later sessions. A failure changes nothing.
  Result<> LoadFiles(const TlsOptions& options);

  [[nodiscard]] bool IsRequired(bool is_loopback_peer) const {
    return mode_ == "always" || (mode_ == "auto" && !is_loopback_peer);
  }
  [[nodiscard]] bool HasCertificate() const { return SSL_CTX_get0_certificate(context_.get()) != nullptr; }
  // The earliest expiry in the certificate's chain, including its authority if that is in `ca_file`.
  [[nodiscard]] WallTime expiry_time() const { return expiry_time_; }

  // The handshake fails unless the server has a trusted certificate for `host`, which is a name or an IP address.
  [[nodiscard]] std::shared_ptr<TlsSession> CreateClientSession(const std::string& host, uint16_t port);
  [[nodiscard]] std::shared_ptr<TlsSession> CreateServerSession() const;

 private:
  explicit TlsContext(const TlsOptions& options) : mode_(options.mode), accepts_tls_1_2_(options.accepts_tls_1_2) {}

  std::string mode_;
  bool accepts_tls_1_2_;
  std::shared_ptr<SSL_CTX> context_;
  std::map<std::pair<std::string, uint16_t>, std::shared_ptr<TlsTicket>> tickets_;
  WallTime expiry_time_ = WallTime::max();
};

}  // namespace stripecast
