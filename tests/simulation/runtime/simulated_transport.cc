#include "tests/simulation/runtime/simulated_transport.h"

#include <absl/strings/numbers.h>

#include "tests/simulation/runtime/simulated_socket.h"

namespace stripecast {
namespace {

uint32_t ParsePort(const std::string& address) {
  uint32_t port = 0;
  return absl::SimpleAtoi(address.substr(address.rfind(':') + 1), &port) ? port : 0;
}

class SimulatedConnection final : public Connection {
 public:
  SimulatedConnection(SimulatedLoop& loop, std::shared_ptr<SimulatedSocket> socket)
      : loop_(loop), socket_(std::move(socket)) {}
  ~SimulatedConnection() override { socket_->Close(); }

  Result<size_t> Read(std::span<const MutableByteSpan> destinations) override {
    return ChargeCall(socket_->Read(destinations));
  }
  Result<size_t> Write(std::span<const ByteSpan> sources) override {
    return loop_.is_killed() ? 0 : ChargeCall(socket_->Write(sources));
  }
  void WaitReadable(Callback<> on_ready) override {
    socket_->WaitReadable(StoreWaiter(on_readable_, std::move(on_ready)));
  }
  void WaitWritable(Callback<> on_ready) override {
    socket_->WaitWritable(StoreWaiter(on_writable_, std::move(on_ready)));
  }
  [[nodiscard]] SendStatistics GetSendStatistics() const override { return socket_->GetSendStatistics(); }
  void SetMaxSendRate(double bytes_per_second) override {
    if (bytes_per_second > 0) ++loop_.host().send_limit_count;
    socket_->set_max_bytes_per_second(bytes_per_second);
  }
  // A real network may deliver the remaining bytes even so, which is the harder case.
  void EnableResetOnClose() override {}

 private:
  Result<size_t> ChargeCall(Result<size_t> byte_count) {
    loop_.ChargeCall(byte_count.value_or(0));
    return byte_count;
  }

  // Returns the callback that posts `on_ready` to the loop.
  Callback<> StoreWaiter(Callback<>& waiter, Callback<> on_ready) {
    if (waiter) throw std::logic_error("a connection has two waits for one direction");
    waiter = std::move(on_ready);
    return [this, &waiter] { loop_.Post(lifetime_.Bind([&waiter] { std::exchange(waiter, nullptr)(); })); };
  }

  SimulatedLoop& loop_;
  std::shared_ptr<SimulatedSocket> socket_;
  Callback<> on_readable_;
  Callback<> on_writable_;
  Lifetime lifetime_;
};

class SimulatedListener final : public Listener {
 public:
  SimulatedListener(SimulatedLoop& loop, uint32_t port, Callback<std::unique_ptr<Connection>> on_accept)
      : host_(loop.host()), port_(port), on_accept_(std::move(on_accept)) {
    host_.listeners[port] = [this, &loop](const std::shared_ptr<SimulatedSocket>& socket) {
      loop.Post(lifetime_.Bind([this, connection = std::make_unique<SimulatedConnection>(loop, socket)]() mutable {
        on_accept_(std::move(connection));
      }));
    };
  }
  ~SimulatedListener() override { host_.listeners.erase(port_); }

  [[nodiscard]] std::string GetAddress() const override { return fmt::format("{}:{}", host_.name, port_); }

 private:
  SimulatedHost& host_;
  uint32_t port_;
  Callback<std::unique_ptr<Connection>> on_accept_;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<Listener>> SimulatedTransport::Listen(const std::string& address,
                                                             Callback<std::unique_ptr<Connection>> on_accept) {
  const auto& listeners = loop_.host().listeners;
  uint32_t port = ParsePort(address);
  if (listeners.contains(port))
    return MakeError(ErrorCode::kUnavailable, "cannot listen on {}: Address already in use", address);
  while (port == 0 || listeners.contains(port)) port = loop_.world().random().DrawInteger(32768, 60999);
  return std::make_unique<SimulatedListener>(loop_, port, std::move(on_accept));
}

std::unique_ptr<Connection> SimulatedTransport::Connect(const std::string& address) {
  SimulatedHost& peer_host = loop_.world().GetHost(address.substr(0, address.rfind(':')));
  const auto socket = std::make_shared<SimulatedSocket>(loop_.world(), loop_.host(), peer_host);
  if (!loop_.is_killed()) socket->Connect(ParsePort(address));
  return std::make_unique<SimulatedConnection>(loop_, socket);
}

}  // namespace stripecast
