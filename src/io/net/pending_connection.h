#pragma once

#include "io/event_loop.h"
#include "io/net/transport.h"

namespace stripecast {

// The base of a connection that is still being established. It transfers nothing and holds the caller's waits until
// Complete is called; then it forwards to the established connection or reports the error.
class PendingConnection : public Connection {
 public:
  explicit PendingConnection(EventLoop& loop) : loop_(loop) {}

  Result<size_t> Read(std::span<const MutableByteSpan> destinations) final;
  Result<size_t> Write(std::span<const ByteSpan> sources) final;
  Result<size_t> WriteBuffers(std::span<const Buffer> sources) final;
  void WaitReadable(Callback<> on_ready) final;
  void WaitWritable(Callback<> on_ready) final;
  [[nodiscard]] SendStatistics GetSendStatistics() const override {
    return connection_ && *connection_ ? (*connection_)->GetSendStatistics() : SendStatistics();
  }
  void EnableResetOnClose() final {
    resets_on_close_ = true;
    if (connection_ && *connection_) (*connection_)->EnableResetOnClose();
  }
  void SetMaxSendRate(double bytes_per_second) final {
    if (connection_ && *connection_) (*connection_)->SetMaxSendRate(bytes_per_second);
  }
  void MarkAuthenticated() final {
    if (connection_ && *connection_) (*connection_)->MarkAuthenticated();
  }

 protected:
  void Complete(Result<std::unique_ptr<Connection>> connection);
  [[nodiscard]] EventLoop& loop() const { return loop_; }
  [[nodiscard]] const Lifetime& lifetime() const { return lifetime_; }

 private:
  EventLoop& loop_;
  Result<std::unique_ptr<Connection>> connection_;  // Holds null until Complete is called.
  bool resets_on_close_ = false;
  Callback<> on_readable_;
  Callback<> on_writable_;
  Lifetime lifetime_;
};

}  // namespace stripecast
