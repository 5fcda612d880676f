#pragma once

#include <openssl/ssl.h>

#include <optional>
#include <utility>

#include "io/tls/tls_record_connection.h"

namespace stripecast {

// What a client needs to resume a session with one server; null until that server has sent a ticket.
using TlsTicket = std::shared_ptr<SSL_SESSION>;

// OpenSSL's state for one connection, with its ciphertext in memory. One thread at a time may use it.
class TlsSession : public std::enable_shared_from_this<TlsSession> {
 public:
  // A client resumes from `*ticket`, and stores the next one there on the loop's thread.
  explicit TlsSession(SSL_CTX* context, std::shared_ptr<TlsTicket> ticket = nullptr);
  ~TlsSession();

  // The key log callback that `context` must have. It is OpenSSL's only interface to the traffic secrets.
  static void RecordSecret(const SSL* ssl, const char* line);

  [[nodiscard]] SSL* ssl() const { return ssl_.get(); }
  [[nodiscard]] bool IsServer() const { return SSL_is_server(ssl()) == 1; }

  // Reads once from `connection`, and returns the byte count.
  Result<size_t> ReceiveCiphertext(Connection& connection);
  // Returns whether the handshake is complete.
  Result<bool> AdvanceHandshake();
  std::string TakeOutput();

  // After the handshake, hands the records over to a TlsRecordConnection if that has the negotiated cipher suite and
  // record length.
  std::optional<TlsRecordOptions> ExportRecordOptions();
  // Otherwise these protect them. Decrypt returns 0 if it needs more ciphertext.
  Result<size_t> Encrypt(ByteSpan content, MutableByteSpan output);
  Result<size_t> Decrypt(MutableByteSpan output);
  // Returns how many handshake messages and records without content OpenSSL has received since the last call.
  size_t TakeHandshakeMessageCount() { return std::exchange(handshake_message_count_, 0); }
  // Returns the record with close_notify, or with the alert for an error of Decrypt.
  std::string TakeFinalAlert();

 private:
  // Returns the error of the OpenSSL call that has just failed, unless it only needs more input.
  [[nodiscard]] Result<> CheckFailure() const;
  void StoreTicket(ByteSpan record);

  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_;
  std::shared_ptr<TlsTicket> ticket_;
  size_t handshake_message_count_ = 0;
  bool has_record_content_ = true;  // The last record has given data or a handshake message.
  std::optional<TlsTrafficState> read_state_;
  std::optional<TlsTrafficState> write_state_;
};

// Returns the first message in this thread's OpenSSL error queue, and clears the queue.
std::string TakeOpenSslError();

}  // namespace stripecast
