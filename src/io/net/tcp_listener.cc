#include <poll.h>
#include <spdlog/spdlog.h>

#include <array>
#include <map>

#include "io/net/anonymous_sockets.h"
#include "io/net/system_network.h"
#include "io/net/threaded_connection.h"
#include "io/tls/tls_handshake.h"

namespace stripecast {
namespace {

constexpr int kListenBacklog = 65535;
constexpr int kMaxAcceptsPerWakeup = 64;
constexpr Duration kAcceptRetryDelay = 20ms;
constexpr Duration kFirstByteTimeout = 10s;

// Neither an HTTP request nor the first frame of a channel starts with the type and version of a handshake record.
bool StartsWithTlsHandshake(const Socket& socket) {
  std::array<uint8_t, 3> bytes{};
  return recv(socket.descriptor(), bytes.data(), bytes.size(), MSG_PEEK) == std::ssize(bytes) &&
         bytes[0] == SSL3_RT_HANDSHAKE && bytes[1] == SSL3_VERSION_MAJOR && bytes[2] != 0;
}

bool HasPeerClosed(const Socket& socket) {
  pollfd request = {.fd = socket.descriptor(), .events = POLLRDHUP, .revents = 0};
  return poll(&request, 1, 0) > 0;
}

Result<std::unique_ptr<Socket>> OpenListeningSocket(const SystemNetwork& network, const Endpoint& endpoint) {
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

class TcpListener final : public Listener {
 public:
  TcpListener(SystemNetwork& network, std::unique_ptr<Socket> socket, std::string host,
              Callback<std::unique_ptr<Connection>> on_accept)
      : network_(network),
        host_(std::move(host)),
        socket_(std::move(socket)),
        on_accept_(std::move(on_accept)),
        retry_timer_(network.loop.CreateTimer([this] { WaitForConnections(); })) {
    WaitForConnections();
  }

  [[nodiscard]] std::string GetAddress() const override {
    Endpoint endpoint;
    socklen_t length = endpoint.capacity();
    getsockname(socket_->descriptor(), endpoint.data(), &length);
    return fmt::format("{}:{}", host_, endpoint.port());
  }

 private:
  // An accepted socket whose first bytes have yet to show whether it uses TLS.
  struct SilentSocket {
    std::unique_ptr<Socket> socket;
    std::unique_ptr<Timer> timer;
  };

  void WaitForConnections() {
    socket_->WaitReadable([this] { AcceptConnections(); });
  }

  void AcceptConnections() {
    const auto token = lifetime_.GetToken();
    for (int i = 0; i < kMaxAcceptsPerWakeup; ++i) {
      if (!anonymous_sockets_.EvictIfFull()) return retry_timer_->StartAfter(kAcceptRetryDelay);
      Endpoint peer;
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
    anonymous_sockets_.Add(*socket);
    socket->AllowDeferral();
    const bool is_tls_required = network_.tls.IsRequired(IsLoopback(peer));
    const bool offers_tls = network_.tls.IsRequired(/*is_loopback_peer=*/false) && network_.tls.HasCertificate();
    if (is_tls_required || !offers_tls) return StartConnection(std::move(socket), is_tls_required);

    // A client on this machine chooses by its URL. In every protocol, the client sends first.
    const int descriptor = socket->descriptor();
    socket->WaitReadable([this, descriptor] {
      std::unique_ptr<Socket> readable = std::move(silent_sockets_.extract(descriptor).mapped().socket);
      const bool is_tls = StartsWithTlsHandshake(*readable);
      StartConnection(std::move(readable), is_tls);
    });
    auto timer = network_.loop.CreateTimer([this, descriptor] { silent_sockets_.erase(int{descriptor}); });
    timer->StartAfter(kFirstByteTimeout);
    silent_sockets_[descriptor] = {std::move(socket), std::move(timer)};
  }

  void StartConnection(std::unique_ptr<Socket> socket, bool is_tls) {
    IoThreads& threads = network_.loop.io_threads();
    if (!is_tls) return on_accept_(CreateThreadedConnection(threads, CreateTcpConnection(std::move(socket))));
    // Handshakes for clients that timed out in the backlog would make the clients after them time out too.
    if (HasPeerClosed(*socket)) return;
    socket->set_has_handshake(true);
    on_accept_(
        StartTls(network_.loop, threads, network_.tls.CreateServerSession(), CreateTcpConnection(std::move(socket))));
  }

  // Without a free descriptor the connection stays in the backlog, so an immediate retry would be a busy loop.
  void RetryAccept(const Error& error) {
    if (!std::exchange(is_failing_, true)) {
      spdlog::warn("cannot accept connections on {}: {}", GetAddress(), error.message);
    }
    retry_timer_->StartAfter(kAcceptRetryDelay);
  }

  SystemNetwork& network_;
  std::string host_;
  std::unique_ptr<Socket> socket_;
  Callback<std::unique_ptr<Connection>> on_accept_;
  std::unique_ptr<Timer> retry_timer_;
  AnonymousSockets anonymous_sockets_{network_.loop};
  std::map<int, SilentSocket> silent_sockets_;  // By descriptor.
  bool is_failing_ = false;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<Listener>> OpenTcpListener(SystemNetwork& network, const std::string& address,
                                                  Callback<std::unique_ptr<Connection>> on_accept) {
  const auto make_listen_error = [&](const Error& cause) {
    return MakeError(cause.code, "cannot listen on {}: {}", address, cause.message);
  };
  const auto parsed = ParseAddress(address);
  if (!parsed) return ForwardError(parsed);
  const auto endpoints = ResolveAddress(*parsed);
  if (!endpoints) return make_listen_error(endpoints.error());
  if (network.tls.IsRequired(IsLoopback(endpoints->front().address())) && !network.tls.HasCertificate()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "cannot listen on {} without a certificate: set tls.certificate_file and "
                     "tls.private_key_file, or tls.mode = \"off\" on a trusted network",
                     address);
  }
  auto socket = OpenListeningSocket(network, endpoints->front());
  if (!socket) return make_listen_error(socket.error());
  return std::make_unique<TcpListener>(network, std::move(*socket), address.substr(0, address.rfind(':')),
                                       std::move(on_accept));
}

}  // namespace stripecast
