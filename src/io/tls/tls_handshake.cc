#include "io/tls/tls_handshake.h"

#include "io/net/pending_connection.h"
#include "io/net/threaded_connection.h"
#include "io/tls/openssl_connection.h"

namespace stripecast {
namespace {

class TlsHandshake final : public PendingConnection {
 public:
  TlsHandshake(EventLoop& loop, IoThreads& threads, std::shared_ptr<TlsSession> session,
               std::unique_ptr<Connection> connection)
      : PendingConnection(loop), threads_(threads), session_(std::move(session)), connection_(std::move(connection)) {
    session_->IsServer() ? ReceiveFlight() : RunStep();
  }

  // They show whether a handshake waits for the network or for the peer's process.
  [[nodiscard]] SendStatistics GetSendStatistics() const override {
    return connection_ ? connection_->GetSendStatistics() : PendingConnection::GetSendStatistics();
  }

 private:
  void ReceiveFlight() {
    const auto count = session_->ReceiveCiphertext(*connection_);
    if (!count) return Complete(ForwardError(count));
    *count > 0 ? RunStep() : connection_->WaitReadable([this] { ReceiveFlight(); });
  }

  void RunStep() {
    const auto work = [session = session_, is_complete = is_complete_] { *is_complete = session->AdvanceHandshake(); };
    if (threads_.TryRunInline(work)) return SendFlight();
    threads_.Submit(IoThreads::Queue::kHandshake, work, lifetime().Bind([this] { SendFlight(); }));
  }

  void SendFlight() {
    output_ += session_->TakeOutput();
    // The next read reports a write failure.
    if (!output_.empty()) output_.erase(0, connection_->Write(std::array{AsBytes(output_)}).value_or(output_.size()));
    if (!*is_complete_) return Complete(ForwardError(*is_complete_));
    if (!output_.empty()) return connection_->WaitWritable([this] { SendFlight(); });
    if (!**is_complete_) return connection_->WaitReadable([this] { ReceiveFlight(); });

    const auto session = std::exchange(session_, nullptr);
    auto options = session->ExportRecordOptions();
    auto secured = options ? CreateTlsRecordConnection(loop(), std::move(connection_), std::move(*options))
                           : CreateOpenSslConnection(loop(), session, std::move(connection_));
    Complete(CreateThreadedConnection(threads_, std::move(secured)));
  }

  IoThreads& threads_;
  std::shared_ptr<TlsSession> session_;
  std::unique_ptr<Connection> connection_;
  std::shared_ptr<Result<bool>> is_complete_ = std::make_shared<Result<bool>>();
  std::string output_;
};

}  // namespace

std::unique_ptr<Connection> StartTls(EventLoop& loop, IoThreads& threads, std::shared_ptr<TlsSession> session,
                                     std::unique_ptr<Connection> connection) {
  return std::make_unique<TlsHandshake>(loop, threads, std::move(session), std::move(connection));
}

}  // namespace stripecast
