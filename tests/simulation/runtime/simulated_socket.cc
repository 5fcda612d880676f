#include "tests/simulation/runtime/simulated_socket.h"

#include <algorithm>

#include "base/checksum.h"

namespace stripecast {
namespace {

constexpr size_t kMaxUnsentLength = size_t{128} << 10;
constexpr size_t kReceiveWindowLength = size_t{512} << 10;
constexpr int kCongestionWindowSegmentCount = 10;
constexpr Duration kMinRetransmissionTimeout = 200ms;
constexpr Duration kMaxRetransmissionTimeout = 120s;
// A segment stands for the packets that the slower link carries in this time.
constexpr Duration kSegmentTime = 3ms;

Duration GetTransferTime(size_t length, const SimulatedHost& host) {
  return FromSeconds(static_cast<double>(length) * 8 / (host.link_mbit * 1e6));
}

}  // namespace

void SimulatedSocket::Schedule(Duration delay, auto function) {
  simulator_.Schedule(delay, [self = shared_from_this(), function = std::move(function)] { function(); });
}

void SimulatedSocket::Connect(uint32_t port, Duration retry_delay) {
  Schedule(DrawDelay(), [=, this] {
    if (is_closed_) return;
    if (!host_.CanSendTo(peer_host_) || !peer_host_.CanSendTo(host_)) {
      if (retry_delay > kMaxRetransmissionTimeout) return Fail("Connection timed out");
      return Schedule(retry_delay, [=, this] { Connect(port, retry_delay * 2); });
    }
    const auto listener = peer_host_.listeners.find(port);
    if (listener == peer_host_.listeners.end()) return Schedule(DrawDelay(), [this] { Fail("Connection refused"); });
    const auto peer = std::make_shared<SimulatedSocket>(simulator_, peer_host_, host_);
    peer->peer_ = weak_from_this();
    peer->is_established_ = true;
    peer_ = peer;
    listener->second(peer);
    Schedule(DrawDelay(), [this] {
      is_established_ = true;
      Transmit();
    });
  });
}

Result<size_t> SimulatedSocket::Read(std::span<const MutableByteSpan> destinations) {
  if (input_.empty() && error_) return std::unexpected(*error_);
  if (input_.empty() && has_received_fin_) return MakeError(ErrorCode::kUnavailable, "the peer closed the connection");
  size_t count = 0;
  for (const MutableByteSpan destination : destinations) {
    count += input_.copy(reinterpret_cast<char*>(destination.data()), destination.size(), count);
  }
  input_.erase(0, count);
  return count;
}

Result<size_t> SimulatedSocket::Write(std::span<const ByteSpan> sources) {
  if (error_) return std::unexpected(*error_);
  if (!is_established_) return 0;
  const size_t old_length = output_.size();
  for (const ByteSpan source : sources) output_ += AsText(source).substr(0, kMaxUnsentLength - output_.size());
  const size_t count = output_.size() - old_length;
  Transmit();
  return count;
}

void SimulatedSocket::Close() {
  is_closed_ = true;
  on_readable_ = nullptr;
  on_writable_ = nullptr;
  // Unread input makes the kernel reset the connection instead of sending the remaining bytes.
  if (!host_.is_powered || !input_.empty()) output_.clear();
  input_.clear();
  needs_fin_ = host_.is_powered;
  if (is_established_) Transmit();
}

void SimulatedSocket::WaitReadable(Callback<> on_ready) {
  on_readable_ = std::move(on_ready);
  NotifyWaiters();
}

void SimulatedSocket::WaitWritable(Callback<> on_ready) {
  on_writable_ = std::move(on_ready);
  NotifyWaiters();
}

Congestion SimulatedSocket::GetCongestion() const {
  const auto peer = peer_.lock();
  return !output_.empty() && peer && peer->input_.size() < kReceiveWindowLength ? Congestion::kPath : Congestion::kNone;
}

Duration SimulatedSocket::DrawDelay() const {
  return host_.network_delay + peer_host_.network_delay +
         simulator_.random().DrawDuration({}, host_.network_jitter + peer_host_.network_jitter);
}

void SimulatedSocket::Transmit() {
  while (!is_transmit_scheduled_ && !error_ && (!output_.empty() || needs_fin_)) {
    if (peer_host_.CanSendTo(host_)) unacknowledged_segment_count_ = 0;
    const auto peer = peer_.lock();
    if (simulator_.Now() < next_transmit_time_) {
      TransmitAfter(next_transmit_time_ - simulator_.Now());
    } else if (!host_.CanSendTo(peer_host_) || unacknowledged_segment_count_ >= kCongestionWindowSegmentCount) {
      retransmission_timeout_ =
          std::clamp(retransmission_timeout_ * 2, kMinRetransmissionTimeout, kMaxRetransmissionTimeout);
      TransmitAfter(retransmission_timeout_);
    } else if (peer && peer->input_.size() >= kReceiveWindowLength) {
      TransmitAfter(kSegmentTime);
    } else {
      SendSegment();
    }
  }
  NotifyWaiters();
}

void SimulatedSocket::TransmitAfter(Duration delay) {
  is_transmit_scheduled_ = true;
  Schedule(delay, [this] {
    is_transmit_scheduled_ = false;
    Transmit();
  });
}

// An empty segment is the FIN.
void SimulatedSocket::SendSegment() {
  const double max_length = std::min(host_.link_mbit, peer_host_.link_mbit) * 1e6 / 8 * ToSeconds(kSegmentTime);
  std::string segment = output_.substr(0, std::max<size_t>(static_cast<size_t>(max_length), 256));
  output_.erase(0, segment.size());
  if (segment.empty()) needs_fin_ = false;
  ++unacknowledged_segment_count_;
  retransmission_timeout_ = {};
  simulator_.AddToTrace(ComputeChecksum(AsBytes(segment)));

  const TimePoint now = simulator_.Now();
  host_.egress_idle_time = std::max(now, host_.egress_idle_time) + GetTransferTime(segment.size(), host_);
  peer_host_.ingress_idle_time =
      std::max(now, peer_host_.ingress_idle_time) + GetTransferTime(segment.size(), peer_host_);
  next_transmit_time_ = std::max(host_.egress_idle_time, peer_host_.ingress_idle_time);
  last_arrival_time_ = std::max(last_arrival_time_, next_transmit_time_ + DrawDelay());
  Schedule(last_arrival_time_ - now, [this, segment = std::move(segment)] { DeliverSegment(segment); });
}

void SimulatedSocket::DeliverSegment(const std::string& segment) {
  if (const auto peer = peer_.lock(); peer && !peer->is_closed_) {
    peer->input_ += segment;
    peer->has_received_fin_ = segment.empty();
    peer->NotifyWaiters();
  } else if (peer_host_.CanSendTo(host_)) {
    const Duration delay = std::max(DrawDelay(), peer ? peer->last_arrival_time_ - simulator_.Now() : Duration());
    Schedule(delay, [this] { Fail("Connection reset by peer"); });
  } else if (!is_closed_) {
    Schedule(1s, [this, segment] { DeliverSegment(segment); });
  }
}

void SimulatedSocket::Fail(const std::string& message) {
  error_ = Error{ErrorCode::kUnavailable, message};
  NotifyWaiters();
}

void SimulatedSocket::NotifyWaiters() {
  if (on_readable_ && (error_ || has_received_fin_ || !input_.empty())) std::exchange(on_readable_, nullptr)();
  if (on_writable_ && (error_ || (is_established_ && output_.size() <= kMaxUnsentLength / 2)))
    std::exchange(on_writable_, nullptr)();
}

}  // namespace stripecast
