#include "io/net/pending_connection.h"

namespace stripecast {

Result<size_t> PendingConnection::Read(std::span<const MutableByteSpan> destinations) {
  if (!connection_) return ForwardError(connection_);
  return *connection_ ? (*connection_)->Read(destinations) : 0;
}

Result<size_t> PendingConnection::Write(std::span<const ByteSpan> sources) {
  if (!connection_) return ForwardError(connection_);
  return *connection_ ? (*connection_)->Write(sources) : 0;
}

Result<size_t> PendingConnection::WriteBuffers(std::span<const Buffer> sources) {
  if (!connection_) return ForwardError(connection_);
  return *connection_ ? (*connection_)->WriteBuffers(sources) : 0;
}

void PendingConnection::WaitReadable(Callback<> on_ready) {
  if (!connection_) return loop_.Post(lifetime_.Bind(std::move(on_ready)));
  if (*connection_) return (*connection_)->WaitReadable(std::move(on_ready));
  on_readable_ = std::move(on_ready);
}

void PendingConnection::WaitWritable(Callback<> on_ready) {
  if (!connection_) return loop_.Post(lifetime_.Bind(std::move(on_ready)));
  if (*connection_) return (*connection_)->WaitWritable(std::move(on_ready));
  on_writable_ = std::move(on_ready);
}

void PendingConnection::Complete(Result<std::unique_ptr<Connection>> connection) {
  connection_ = std::move(connection);
  if (resets_on_close_) EnableResetOnClose();
  if (on_writable_) WaitWritable(std::exchange(on_writable_, nullptr));
  if (on_readable_) WaitReadable(std::exchange(on_readable_, nullptr));
}

}  // namespace stripecast
