#pragma once

#include "io/net/transport.h"

namespace stripecast {

// The base of a layer above another connection. It forwards every call that the layer does not override.
class ConnectionWrapper : public Connection {
 public:
  explicit ConnectionWrapper(std::unique_ptr<Connection> inner) : inner_(std::move(inner)) {}

  Result<size_t> Read(std::span<const MutableByteSpan> destinations) override { return inner_->Read(destinations); }
  Result<size_t> Write(std::span<const ByteSpan> sources) override { return inner_->Write(sources); }
  void WaitReadable(Callback<> on_ready) override { inner_->WaitReadable(std::move(on_ready)); }
  void WaitWritable(Callback<> on_ready) override { inner_->WaitWritable(std::move(on_ready)); }
  [[nodiscard]] SendStatistics GetSendStatistics() const override { return inner_->GetSendStatistics(); }
  void EnableResetOnClose() override { inner_->EnableResetOnClose(); }
  void SetMaxSendRate(double bytes_per_second) override { inner_->SetMaxSendRate(bytes_per_second); }
  void MarkAuthenticated() override { inner_->MarkAuthenticated(); }

 protected:
  [[nodiscard]] const std::shared_ptr<Connection>& inner() const { return inner_; }

 private:
  std::shared_ptr<Connection> inner_;
};

}  // namespace stripecast
