#include "io/system_transport.h"

#include <absl/strings/numbers.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <boost/asio/connect.hpp>

#include "io/pending_connection.h"
#include "io/tcp_connection.h"
#include "io/tls_connection.h"

namespace stripecast {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr int kListenBacklog = 65535;
constexpr Duration kAcceptRetryDelay = 100ms;

struct Network {
  boost::asio::io_context& context;
  EventLoop& loop;
  TlsContext tls;
};

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

Result<HostAndPort> ParseAddress(const std::string& address) {
  const size_t colon = address.rfind(':');
  uint32_t port = 0;
  if (colon == std::string::npos || colon == 0 || !absl::SimpleAtoi(address.substr(colon + 1), &port) ||
      port > UINT16_MAX) {
    return MakeError(ErrorCode::kInvalidArgument, "invalid address \"{}\": expected host:port", address);
  }
  const bool has_brackets = address.front() == '[' && address[colon - 1] == ']';
  return HostAndPort{has_brackets ? address.substr(1, colon - 2) : address.substr(0, colon),
                     static_cast<uint16_t>(port)};
}

bool IsLoopback(const boost::asio::ip::address& address) {
  if (address.is_v6() && address.to_v6().is_v4_mapped()) {
    return make_address_v4(boost::asio::ip::v4_mapped, address.to_v6()).is_loopback();
  }
  return address.is_loopback();
}

bool HasPeerClosed(TcpSocket& socket) {
  pollfd request = {.fd = socket.native_handle(), .events = POLLRDHUP, .revents = 0};
  return poll(&request, 1, 0) > 0;
}

// Resolves the host and connects to each of its addresses in turn.
class OutgoingConnection final : public PendingConnection {
 public:
  OutgoingConnection(Network& network, const std::string& address)
      : PendingConnection(network.loop), network_(network), resolver_(network.context), socket_(network.context) {
    const auto server = ParseAddress(address);
    if (server) {
      Resolve(*server);
    } else {
      Complete(ForwardError(server));
    }
  }

 private:
  void Resolve(const HostAndPort& server) {
    host_ = server.host;
    error_code parse_error;
    const auto ip_address = boost::asio::ip::make_address(host_, parse_error);
    if (!parse_error) return Connect({tcp::endpoint(ip_address, server.port)});
    resolver_.async_resolve(
        host_, std::to_string(server.port), tcp::resolver::numeric_service,
        lifetime().Bind([this](const error_code& error, const tcp::resolver::results_type& results) {
          if (error)
            return Complete(MakeError(ErrorCode::kUnavailable, "cannot resolve \"{}\": {}", host_, error.message()));
          Connect({results.begin(), results.end()});
        }));
  }

  void Connect(std::vector<tcp::endpoint> endpoints) {
    const tcp::endpoint endpoint = endpoints.front();
    endpoints.erase(endpoints.begin());
    socket_ = TcpSocket(network_.context);
    error_code open_error;  // async_connect tries again, and reports it.
    if (!socket_.open(endpoint.protocol(), open_error)) SetTcpOptions(socket_.native_handle());
    socket_.async_connect(endpoint, lifetime().Bind([this, endpoint, endpoints](const error_code& error) {
      if (!error) return HandleConnected(endpoint.address());
      if (!endpoints.empty()) return Connect(endpoints);
      Complete(MakeError(ErrorCode::kUnavailable, "{}", error.message()));
    }));
  }

  void HandleConnected(const boost::asio::ip::address& peer) {
    auto connection = CreateTcpConnection(std::move(socket_));
    if (network_.tls.IsRequired(IsLoopback(peer) || peer.is_unspecified())) {
      connection = StartTls(loop(), network_.tls.CreateClientSession(host_), std::move(connection));
    }
    Complete(std::move(connection));
  }

  Network& network_;
  std::string host_;
  tcp::resolver resolver_;
  TcpSocket socket_;
};

class TcpListener final : public Listener {
 public:
  // Throws boost::system::system_error.
  TcpListener(Network& network, const tcp::endpoint& endpoint, std::string host,
              Callback<std::unique_ptr<Connection>> on_accept)
      : network_(network),
        host_(std::move(host)),
        acceptor_(network.context, endpoint, /*reuse_addr=*/true),
        on_accept_(std::move(on_accept)),
        retry_timer_(network.loop.CreateTimer([this] { AcceptNext(); })) {
    SetTcpOptions(acceptor_.native_handle());
    acceptor_.listen(kListenBacklog);
    AcceptNext();
  }

  [[nodiscard]] std::string GetAddress() const override {
    return fmt::format("{}:{}", host_, acceptor_.local_endpoint().port());
  }

 private:
  void AcceptNext() {
    acceptor_.async_accept(
        network_.context.get_executor(), peer_, lifetime_.Bind([this](const error_code& error, TcpSocket socket) {
          if (error) return RetryAccept(error);
          is_failing_ = false;
          const bool uses_tls = network_.tls.IsRequired(IsLoopback(peer_.address()));
          // Handshakes for clients that timed out in the backlog would make the clients after them time out too.
          if (uses_tls && HasPeerClosed(socket)) return AcceptNext();
          auto connection = CreateTcpConnection(std::move(socket));
          if (uses_tls) {
            connection = StartTls(network_.loop, network_.tls.CreateServerSession(), std::move(connection));
          }
          AcceptNext();
          on_accept_(std::move(connection));
        }));
  }

  // Without a free descriptor the connection stays in the backlog, so an immediate retry would be a busy loop.
  void RetryAccept(const error_code& error) {
    if (!std::exchange(is_failing_, true))
      spdlog::warn("cannot accept connections on {}: {}", GetAddress(), error.message());
    retry_timer_->StartAfter(kAcceptRetryDelay);
  }

  Network& network_;
  std::string host_;
  tcp::acceptor acceptor_;
  tcp::endpoint peer_;
  Callback<std::unique_ptr<Connection>> on_accept_;
  std::unique_ptr<Timer> retry_timer_;
  bool is_failing_ = false;
  Lifetime lifetime_;
};

class SystemTransport final : public Transport {
 public:
  explicit SystemTransport(Network network) : network_(std::move(network)) {}

  Result<std::unique_ptr<Listener>> Listen(const std::string& address,
                                           Callback<std::unique_ptr<Connection>> on_accept) override {
    const auto parsed = ParseAddress(address);
    if (!parsed) return ForwardError(parsed);
    try {
      tcp::resolver resolver(network_.context);
      const tcp::endpoint endpoint =
          *resolver.resolve(parsed->host, std::to_string(parsed->port), tcp::resolver::numeric_service).begin();
      if (network_.tls.IsRequired(IsLoopback(endpoint.address())) && !network_.tls.HasCertificate()) {
        return MakeError(ErrorCode::kInvalidArgument,
                         "cannot listen on {} without a certificate: set tls.certificate_file and "
                         "tls.private_key_file, or tls.mode = \"off\" on a trusted network",
                         address);
      }
      return std::make_unique<TcpListener>(network_, endpoint, address.substr(0, address.rfind(':')),
                                           std::move(on_accept));
    } catch (const boost::system::system_error& error) {
      return MakeError(ErrorCode::kUnavailable, "cannot listen on {}: {}", address, error.code().message());
    }
  }

  std::unique_ptr<Connection> Connect(const std::string& address) override {
    return std::make_unique<OutgoingConnection>(network_, address);
  }

 private:
  Network network_;
};

}  // namespace

std::unique_ptr<Transport> CreateSystemTransport(boost::asio::io_context& context, EventLoop& loop, TlsContext tls) {
  return std::make_unique<SystemTransport>(Network{context, loop, std::move(tls)});
}

}  // namespace stripecast
