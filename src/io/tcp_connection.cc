#include "io/tcp_connection.h"

#include <netinet/tcp.h>

#include <boost/container/small_vector.hpp>

namespace stripecast {
namespace {

constexpr int kMaxUnsentBytes = 512 << 10;
constexpr uint32_t kMaxLocalRoundTripUs = 20'000;  // Includes the queue of a saturated link.
// A connection to a host that has disappeared is closed after about two minutes.
constexpr int kKeepAliveIdleSeconds = 60;
constexpr int kKeepAliveIntervalSeconds = 7;

thread_local size_t open_connection_count = 0;

void SetCongestionControl(int descriptor, std::string_view name) {
  setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size());
}

// BBR keeps its rate on a long, lossy path, but arms a timer for each packet, which a local path does not need. Sockets
// start with cubic, because one that has used BBR keeps those timers. See journal/cpu-per-viewer.md.
void EnableBbrOnRemotePath(int descriptor) {
  tcp_info info{};
  socklen_t length = sizeof info;
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &length) == 0 && info.tcpi_rtt > kMaxLocalRoundTripUs) {
    SetCongestionControl(descriptor, "bbr");
  }
}

template <typename AsioBuffer, typename Span>
auto ToAsioBuffers(std::span<const Span> spans) {
  boost::container::small_vector<AsioBuffer, 16> buffers;
  for (const Span& span : spans) buffers.emplace_back(span.data(), span.size());
  return buffers;
}

Result<size_t> ToResult(size_t byte_count, const boost::system::error_code& error) {
  if (!error || error == boost::asio::error::would_block) return byte_count;
  if (error == boost::asio::error::eof) return MakeError(ErrorCode::kUnavailable, "the peer closed the connection");
  return MakeError(ErrorCode::kUnavailable, "{}", error.message());
}

class TcpConnection final : public Connection {
 public:
  explicit TcpConnection(TcpSocket socket) : socket_(std::move(socket)) {
    socket_.non_blocking(true);
    EnableBbrOnRemotePath(socket_.native_handle());
    ++open_connection_count;
  }
  ~TcpConnection() override { --open_connection_count; }

  Result<size_t> Read(std::span<const MutableByteSpan> destinations) override {
    boost::system::error_code error;
    return ToResult(socket_.read_some(ToAsioBuffers<boost::asio::mutable_buffer>(destinations), error), error);
  }

  Result<size_t> Write(std::span<const ByteSpan> sources) override {
    boost::system::error_code error;
    return ToResult(socket_.write_some(ToAsioBuffers<boost::asio::const_buffer>(sources), error), error);
  }

  void WaitReadable(Callback<> on_ready) override { Wait(TcpSocket::wait_read, std::move(on_ready)); }
  void WaitWritable(Callback<> on_ready) override { Wait(TcpSocket::wait_write, std::move(on_ready)); }

 private:
  void Wait(TcpSocket::wait_type type, Callback<> on_ready) {
    socket_.async_wait(type, lifetime_.Bind([on_ready = std::move(on_ready)](const boost::system::error_code&) mutable {
      on_ready();
    }));
  }

  TcpSocket socket_;
  Lifetime lifetime_;
};

}  // namespace

void SetTcpOptions(int descriptor) {
  const auto set_option = [&](int level, int name, int value) {
    setsockopt(descriptor, level, name, &value, sizeof value);
  };
  SetCongestionControl(descriptor, "cubic");
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentBytes);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveIdleSeconds);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveIntervalSeconds);
}

std::unique_ptr<Connection> CreateTcpConnection(TcpSocket socket) {
  return std::make_unique<TcpConnection>(std::move(socket));
}

size_t CountOpenTcpConnections() { return open_connection_count; }

}  // namespace stripecast
