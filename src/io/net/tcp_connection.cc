#include "io/net/tcp_connection.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <boost/container/small_vector.hpp>

#include "io/system_runtime.h"

namespace stripecast {
namespace {

constexpr int kRemoteReceiveWindow = 1 << 20;
constexpr uint32_t kMaxLocalRoundTripUs = 20'000;  // Includes the queue of a saturated link.
// A connection to a host that has disappeared is closed after about two minutes.
constexpr int kKeepAliveIdleSeconds = 60;
constexpr int kKeepAliveIntervalSeconds = 7;

bool SetCongestionControl(int descriptor, std::string_view name) {
  return setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
}

// The initial receive window is shorter than a unit, and a lost window update then stops the sender for up to seconds.
// Unlike SO_RCVBUF, a large SO_RCVLOWAT enlarges the buffer without ending its automatic tuning.
void EnlargeReceiveBuffer(int descriptor) {
  for (const int watermark : {kRemoteReceiveWindow, 1}) {
    setsockopt(descriptor, SOL_SOCKET, SO_RCVLOWAT, &watermark, sizeof watermark);
  }
}

tcp_info GetTcpInfo(int descriptor) {
  tcp_info info{};
  socklen_t length = sizeof info;
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &length);
  return info;
}

// BBR keeps its rate on a long, lossy path, but arms a timer for each packet, which a local path does not need. Sockets
// start with cubic, because one that has used BBR keeps those timers. See journal/cpu-per-viewer.md.
void TuneRemotePath(int descriptor) {
  if (GetTcpInfo(descriptor).tcpi_rtt > kMaxLocalRoundTripUs) {
    SetCongestionControl(descriptor, "bbr");
    EnlargeReceiveBuffer(descriptor);
  }
}

// Calls `transfer`, which is recvmsg or sendmsg, on `spans`.
template <typename Span>
Result<size_t> TransferBytes(auto transfer, int descriptor, std::span<const Span> spans) {
  boost::container::small_vector<iovec, 16> vectors;
  for (const Span& span : spans) vectors.push_back({const_cast<uint8_t*>(span.data()), span.size()});
  msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  const ssize_t byte_count = transfer(descriptor, &message, MSG_NOSIGNAL);
  if (byte_count < 0 && errno != EAGAIN) return MakeSocketError();
  if (byte_count == 0 && !std::ranges::all_of(spans, &Span::empty)) {
    return MakeError(ErrorCode::kUnavailable, "the peer closed the connection");
  }
  return std::max<ssize_t>(byte_count, 0);
}

class TcpConnection final : public Connection {
 public:
  explicit TcpConnection(std::unique_ptr<Socket> socket) : socket_(std::move(socket)) {
    TuneRemotePath(socket_->descriptor());
  }

  Result<size_t> Read(std::span<const MutableByteSpan> destinations) override {
    return TransferBytes(recvmsg, socket_->descriptor(), destinations);
  }
  Result<size_t> Write(std::span<const ByteSpan> sources) override {
    auto byte_count = TransferBytes(sendmsg, socket_->descriptor(), sources);
    written_byte_count_ += byte_count.value_or(0);
    return byte_count;
  }

  void WaitReadable(Callback<> on_ready) override { socket_->WaitReadable(std::move(on_ready)); }
  void WaitWritable(Callback<> on_ready) override { socket_->WaitWritable(std::move(on_ready)); }

  [[nodiscard]] SendStatistics GetSendStatistics() const override {
    const tcp_info info = GetTcpInfo(socket_->descriptor());
    // tcpi_bytes_sent would include what the local queue has dropped. tcpi_bytes_acked may include the SYN.
    const uint64_t sent_bytes = written_byte_count_ - std::min<uint64_t>(info.tcpi_notsent_bytes, written_byte_count_);
    const uint64_t delivered_bytes = std::min<uint64_t>(info.tcpi_bytes_acked, sent_bytes);
    return {.delivered_bytes = delivered_bytes,
            .retransmitted_bytes = info.tcpi_bytes_retrans,
            .duplicate_bytes = uint64_t{info.tcpi_dsack_dups} * info.tcpi_snd_mss,
            .in_flight_bytes = sent_bytes - delivered_bytes,
            .unsent_bytes = info.tcpi_notsent_bytes,
            .min_round_trip = Duration(std::min(info.tcpi_min_rtt, info.tcpi_rtt)),
            .is_receiver_full = info.tcpi_snd_wnd < info.tcpi_snd_mss};
  }
  void MarkAuthenticated() override { socket_->EndAnonymity(); }

  void SetMaxSendRate(double bytes_per_second) override {
    const uint64_t rate = bytes_per_second > 0 ? static_cast<uint64_t>(bytes_per_second) : UINT64_MAX;
    setsockopt(socket_->descriptor(), SOL_SOCKET, SO_MAX_PACING_RATE, &rate, sizeof rate);
    // Ten seconds after its last start, BBR all but stops for two round trips to measure the path.
    if (bytes_per_second > 0 && SetCongestionControl(socket_->descriptor(), "cubic"))
      TuneRemotePath(socket_->descriptor());
  }

  void EnableResetOnClose() override {
    const linger option{.l_onoff = 1, .l_linger = 0};
    setsockopt(socket_->descriptor(), SOL_SOCKET, SO_LINGER, &option, sizeof option);
  }

 private:
  std::unique_ptr<Socket> socket_;
  std::atomic<uint64_t> written_byte_count_ = 0;
};

}  // namespace

void SetTcpOptions(int descriptor, int max_unsent_bytes) {
  const auto set_option = [&](int level, int name, int value) {
    setsockopt(descriptor, level, name, &value, sizeof value);
  };
  SetCongestionControl(descriptor, "cubic");
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(IPPROTO_TCP, TCP_NOTSENT_LOWAT, max_unsent_bytes);
  // The last packets of a unit and short messages are retransmitted without exponential backoff.
  set_option(IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveIdleSeconds);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveIntervalSeconds);
}

Result<std::unique_ptr<Socket>> OpenTcpSocket(SystemLoop& loop, int address_family, int max_unsent_bytes) {
  const int descriptor = socket(address_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return MakeSocketError();
  SetTcpOptions(descriptor, max_unsent_bytes);
  return std::make_unique<Socket>(loop, descriptor);
}

Duration GetTimeSinceLastSend(const Socket& socket) {
  return std::chrono::milliseconds(GetTcpInfo(socket.descriptor()).tcpi_last_data_sent);
}

bool IsBbrAvailable() {
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const bool is_available = SetCongestionControl(descriptor, "bbr");
  close(descriptor);
  return is_available;
}

std::unique_ptr<Connection> CreateTcpConnection(std::unique_ptr<Socket> socket) {
  return std::make_unique<TcpConnection>(std::move(socket));
}

}  // namespace stripecast
