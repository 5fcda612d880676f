#include "io/tls_context.h"

#include <openssl/err.h>

#include <system_error>

namespace stripecast {
namespace {

// One system call reads several records.
constexpr size_t kReadBufferLength = size_t{80} << 10;

std::shared_ptr<SSL_CTX> CreateOpenSslContext() {
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_cipher_list(context, "ECDHE+AES128+AESGCM:ECDHE+AESGCM:ECDHE+CHACHA20");  // For TLS 1.2.
  // A host may prefer P-384, whose handshakes saturate a restarted node. See journal/real-machines.md.
  SSL_CTX_set1_groups_list(context, "X25519:P-256:P-384");
  SSL_CTX_set_options(context, SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_PRIORITIZE_CHACHA | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, kReadBufferLength);
  return {context, SSL_CTX_free};
}

WallTime GetExpiryTime(const X509* certificate) {
  tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &time);
  return WallTime(std::chrono::seconds(timegm(&time)));
}

WallTime FindChainExpiryTime(SSL_CTX* context) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, &intermediates);
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> verifier(X509_STORE_CTX_new(),
                                                                                 X509_STORE_CTX_free);
  X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context), SSL_CTX_get0_certificate(context),
                      intermediates);
  X509_verify_cert(verifier.get());  // Builds as much of the chain as is known, also if it is not trusted.
  STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(verifier.get());
  WallTime expiry_time = WallTime::max();
  for (int i = 0; i < sk_X509_num(chain); ++i)
    expiry_time = std::min(expiry_time, GetExpiryTime(sk_X509_value(chain, i)));
  return expiry_time;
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
    expiry_time_ = FindChainExpiryTime(context);
  }
  ERR_clear_error();
  context_ = new_context;
  return {};
}

TlsSession TlsContext::CreateClientSession(const std::string& host) const {
  TlsSession session(SSL_new(context_.get()), SSL_free);
  SSL_set_connect_state(session.get());
  SSL_set_verify(session.get(), SSL_VERIFY_PEER, nullptr);
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session.get()), host.c_str()) != 1) {
    SSL_set1_host(session.get(), host.c_str());
    SSL_set_tlsext_host_name(session.get(), host.c_str());
  }
  return session;
}

TlsSession TlsContext::CreateServerSession() const {
  TlsSession session(SSL_new(context_.get()), SSL_free);
  SSL_set_accept_state(session.get());
  if (accepts_tls_1_2_) SSL_set_min_proto_version(session.get(), TLS1_2_VERSION);
  return session;
}

std::string TakeOpenSslError() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown error";
}

}  // namespace stripecast
