#include "io/tls/openssl_connection.h"

#include <mutex>

#include "io/net/connection_wrapper.h"
#include "io/tls/tls_input_limits.h"
#include "io/tls/tls_record_writer.h"

namespace stripecast {
namespace {

class OpenSslConnection final : public ConnectionWrapper {
 public:
  OpenSslConnection(EventLoop& loop, std::shared_ptr<TlsSession> session, std::unique_ptr<Connection> connection)
      : ConnectionWrapper(std::move(connection)),
        loop_(loop),
        session_(std::move(session)),
        message_budget_(loop.Now()) {
    session_->TakeHandshakeMessageCount();
  }

  ~OpenSslConnection() override {
    if (writer_.IsFlushed()) std::ignore = inner()->Write(std::array{AsBytes(session_->TakeFinalAlert())});
  }

  Result<size_t> Read(std::span<const MutableByteSpan> destinations) override {
    const std::scoped_lock lock(session_mutex_);
    size_t total_count = 0;
    const size_t max_received_length = GetMaxCiphertextPerRead(destinations);
    size_t received_length = 0;
    needs_input_ = false;
    for (MutableByteSpan destination : destinations) {
      while (!destination.empty() && read_status_ && !needs_input_) {
        Result<size_t> count = session_->Decrypt(destination);
        destination = destination.subspan(count.value_or(0));
        total_count += count.value_or(0);
        if (const size_t message_count = session_->TakeHandshakeMessageCount();
            message_count > 0 && !message_budget_.TryCharge(message_count, loop_.Now())) {
          count = MakeError(ErrorCode::kUnavailable, "TLS: {}", PostHandshakeBudget::kErrorMessage);
        }
        if (count == size_t{0} && received_length < max_received_length) {
          count = session_->ReceiveCiphertext(*inner());
          received_length += count.value_or(0);
        }
        needs_input_ = count == size_t{0};
        if (!count) read_status_ = ForwardError(count);
      }
    }
    if (!read_status_ && total_count == 0) return ForwardError(read_status_);
    return total_count;
  }

  Result<size_t> Write(std::span<const ByteSpan> sources) override {
    return writer_.Write(*inner(), sources, [this](ByteSpan content, MutableByteSpan output) {
      const std::scoped_lock lock(session_mutex_);
      return session_->Encrypt(content, output);
    });
  }

  void WaitReadable(Callback<> on_ready) override {
    if (needs_input_) return inner()->WaitReadable(std::move(on_ready));
    loop_.Post(lifetime_.Bind(std::move(on_ready)));
  }

 private:
  EventLoop& loop_;
  std::shared_ptr<TlsSession> session_;
  std::mutex session_mutex_;  // A write on another thread holds it for one record at a time.
  PostHandshakeBudget message_budget_;
  TlsRecordWriter writer_;
  Result<> read_status_;
  bool needs_input_ = false;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Connection> CreateOpenSslConnection(EventLoop& loop, std::shared_ptr<TlsSession> session,
                                                    std::unique_ptr<Connection> connection) {
  return std::make_unique<OpenSslConnection>(loop, std::move(session), std::move(connection));
}

}  // namespace stripecast
