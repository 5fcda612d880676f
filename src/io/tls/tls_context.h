#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/result.h"
#include "io/system_runtime.h"
#include "io/tls/tls_session.h"

namespace stripecast {

// The TLS configuration of a process: which connections are encrypted, its certificate, and whom it trusts.
class TlsContext {
 public:
  // The period in which every certificate that a client needs is valid.
  struct Validity {
    WallTime start_time = WallTime::min();
    WallTime expiry_time = WallTime::max();
    bool is_trusted = false;  // By this process's own authorities, when the files were loaded.

    [[nodiscard]] bool Contains(WallTime time) const { return start_time <= time && time < expiry_time; }
  };

  static Result<TlsContext> Create(const TlsOptions& options);
  // Replaces the certificate and the trusted authorities for later sessions. A failure changes nothing. It
  // fails if that would replace a certificate that is valid at `now` by one that is not, or that peers would reject.
  Result<> ReloadFiles(const TlsOptions& options, WallTime now);

  [[nodiscard]] bool IsRequired(bool is_loopback_peer) const {
    return mode_ == "always" || (mode_ == "auto" && !is_loopback_peer);
  }
  [[nodiscard]] bool HasCertificate() const { return SSL_CTX_get0_certificate(context_.get()) != nullptr; }
  // The earliest expiry in the chain up to an authority in `ca_file`, or else of the certificate and its issuer.
  [[nodiscard]] WallTime expiry_time() const { return validity_.expiry_time; }

  // The handshake fails unless the server has a trusted certificate for `host`, which is a name or an IP address.
  [[nodiscard]] std::shared_ptr<TlsSession> CreateClientSession(const std::string& host, uint16_t port);
  [[nodiscard]] std::shared_ptr<TlsSession> CreateServerSession() const;

 private:
  explicit TlsContext(const TlsOptions& options) : mode_(options.mode), accepts_tls_1_2_(options.accepts_tls_1_2) {}

  Result<> LoadFiles(const TlsOptions& options);
  // Fails if `loaded` has another certificate, which lacks the trust or an advertised host that the present one has.
  [[nodiscard]] Result<> CheckPeersAccept(const TlsContext& loaded, const TlsOptions& options) const;

  std::string mode_;
  bool accepts_tls_1_2_;
  std::shared_ptr<SSL_CTX> context_;
  std::map<std::pair<std::string, uint16_t>, std::shared_ptr<TlsTicket>> tickets_;
  Validity validity_;
};

}  // namespace stripecast
