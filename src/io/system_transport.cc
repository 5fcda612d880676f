#include "io/system_transport.h"

#include <absl/strings/numbers.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "io/pending_connection.h"
#include "io/tcp_connection.h"
#include "io/tls_connection.h"

namespace stripecast {
namespace {

using boost::asio::ip::tcp;

constexpr int kListenBacklog = 65535;
constexpr int kMaxAcceptsPerWakeup = 64;
constexpr Duration kAcceptRetryDelay = 100ms;

struct Network {
  SystemLoop& loop;
  TlsContext tls;
  const SocketOptions& options;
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

bool HasPeerClosed(const Socket& socket) {
  pollfd request = {.fd = socket.descriptor(), .events = POLLRDHUP, .revents = 0};
  return poll(&request, 1, 0) > 0;
}

// Blocks unless the host is an IP address.
Result<std::vector<tcp::endpoint>> ResolveAddress(const HostAndPort& address) {
  boost::asio::io_context context;
  boost::system::error_code error;
  const auto results =
      tcp::resolver(context).resolve(address.host, std::to_string(address.port), tcp::resolver::numeric_service, error);
  if (error) return MakeError(ErrorCode::kUnavailable, "cannot resolve \"{}\": {}", address.host, error.message());
  return std::vector<tcp::endpoint>(results.begin(), results.end());
}

Result<std::unique_ptr<Socket>> OpenListeningSocket(const Network& network, const tcp::endpoint& endpoint) {
  auto socket = OpenTcpSocket(network.loop, endpoint.protocol().family(), network.options.max_unsent_bytes);
  if (!socket) return socket;
  const int descriptor = (*socket)->descriptor();
  const int is_enabled = 1;
  if (setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled) != 0 ||
      (network.options.shares_ports &&
       setsockopt(descriptor, SOL_SOCKET, SO_REUSEPORT, &is_enabled, sizeof is_enabled) != 0) ||
      bind(descriptor, endpoint.data(), endpoint.size()) != 0 || listen(descriptor, kListenBacklog) != 0) {
    return MakeSocketError();
  }
  return socket;
}

// Resolves the host and connects to each of its addresses in turn.
class OutgoingConnection final : public PendingConnection {
 public:
  OutgoingConnection(Network& network, const std::string& address)
      : PendingConnection(network.loop), network_(network) {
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
    boost::system::error_code parse_error;
    const auto ip_address = boost::asio::ip::make_address(host_, parse_error);
    if (!parse_error) return Connect({tcp::endpoint(ip_address, server.port)});
    const auto endpoints = std::make_shared<Result<std::vector<tcp::endpoint>>>();
    loop().RunOnWorker([endpoints, server] { *endpoints = ResolveAddress(server); }, lifetime().Bind([this, endpoints] {
      if (!*endpoints) return Complete(ForwardError(*endpoints));
      Connect(std::move(**endpoints));
    }));
  }

  void Connect(std::vector<tcp::endpoint> endpoints) {
    endpoints_ = std::move(endpoints);
    const tcp::endpoint& endpoint = endpoints_.front();
    auto socket = OpenTcpSocket(network_.loop, endpoint.protocol().family(), network_.options.max_unsent_bytes);
    if (!socket) return HandleFailure(ForwardError(socket));
    socket_ = std::move(*socket);
    if (connect(socket_->descriptor(), endpoint.data(), endpoint.size()) != 0 && errno != EINPROGRESS) {
      return HandleFailure(MakeSocketError());
    }
    socket_->WaitWritable([this] { FinishConnect(); });
  }

  void HandleFailure(std::unexpected<Error> error) {
    socket_.reset();
    if (endpoints_.size() == 1) return Complete(std::move(error));
    Connect({endpoints_.begin() + 1, endpoints_.end()});
  }

  void FinishConnect() {
    int error_number = 0;
    socklen_t length = sizeof error_number;
    getsockopt(socket_->descriptor(), SOL_SOCKET, SO_ERROR, &error_number, &length);
    if (error_number != 0) return HandleFailure(MakeSocketError(error_number));

    const boost::asio::ip::address peer = endpoints_.front().address();
    auto connection = CreateTcpConnection(std::move(socket_));
    if (network_.tls.IsRequired(IsLoopback(peer) || peer.is_unspecified())) {
      connection = StartTls(loop(), network_.tls.CreateClientSession(host_), std::move(connection));
    }
    Complete(std::move(connection));
  }

  Network& network_;
  std::string host_;
  std::vector<tcp::endpoint> endpoints_;  // The first is being tried.
  std::unique_ptr<Socket> socket_;
};

class TcpListener final : public Listener {
 public:
  TcpListener(Network& network, std::unique_ptr<Socket> socket, std::string host,
              Callback<std::unique_ptr<Connection>> on_accept)
      : network_(network),
        host_(std::move(host)),
        socket_(std::move(socket)),
        on_accept_(std::move(on_accept)),
        retry_timer_(network.loop.CreateTimer([this] { WaitForConnections(); })) {
    WaitForConnections();
  }

  [[nodiscard]] std::string GetAddress() const override {
    tcp::endpoint endpoint;
    socklen_t length = endpoint.capacity();
    getsockname(socket_->descriptor(), endpoint.data(), &length);
    return fmt::format("{}:{}", host_, endpoint.port());
  }

 private:
  void WaitForConnections() {
    socket_->WaitReadable([this] { AcceptConnections(); });
  }

  void AcceptConnections() {
    const auto token = lifetime_.GetToken();
    for (int i = 0; i < kMaxAcceptsPerWakeup; ++i) {
      tcp::endpoint peer;
      socklen_t length = peer.capacity();
      const int descriptor = accept4(socket_->descriptor(), peer.data(), &length, SOCK_NONBLOCK | SOCK_CLOEXEC);
      if (descriptor < 0 && (errno == EAGAIN || errno == ECONNABORTED)) break;
      if (descriptor < 0) return RetryAccept(MakeSocketError().error());
      is_failing_ = false;
      HandleAccepted(std::make_unique<Socket>(network_.loop, descriptor), peer.address());
      if (token.expired()) return;
    }
    WaitForConnections();
  }

  void HandleAccepted(std::unique_ptr<Socket> socket, const boost::asio::ip::address& peer) {
    if (!network_.tls.IsRequired(IsLoopback(peer))) return on_accept_(CreateTcpConnection(std::move(socket)));
    // Handshakes for clients that timed out in the backlog would make the clients after them time out too.
    if (HasPeerClosed(*socket)) return;
    on_accept_(StartTls(network_.loop, network_.tls.CreateServerSession(), CreateTcpConnection(std::move(socket))));
  }

  // Without a free descriptor the connection stays in the backlog, so an immediate retry would be a busy loop.
  void RetryAccept(const Error& error) {
    if (!std::exchange(is_failing_, true)) {
      spdlog::warn("cannot accept connections on {}: {}", GetAddress(), error.message);
    }
    retry_timer_->StartAfter(kAcceptRetryDelay);
  }

  Network& network_;
  std::string host_;
  std::unique_ptr<Socket> socket_;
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
    const auto make_listen_error = [&](const Error& cause) {
      return MakeError(cause.code, "cannot listen on {}: {}", address, cause.message);
    };
    const auto parsed = ParseAddress(address);
    if (!parsed) return ForwardError(parsed);
    const auto endpoints = ResolveAddress(*parsed);
    if (!endpoints) return make_listen_error(endpoints.error());
    if (network_.tls.IsRequired(IsLoopback(endpoints->front().address())) && !network_.tls.HasCertificate()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "cannot listen on {} without a certificate: set tls.certificate_file and "
                       "tls.private_key_file, or tls.mode = \"off\" on a trusted network",
                       address);
    }
    auto socket = OpenListeningSocket(network_, endpoints->front());
    if (!socket) return make_listen_error(socket.error());
    return std::make_unique<TcpListener>(network_, std::move(*socket), address.substr(0, address.rfind(':')),
                                         std::move(on_accept));
  }

  std::unique_ptr<Connection> Connect(const std::string& address) override {
    return std::make_unique<OutgoingConnection>(network_, address);
  }

 private:
  Network network_;
};

}  // namespace

std::unique_ptr<Transport> CreateSystemTransport(SystemLoop& loop, TlsContext tls, const SocketOptions& options) {
  return std::make_unique<SystemTransport>(Network{loop, std::move(tls), options});
}

}  // namespace stripecast
