#include "io/tls_connection.h"

#include <openssl/err.h>

#include <algorithm>
#include <array>

#include "io/pending_connection.h"

namespace stripecast {
namespace {

// Records are collected until they reach this length, and then written with one system call.
constexpr size_t kWriteBatchLength = size_t{128} << 10;
constexpr size_t kMaxBatchOverhead = 1024;

class TlsConnection final : public Connection {
 public:
  TlsConnection(EventLoop& loop, TlsSession session, std::unique_ptr<Connection> connection)
      : loop_(loop), connection_(std::move(connection)), session_(std::move(session)) {
    static const BIO_METHOD* const kBioMethod = CreateBioMethod();
    BIO* bio = BIO_new(kBioMethod);
    BIO_set_data(bio, this);
    SSL_set_bio(session_.get(), bio, bio);
  }

  // `done` may run inside this call.
  void RunHandshake(Callback<Result<>> done) {
    ERR_clear_error();
    const bool is_complete = SSL_do_handshake(session_.get()) == 1;
    if (!is_complete) RecordFailure();
    const bool is_flushed = FlushOutput().value_or(true);  // The next read reports a write failure.
    if (!read_status_ || (is_complete && is_flushed)) return done(read_status_);
    Callback<> retry = [this, done = std::move(done)]() mutable { RunHandshake(std::move(done)); };
    is_flushed ? connection_->WaitReadable(std::move(retry)) : connection_->WaitWritable(std::move(retry));
  }

  Result<size_t> Read(std::span<const MutableByteSpan> destinations) override {
    if (!read_status_) return ForwardError(read_status_);
    size_t total_count = 0;
    for (MutableByteSpan destination : destinations) {
      for (size_t count = 0; !destination.empty(); destination = destination.subspan(count), total_count += count) {
        if (SSL_read_ex(session_.get(), destination.data(), destination.size(), &count) == 1) continue;
        RecordFailure();
        needs_input_ = read_status_.has_value();
        if (!read_status_ && total_count == 0) return ForwardError(read_status_);
        return total_count;
      }
    }
    needs_input_ = SSL_has_pending(session_.get()) == 0;
    return total_count;
  }

  // Plaintext counts as written only when the socket has all of its ciphertext, so closing the connection never
  // discards bytes that the caller believes are sent.
  Result<size_t> Write(std::span<const ByteSpan> sources) override {
    size_t total_count = 0;
    while (true) {
      if (encrypted_length_ == 0) {
        if (const auto encrypted = EncryptBatch(sources, total_count); !encrypted) return ForwardError(encrypted);
      }
      const auto is_flushed = FlushOutput();
      if (!is_flushed) return ForwardError(is_flushed);
      if (!*is_flushed || encrypted_length_ == 0) return total_count;
      total_count += std::exchange(encrypted_length_, 0);
    }
  }

  void WaitReadable(Callback<> on_ready) override {
    if (needs_input_) return connection_->WaitReadable(std::move(on_ready));
    loop_.Post(lifetime_.Bind(std::move(on_ready)));
  }

  void WaitWritable(Callback<> on_ready) override { connection_->WaitWritable(std::move(on_ready)); }
  [[nodiscard]] SendStatistics GetSendStatistics() const override { return connection_->GetSendStatistics(); }
  void MarkAuthenticated() override { connection_->MarkAuthenticated(); }
  void EnableResetOnClose() override { connection_->EnableResetOnClose(); }

 private:
  static BIO_METHOD* CreateBioMethod() {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "stripecast connection");
    BIO_meth_set_read_ex(method, ReadCiphertext);
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int length) {
      static_cast<TlsConnection*>(BIO_get_data(bio))->output_.append(data, length);
      return length;
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, auto, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }

  static int ReadCiphertext(BIO* bio, char* data, size_t length, size_t* read_count) {
    auto& self = *static_cast<TlsConnection*>(BIO_get_data(bio));
    const auto count = self.connection_->Read(std::array{MutableByteSpan(reinterpret_cast<uint8_t*>(data), length)});
    if (!count) self.read_status_ = ForwardError(count);
    *read_count = count.value_or(0);
    BIO_clear_retry_flags(bio);
    if (*read_count > 0) return 1;
    BIO_set_retry_read(bio);
    return 0;
  }

  // Sets read_status_ after a failed OpenSSL call, unless the call only needs more input.
  void RecordFailure() {
    const int error = SSL_get_error(session_.get(), 0);
    if (error == SSL_ERROR_WANT_READ) return;
    std::string reason = error == SSL_ERROR_ZERO_RETURN ? "the peer closed the connection" : TakeOpenSslError();
    if (const auto result = SSL_get_verify_result(session_.get()); result != X509_V_OK) {
      reason +=
          fmt::format(" ({}); check tls.ca_file and the server's certificate", X509_verify_cert_error_string(result));
    }
    read_status_ = MakeError(ErrorCode::kUnavailable, "TLS: {}", reason);
  }

  // Appends the records for a batch of the bytes of `sources` from `offset` on to output_.
  Result<> EncryptBatch(std::span<const ByteSpan> sources, size_t offset) {
    for (ByteSpan source : sources) {
      const size_t skipped_length = std::min(offset, source.size());
      offset -= skipped_length;
      source = source.subspan(skipped_length, std::min(source.size() - skipped_length, kWriteBatchLength));
      if (source.empty()) continue;
      output_.reserve(output_.size() + source.size() + kMaxBatchOverhead);
      if (SSL_write(session_.get(), source.data(), static_cast<int>(source.size())) <= 0) {
        return MakeError(ErrorCode::kUnavailable, "TLS: {}", TakeOpenSslError());
      }
      encrypted_length_ += source.size();
      if (encrypted_length_ >= kWriteBatchLength) break;
    }
    return {};
  }

  // Returns whether all of output_ is written.
  Result<bool> FlushOutput() {
    if (output_.empty()) return true;
    const auto count = connection_->Write(std::array{AsBytes(output_).subspan(output_offset_)});
    if (!count) return ForwardError(count);
    output_offset_ += *count;
    if (output_offset_ < output_.size()) return false;
    std::string().swap(output_);  // Releases the memory: most connections are idle.
    output_offset_ = 0;
    return true;
  }

  EventLoop& loop_;
  std::unique_ptr<Connection> connection_;
  TlsSession session_;
  Result<> read_status_;
  bool needs_input_ = false;
  std::string output_;
  size_t output_offset_ = 0;
  size_t encrypted_length_ = 0;  // The length of the plaintext in output_.
  Lifetime lifetime_;
};

class TlsHandshake final : public PendingConnection {
 public:
  TlsHandshake(EventLoop& loop, std::unique_ptr<TlsConnection> connection)
      : PendingConnection(loop), connection_(std::move(connection)) {
    connection_->RunHandshake([this](const Result<>& result) {
      if (!result) return Complete(ForwardError(result));
      Complete(std::move(connection_));
    });
  }

 private:
  std::unique_ptr<TlsConnection> connection_;
};

}  // namespace

std::unique_ptr<Connection> StartTls(EventLoop& loop, TlsSession session, std::unique_ptr<Connection> connection) {
  return std::make_unique<TlsHandshake>(
      loop, std::make_unique<TlsConnection>(loop, std::move(session), std::move(connection)));
}

}  // namespace stripecast
