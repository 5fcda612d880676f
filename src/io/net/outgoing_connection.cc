#include "io/net/pending_connection.h"
#include "io/net/system_network.h"
#include "io/net/threaded_connection.h"
#include "io/tls/tls_handshake.h"

namespace stripecast {
namespace {

constexpr Duration kAttemptDelay = 250ms;

// Connects to the host's addresses in turn without abandoning the earlier attempts, and keeps the first connection that
// is established (RFC 8305).
class OutgoingConnection final : public PendingConnection {
 public:
  OutgoingConnection(SystemNetwork& network, const std::string& address, bool requires_tls)
      : PendingConnection(network.loop), network_(network), requires_tls_(requires_tls) {
    auto server = ParseAddress(address);
    if (!server) {
      Complete(ForwardError(server));
      return;
    }
    server_ = std::move(*server);
    network.resolver.Resolve(server_, lifetime().Bind([this](Result<std::vector<Endpoint>> endpoints) {
      if (!endpoints) return Complete(ForwardError(endpoints));
      endpoints_ = std::move(*endpoints);
      StartAttempt();
    }));
  }

 private:
  void StartAttempt() {
    const size_t index = sockets_.size();
    const Endpoint& endpoint = endpoints_[index];
    sockets_.emplace_back();
    attempt_timer_.reset();
    if (sockets_.size() < endpoints_.size()) {
      attempt_timer_ = loop().CreateTimer([this] { StartAttempt(); });
      attempt_timer_->StartAfter(kAttemptDelay);
    }
    auto socket = OpenTcpSocket(network_.loop, endpoint.protocol().family(), network_.options.max_unsent_bytes);
    if (!socket) return HandleFailure(index, ForwardError(socket));
    if (connect((*socket)->descriptor(), endpoint.data(), endpoint.size()) != 0 && errno != EINPROGRESS) {
      return HandleFailure(index, MakeSocketError());
    }
    sockets_[index] = std::move(*socket);
    sockets_[index]->WaitWritable([this, index] { FinishAttempt(index); });
  }

  void HandleFailure(size_t index, std::unexpected<Error> error) {
    sockets_[index].reset();
    if (++failure_count_ == endpoints_.size()) return Complete(std::move(error));
    if (sockets_.size() < endpoints_.size()) StartAttempt();
  }

  void FinishAttempt(size_t index) {
    int error_number = 0;
    socklen_t length = sizeof error_number;
    getsockopt(sockets_[index]->descriptor(), SOL_SOCKET, SO_ERROR, &error_number, &length);
    if (error_number != 0) return HandleFailure(index, MakeSocketError(error_number));

    const boost::asio::ip::address peer = endpoints_[index].address();
    network_.resolver.RecordSuccess(server_.host, peer);
    auto connection = CreateTcpConnection(std::move(sockets_[index]));
    sockets_.clear();
    attempt_timer_.reset();
    IoThreads& threads = network_.loop.io_threads();
    if (requires_tls_ || network_.tls.IsRequired(IsLoopback(peer) || peer.is_unspecified())) {
      return Complete(StartTls(loop(), threads, network_.tls.CreateClientSession(server_.host, server_.port),
                               std::move(connection)));
    }
    Complete(CreateThreadedConnection(threads, std::move(connection)));
  }

  SystemNetwork& network_;
  bool requires_tls_;
  HostAndPort server_;
  std::vector<Endpoint> endpoints_;
  std::vector<std::unique_ptr<Socket>> sockets_;  // One for each endpoint that was tried; null after its failure.
  size_t failure_count_ = 0;
  std::unique_ptr<Timer> attempt_timer_;
};

}  // namespace

std::unique_ptr<Connection> OpenOutgoingConnection(SystemNetwork& network, const std::string& address,
                                                   bool requires_tls) {
  return std::make_unique<OutgoingConnection>(network, address, requires_tls);
}

}  // namespace stripecast
