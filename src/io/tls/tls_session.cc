#include "io/tls/tls_session.h"

#include <openssl/err.h>

#include <system_error>

#include "io/tls/tls_record_writer.h"

namespace stripecast {
namespace {

std::string TakeContents(BIO* memory) {
  std::string contents(BIO_ctrl_pending(memory), 0);
  BIO_read(memory, contents.data(), static_cast<int>(contents.size()));
  return contents;
}

}  // namespace

TlsSession::TlsSession(SSL_CTX* context, std::shared_ptr<TlsTicket> ticket)
    : ssl_(SSL_new(context), SSL_free), ticket_(std::move(ticket)) {
  SSL_set_bio(ssl(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_set_ex_data(ssl(), 0, this);
  SSL_set_msg_callback(ssl(), [](int is_sent, int /*version*/, int type, const void*, size_t, SSL* ssl, void*) {
    if (is_sent != 0 || (type != SSL3_RT_HANDSHAKE && type != SSL3_RT_HEADER)) return;
    // OpenSSL skips an empty record without a callback, so the next header shows it.
    auto& session = *static_cast<TlsSession*>(SSL_get_ex_data(ssl, 0));
    if (type == SSL3_RT_HANDSHAKE || !session.has_record_content_) ++session.handshake_message_count_;
    session.has_record_content_ = type == SSL3_RT_HANDSHAKE;
  });
  // A copy, because OpenSSL invalidates the session of a connection that ends without close_notify.
  if (ticket_ && *ticket_) SSL_set_session(ssl(), TlsTicket(SSL_SESSION_dup(ticket_->get()), SSL_SESSION_free).get());
}

TlsSession::~TlsSession() {
  if (read_state_) OPENSSL_cleanse(&*read_state_, sizeof *read_state_);
  if (write_state_) OPENSSL_cleanse(&*write_state_, sizeof *write_state_);
}

void TlsSession::RecordSecret(const SSL* ssl, const char* line) {
  const std::string_view text = line;
  const bool is_from_server = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (!is_from_server && !text.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
  TlsTrafficState state;
  const size_t secret_index = text.rfind(' ') + 1;
  if (text.size() - secret_index != 2 * state.secret.size()) return;
  OPENSSL_hexstr2buf_ex(state.secret.data(), state.secret.size(), nullptr, &text[secret_index], 0);
  auto& session = *static_cast<TlsSession*>(SSL_get_ex_data(ssl, 0));
  (is_from_server == session.IsServer() ? session.write_state_ : session.read_state_) = state;
}

Result<size_t> TlsSession::ReceiveCiphertext(Connection& connection) {
  const MutableByteSpan buffer = GetTlsBatchBuffer().first(2 * kMaxTlsContentLength);
  auto count = connection.Read(std::array{buffer});
  BIO_write(SSL_get_rbio(ssl_.get()), buffer.data(), static_cast<int>(count.value_or(0)));
  return count;
}

Result<bool> TlsSession::AdvanceHandshake() {
  ERR_clear_error();
  if (SSL_do_handshake(ssl()) != 1) {
    if (const auto status = CheckFailure(); !status) return ForwardError(status);
    return false;
  }
  if (IsServer() && write_state_ && SSL_session_reused(ssl()) == 0 && SSL_new_session_ticket(ssl()) == 1) {
    const size_t previous_length = BIO_ctrl_pending(SSL_get_wbio(ssl()));
    if (SSL_do_handshake(ssl()) != 1) return MakeError(ErrorCode::kUnavailable, "TLS: {}", TakeOpenSslError());
    if (BIO_ctrl_pending(SSL_get_wbio(ssl())) > previous_length) ++write_state_->sequence_number;
  }
  return true;
}

std::string TlsSession::TakeOutput() { return TakeContents(SSL_get_wbio(ssl_.get())); }

std::optional<TlsRecordOptions> TlsSession::ExportRecordOptions() {
  const bool has_suite = SSL_CIPHER_get_id(SSL_get_current_cipher(ssl())) == TLS1_3_CK_AES_128_GCM_SHA256;
  if (!has_suite || !read_state_ || !write_state_ || !TlsRecordCipher::IsSupported()) return std::nullopt;
  const uint8_t fragment_mode = SSL_SESSION_get_max_fragment_length(SSL_get_session(ssl()));
  if (fragment_mode >= TLSEXT_max_fragment_length_512 && fragment_mode <= TLSEXT_max_fragment_length_4096)
    return std::nullopt;
  TlsRecordOptions options{*read_state_, *write_state_, TakeContents(SSL_get_rbio(ssl()))};
  if (ticket_ && SSL_session_reused(ssl()) == 0)
    options.on_ticket_record = std::bind_front(&TlsSession::StoreTicket, shared_from_this());
  return options;
}

Result<size_t> TlsSession::Encrypt(ByteSpan content, MutableByteSpan output) {
  size_t length = 0;
  if (SSL_write_ex(ssl_.get(), content.data(), content.size(), &length) != 1 ||
      BIO_read_ex(SSL_get_wbio(ssl()), output.data(), output.size(), &length) != 1) {
    return MakeError(ErrorCode::kUnavailable, "TLS: {}", TakeOpenSslError());
  }
  return length;
}

Result<size_t> TlsSession::Decrypt(MutableByteSpan output) {
  if (size_t length = 0; SSL_read_ex(ssl_.get(), output.data(), output.size(), &length) == 1) {
    has_record_content_ = true;
    return length;
  }
  if (const auto status = CheckFailure(); !status) return ForwardError(status);
  return 0;
}

std::string TlsSession::TakeFinalAlert() {
  if (SSL_is_init_finished(ssl()) == 1) SSL_shutdown(ssl());  // A fatal error resets that state.
  ERR_clear_error();
  return TakeOutput();
}

Result<> TlsSession::CheckFailure() const {
  const int error = SSL_get_error(ssl(), 0);
  if (error == SSL_ERROR_WANT_READ) return {};
  std::string reason = error == SSL_ERROR_ZERO_RETURN ? "the peer closed the connection" : TakeOpenSslError();
  if (const auto result = SSL_get_verify_result(ssl()); result != X509_V_OK) {
    reason +=
        fmt::format(" ({}); check tls.ca_file and the server's certificate", X509_verify_cert_error_string(result));
  }
  return MakeError(ErrorCode::kUnavailable, "TLS: {}", reason);
}

void TlsSession::StoreTicket(ByteSpan record) {
  BIO_write(SSL_get_rbio(ssl()), record.data(), static_cast<int>(record.size()));
  if (uint8_t byte = 0; Decrypt({&byte, 1})) ticket_->reset(SSL_SESSION_dup(SSL_get_session(ssl())), SSL_SESSION_free);
}

std::string TakeOpenSslError() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown error";
}

}  // namespace stripecast
