#include "io/tls/tls_context.h"

#include <openssl/err.h>
#include <openssl/x509v3.h>

#include <array>

namespace stripecast {
namespace {

std::shared_ptr<SSL_CTX> CreateOpenSslContext() {
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_cipher_list(context, "ECDHE+AES128+AESGCM:ECDHE+AESGCM:ECDHE+CHACHA20");  // For TLS 1.2.
  // A host may prefer P-384, whose handshakes saturate a restarted node. See journal/real-machines.md.
  SSL_CTX_set1_groups_list(context, "X25519:P-256:P-384");
  SSL_CTX_set_options(context, SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_PRIORITIZE_CHACHA | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_num_tickets(context, 0);  // TlsSession sends one after a full handshake, and counts its record.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_keylog_callback(context, TlsSession::RecordSecret);
  return {context, SSL_CTX_free};
}

// Derives the keys of session tickets from the private key, so that clients resume with a restarted server. A
// resumption in TLS 1.3 still exchanges an ephemeral key, so it keeps forward secrecy; one in TLS 1.2 would not.
void DeriveTicketKeys(SSL_CTX* context) {
  uint8_t* private_key = nullptr;
  const int length = i2d_PrivateKey(SSL_CTX_get0_privatekey(context), &private_key);
  const ByteSpan salt = AsBytes("stripecast session tickets");
  std::array<uint8_t, 80> keys{};
  if (length > 0 && PKCS5_PBKDF2_HMAC(reinterpret_cast<char*>(private_key), length, salt.data(),
                                      static_cast<int>(salt.size()), 1, EVP_sha512(), keys.size(), keys.data()) == 1) {
    SSL_CTX_set_tlsext_ticket_keys(context, keys.data(), keys.size());
  }
  OPENSSL_clear_free(private_key, length);
}

WallTime ToWallTime(const ASN1_TIME* asn1_time) {
  tm time{};
  ASN1_TIME_to_tm(asn1_time, &time);
  return WallTime(std::chrono::seconds(timegm(&time)));
}

TlsContext::Validity FindChainValidity(SSL_CTX* context) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, &intermediates);
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> verifier(X509_STORE_CTX_new(),
                                                                                 X509_STORE_CTX_free);
  X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context), SSL_CTX_get0_certificate(context),
                      intermediates);
  X509_STORE_CTX_set_default(verifier.get(), "ssl_server");
  // Builds as much of the chain as is known, also if it is not trusted.
  TlsContext::Validity validity{.is_trusted = X509_verify_cert(verifier.get()) == 1};
  STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(verifier.get());
  // Without a trusted root, any certificate above the issuer may be a cross-certificate that clients ignore.
  const bool has_trusted_root = X509_STORE_CTX_get_num_untrusted(verifier.get()) < sk_X509_num(chain);
  const int required_count = has_trusted_root ? sk_X509_num(chain) : std::min(2, sk_X509_num(chain));
  for (int i = 0; i < required_count; ++i) {
    const X509* certificate = sk_X509_value(chain, i);
    validity.start_time = std::max(validity.start_time, ToWallTime(X509_get0_notBefore(certificate)));
    validity.expiry_time = std::min(validity.expiry_time, ToWallTime(X509_get0_notAfter(certificate)));
  }
  return validity;
}

bool MatchesHost(X509* certificate, const std::string& host) {
  const std::string name = host.starts_with('[') ? host.substr(1, host.size() - 2) : host;
  constexpr int kNotAnAddress = -2;
  const int address_result = X509_check_ip_asc(certificate, name.c_str(), 0);
  if (address_result != kNotAnAddress) return address_result == 1;
  return X509_check_host(certificate, name.data(), name.size(), 0, nullptr) == 1;
}

}  // namespace

Result<TlsContext> TlsContext::Create(const TlsOptions& options) {
  if (options.mode != "auto" && options.mode != "always" && options.mode != "off") {
    return MakeError(ErrorCode::kInvalidArgument, R"(invalid tls.mode "{}": expected "auto", "always" or "off")",
                     options.mode);
  }
  TlsContext tls(options);
  if (const auto loaded = tls.LoadFiles(options); !loaded) return ForwardError(loaded);
  return tls;
}

Result<> TlsContext::ReloadFiles(const TlsOptions& options, WallTime now) {
  auto loaded = Create(options);
  if (!loaded) return ForwardError(loaded);
  if (validity_.Contains(now) && !loaded->validity_.Contains(now)) {
    return MakeError(ErrorCode::kInvalidArgument, "tls.certificate_file \"{}\" or its issuer {}",
                     options.certificate_file, now < loaded->validity_.start_time ? "is not valid yet" : "has expired");
  }
  if (validity_.Contains(now)) {
    if (auto accepted = CheckPeersAccept(*loaded, options); !accepted) return accepted;
  }
  *this = std::move(*loaded);  // Also drops the session tickets, since a resumed session verifies no certificate.
  return {};
}

Result<> TlsContext::CheckPeersAccept(const TlsContext& loaded, const TlsOptions& options) const {
  X509* previous = SSL_CTX_get0_certificate(context_.get());
  X509* next = SSL_CTX_get0_certificate(loaded.context_.get());
  // A change of the authority alone always applies.
  if (options.advertised_hosts.empty() || previous == nullptr || X509_cmp(previous, next) == 0) return {};
  if (validity_.is_trusted && !loaded.validity_.is_trusted) {
    return MakeError(ErrorCode::kInvalidArgument,
                     R"(tls.certificate_file "{}" is no server certificate of an authority in tls.ca_file "{}")",
                     options.certificate_file, options.ca_file);
  }
  for (const std::string& host : options.advertised_hosts) {
    if (!MatchesHost(previous, host) || MatchesHost(next, host)) continue;
    return MakeError(ErrorCode::kInvalidArgument, R"(tls.certificate_file "{}" lacks the advertised host "{}")",
                     options.certificate_file, host);
  }
  return {};
}

Result<> TlsContext::LoadFiles(const TlsOptions& options) {
  const auto make_load_error = [](std::string_view key, const std::string& path) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot load tls.{} \"{}\": {}", key, path, TakeOpenSslError());
  };
  const auto new_context = CreateOpenSslContext();
  SSL_CTX* context = new_context.get();
  if (options.ca_file.empty()) {
    SSL_CTX_set_default_verify_dir(context);  // Unlike the bundle file, the directory is loaded on demand.
  } else if (SSL_CTX_load_verify_file(context, options.ca_file.c_str()) != 1) {
    return make_load_error("ca_file", options.ca_file);
  }
  if (!options.certificate_file.empty() || !options.private_key_file.empty()) {
    if (SSL_CTX_use_certificate_chain_file(context, options.certificate_file.c_str()) != 1) {
      return make_load_error("certificate_file", options.certificate_file);
    }
    if (SSL_CTX_use_PrivateKey_file(context, options.private_key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
        SSL_CTX_check_private_key(context) != 1) {
      return make_load_error("private_key_file", options.private_key_file);
    }
    if (!accepts_tls_1_2_) DeriveTicketKeys(context);
    validity_ = FindChainValidity(context);
  }
  ERR_clear_error();
  context_ = new_context;
  return {};
}

std::shared_ptr<TlsSession> TlsContext::CreateClientSession(const std::string& host, uint16_t port) {
  std::shared_ptr<TlsTicket>& ticket = tickets_[{host, port}];
  if (!ticket) ticket = std::make_shared<TlsTicket>();
  auto session = std::make_shared<TlsSession>(context_.get(), ticket);
  SSL* ssl = session->ssl();
  SSL_set_connect_state(ssl);
  SSL_set_verify(ssl, SSL_VERIFY_PEER, nullptr);
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(ssl), host.c_str()) != 1) {
    SSL_set1_host(ssl, host.c_str());
    SSL_set_tlsext_host_name(ssl, host.c_str());
  }
  return session;
}

std::shared_ptr<TlsSession> TlsContext::CreateServerSession() const {
  auto session = std::make_shared<TlsSession>(context_.get());
  SSL_set_accept_state(session->ssl());
  if (accepts_tls_1_2_) SSL_set_min_proto_version(session->ssl(), TLS1_2_VERSION);
  return session;
}

}  // namespace stripecast
