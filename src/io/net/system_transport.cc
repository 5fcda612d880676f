#include "io/net/system_transport.h"

#include "io/net/system_network.h"

namespace stripecast {
namespace {

class SystemTransport final : public Transport {
 public:
  SystemTransport(SystemLoop& loop, TlsContext& tls, const SocketOptions& options) : network_{loop, tls, options} {}

  Result<std::unique_ptr<Listener>> Listen(const std::string& address,
                                           Callback<std::unique_ptr<Connection>> on_accept) override {
    return OpenTcpListener(network_, address, std::move(on_accept));
  }
  std::unique_ptr<Connection> Connect(const std::string& address) override {
    return OpenOutgoingConnection(network_, address, /*requires_tls=*/false);
  }
  std::unique_ptr<Connection> ConnectWithTls(const std::string& address) override {
    return OpenOutgoingConnection(network_, address, /*requires_tls=*/true);
  }
  [[nodiscard]] bool HasExpiredCertificate() const override {
    return network_.tls.expiry_time() <= network_.loop.GetWallTime();
  }

 private:
  SystemNetwork network_;
};

}  // namespace

std::unique_ptr<Transport> CreateSystemTransport(SystemLoop& loop, TlsContext& tls, const SocketOptions& options) {
  return std::make_unique<SystemTransport>(loop, tls, options);
}

}  // namespace stripecast
