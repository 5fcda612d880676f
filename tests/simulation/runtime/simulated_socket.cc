#include "tests/simulation/runtime/simulated_socket.h"

#include <algorithm>

#include "base/checksum.h"

namespace stripecast {
namespace {

constexpr Duration kSegmentTime = 2ms;
constexpr size_t kMaxSegmentLength = 45 * kMaxPacketPayload;
constexpr int kMaxLocallyQueuedCount = 4;  // TCP small queues.
constexpr Duration kMinProbeTimeout = 4ms;
constexpr Duration kMinRetransmissionTimeout = 200ms;
constexpr Duration kMaxRetransmissionTimeout = 120s;
// TCP_THIN_LINEAR_TIMEOUTS: with less than this in flight, the first timeouts do not double.
constexpr size_t kThinStreamLength = 4 * kMaxPacketPayload;
constexpr int kLinearTimeoutCount = 6;
constexpr int kMaxOrphanTimeoutCount = 12;

// Removes and returns at most `max_length` bytes of the first buffer.
Buffer TakePrefix(std::deque<Buffer>& buffers, size_t max_length) {
  Buffer& first = buffers.front();
  Buffer prefix = first.Slice(0, std::min(first.size(), max_length));
  first = first.Slice(prefix.size(), first.size() - prefix.size());
  if (first.empty()) buffers.pop_front();
  return prefix;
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
    for (SimulatedSocket* socket : {this, peer.get()}) socket->window_.RecordAcknowledgement(0, 0, 2 * DrawDelay());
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
  for (MutableByteSpan destination : destinations) {
    while (!destination.empty() && !input_.empty()) {
      const Buffer part = TakePrefix(input_, destination.size());
      std::ranges::copy(part.span(), destination.begin());
      destination = destination.subspan(part.size());
      count += part.size();
    }
  }
  read_length_ += count;
  if (const auto peer = peer_.lock(); peer && peer->GetReceiveWindow() > host_.receive_window / 4 &&
                                      std::exchange(peer->is_waiting_for_window_, false)) {
    Schedule(DrawDelay(), [peer] { peer->Transmit(); });
  }
  return count;
}

Result<size_t> SimulatedSocket::Write(std::span<const ByteSpan> sources) {
  if (error_) return std::unexpected(*error_);
  size_t count = 0;
  for (const ByteSpan source : sources) count += source.size();
  count = std::min(count, host_.max_unsent_length - GetUnsentLength());
  if (!is_established_ || count == 0) return 0;
  MutableByteSpan destination = output_.emplace_back(Buffer::Allocate(count, 1)).mutable_span();
  for (const ByteSpan source : sources) {
    const ByteSpan part = source.first(std::min(source.size(), destination.size()));
    std::ranges::copy(part, destination.begin());
    destination = destination.subspan(part.size());
  }
  simulator_.AddToTrace(ComputeChecksum(output_.back().span()));
  written_length_ += count;
  Transmit();
  return count;
}

void SimulatedSocket::Close() {
  is_closed_ = true;
  on_readable_ = nullptr;
  on_writable_ = nullptr;
  if (!host_.is_powered || error_) return DiscardOutput();
  // Unread input makes the kernel reset the connection instead of sending the remaining bytes.
  if (!input_.empty()) output_.clear();
  input_.clear();
  output_.emplace_back();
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

SendStatistics SimulatedSocket::GetSendStatistics() const {
  return {.delivered_bytes = acknowledged_length_,
          .retransmitted_bytes = retransmitted_length_,
          .in_flight_bytes = sent_length_ - acknowledged_length_,
          .unsent_bytes = GetUnsentLength(),
          .min_round_trip = window_.min_round_trip(),
          .is_receiver_full = is_waiting_for_window_};
}

Duration SimulatedSocket::DrawDelay() const {
  return host_.network_delay + peer_host_.network_delay +
         simulator_.random().DrawDuration({}, host_.network_jitter + peer_host_.network_jitter);
}

size_t SimulatedSocket::GetReceiveWindow() const {
  const auto peer = peer_.lock();
  return peer_host_.receive_window - (peer && !peer->is_closed_ ? sent_length_ - peer->read_length_ : 0);
}

void SimulatedSocket::Transmit() {
  while (!error_ && !is_pacing_ && locally_queued_count_ < kMaxLocallyQueuedCount &&
         flight_length_ < window_.GetLength()) {
    Segment* const segment = PrepareSegment();
    if (segment == nullptr || !SendSegment(*segment)) break;
    const auto length = static_cast<double>(segment->data.size());
    const Duration delay = std::max(window_.GetPacingDelay(segment->data.size()),
                                    FromSeconds(max_bytes_per_second_ > 0 ? length / max_bytes_per_second_ : 0));
    is_pacing_ = delay > Duration::zero();
    if (is_pacing_) {
      Schedule(delay, [this] {
        is_pacing_ = false;
        Transmit();
      });
    }
  }
  if (retransmission_time_ == TimePoint::max()) RestartRetransmissionTimer();
  NotifyWaiters();
}

SimulatedSocket::Segment* SimulatedSocket::PrepareSegment() {
  for (Segment& segment : segments_) {
    if (!segment.is_in_flight && !segment.is_acknowledged) return &segment;
  }
  if (output_.empty()) return nullptr;
  is_waiting_for_window_ = GetReceiveWindow() == 0;
  if (is_waiting_for_window_) return nullptr;
  const SimulatedHost& router = peer_host_.router == nullptr ? peer_host_ : *peer_host_.router;
  const double mbit = std::min({host_.link_mbit, peer_host_.link_mbit, router.link_mbit});
  // A segment is lost as a whole, and `loss_rate` applies to each packet independently.
  const size_t max_segment_length = host_.loss_rate + peer_host_.loss_rate > 0 ? kMaxPacketPayload : kMaxSegmentLength;
  const size_t max_length = std::min({static_cast<size_t>(mbit * 1e6 / 8 * ToSeconds(kSegmentTime)), max_segment_length,
                                      window_.GetLength() - flight_length_});
  size_t free_length =
      std::min(std::max<size_t>(max_length / kMaxPacketPayload, 1) * kMaxPacketPayload, GetReceiveWindow());
  std::vector<Buffer> parts;
  while (parts.empty() || (free_length > 0 && !output_.empty() && !output_.front().empty())) {
    free_length -= parts.emplace_back(TakePrefix(output_, free_length)).size();
  }
  return &segments_.emplace_back(segment_count_++, Buffer::Concatenate(parts));
}

bool SimulatedSocket::SendSegment(Segment& segment) {
  Segment transmission = segment;
  transmission.transmission_index = ++transmission_count_;
  transmission.send_time = simulator_.Now();
  transmission.prior_delivered_length = delivered_length_;
  transmission.is_in_flight = true;
  ++locally_queued_count_;
  if (!host_.egress.Enqueue(simulator_, segment.data.size(),
                            [self = shared_from_this(), transmission] { self->ForwardSegment(transmission); })) {
    --locally_queued_count_;
    if (host_.reports_local_drops) {
      window_.RecordLoss(simulator_.Now());
      return false;
    }
  }
  (segment.transmission_index == 0 ? sent_length_ : retransmitted_length_) += segment.data.size();
  RemoveFromFlight(segment);
  segment = std::move(transmission);
  flight_length_ += segment.data.size();
  window_.RecordFlight(flight_length_);
  return true;
}

void SimulatedSocket::ForwardSegment(const Segment& segment) {
  if (locally_queued_count_-- == kMaxLocallyQueuedCount) Schedule({}, [this] { Transmit(); });
  const double loss_rate = host_.loss_rate + peer_host_.loss_rate;
  if (!host_.CanSendTo(peer_host_) || (loss_rate > 0 && simulator_.random().DrawBoolean(loss_rate))) return;
  const auto enter_last_link = [self = shared_from_this(), segment] {
    self->peer_host_.ingress.Enqueue(self->simulator_, segment.data.size(),
                                     [self, segment] { self->DeliverSegment(segment); });
  };
  last_arrival_time_ = std::max(last_arrival_time_, simulator_.Now() + DrawDelay());
  simulator_.Schedule(last_arrival_time_ - simulator_.Now(), [this, enter_last_link, length = segment.data.size()] {
    if (peer_host_.router == nullptr) return enter_last_link();
    peer_host_.router->ingress.Enqueue(simulator_, length, enter_last_link);
  });
}

void SimulatedSocket::DeliverSegment(const Segment& segment) {
  const auto peer = peer_.lock();
  const bool is_open = peer && !peer->is_closed_;
  if (is_open) peer->ReceiveSegment(segment);
  if (!peer_host_.CanSendTo(host_)) return;
  if (is_open) {
    // The jitter is left out, because it would reorder the acknowledgements.
    return Schedule(host_.network_delay + peer_host_.network_delay,
                    [this, segment, index = peer->next_expected_index_] { HandleAcknowledgement(segment, index); });
  }
  // The reset follows the segments that the peer has already sent.
  if (peer) Schedule({}, [peer] { peer->DiscardOutput(); });
  peer_host_.egress.Enqueue(simulator_, 0, [this, self = shared_from_this(), peer] {
    Schedule(std::max(DrawDelay(), peer ? peer->last_arrival_time_ - simulator_.Now() : Duration()), [this, self] {
      host_.ingress.Enqueue(simulator_, 0, [self] { self->Fail("Connection reset by peer"); });
    });
  });
}

void SimulatedSocket::ReceiveSegment(const Segment& segment) {
  if (segment.index >= next_expected_index_) reordered_input_.emplace(segment.index, segment.data);
  while (const auto entry = reordered_input_.extract(next_expected_index_)) {
    ++next_expected_index_;
    has_received_fin_ = entry.mapped().empty();
    if (!has_received_fin_) input_.push_back(std::move(entry.mapped()));
  }
  NotifyWaiters();
}

void SimulatedSocket::HandleAcknowledgement(const Segment& received_segment, uint64_t next_expected_index) {
  const uint64_t previous_delivered_length = delivered_length_;
  bool has_loss = false;
  for (Segment& segment : segments_) {
    if (segment.is_acknowledged) continue;
    if (segment.index < next_expected_index || segment.index == received_segment.index) {
      segment.is_acknowledged = true;
      delivered_length_ += segment.data.size();
      RemoveFromFlight(segment);
    } else if (segment.is_in_flight && segment.transmission_index < received_segment.transmission_index) {
      has_loss = true;
      RemoveFromFlight(segment);
    }
  }
  for (; !segments_.empty() && segments_.front().is_acknowledged; segments_.pop_front()) {
    acknowledged_length_ += segments_.front().data.size();
  }
  window_.RecordAcknowledgement(delivered_length_ - previous_delivered_length,
                                delivered_length_ - received_segment.prior_delivered_length,
                                simulator_.Now() - received_segment.send_time);
  if (has_loss) window_.RecordLoss(simulator_.Now());
  timeout_count_ = 0;
  retransmission_time_ = TimePoint::max();
  Transmit();
}

void SimulatedSocket::RemoveFromFlight(Segment& segment) {
  if (std::exchange(segment.is_in_flight, false)) flight_length_ -= segment.data.size();
}

void SimulatedSocket::RestartRetransmissionTimer() {
  if (segments_.empty()) return;
  const int linear_count = sent_length_ - acknowledged_length_ < kThinStreamLength ? kLinearTimeoutCount : 0;
  Duration timeout = (window_.smoothed_round_trip() + kMinRetransmissionTimeout) *
                     (1 << std::clamp(timeout_count_ - 1 - linear_count, 0, 10));
  if (timeout_count_ == 0 && flight_length_ > kMaxPacketPayload) {
    timeout = (2 * window_.smoothed_round_trip()) + kMinProbeTimeout;
  }
  retransmission_time_ = simulator_.Now() + std::min(timeout, kMaxRetransmissionTimeout);
  ScheduleTimerEvent();
}

void SimulatedSocket::ScheduleTimerEvent() {
  if (retransmission_time_ >= timer_event_time_) return;
  timer_event_time_ = retransmission_time_;
  Schedule(timer_event_time_ - simulator_.Now(), [this] {
    if (simulator_.Now() != timer_event_time_) return;
    timer_event_time_ = TimePoint::max();
    simulator_.Now() < retransmission_time_ ? ScheduleTimerEvent() : HandleRetransmissionTimeout();
  });
}

void SimulatedSocket::HandleRetransmissionTimeout() {
  retransmission_time_ = TimePoint::max();
  const auto last_in_flight = std::ranges::find(segments_.rbegin(), segments_.rend(), true, &Segment::is_in_flight);
  // A segment that this host still holds, or has refused, is tried again without backoff.
  if (locally_queued_count_ > 0 || last_in_flight == segments_.rend()) return Transmit();
  if (is_closed_ && timeout_count_ == kMaxOrphanTimeoutCount) return DiscardOutput();
  if (timeout_count_++ == 0) {
    SendSegment(*last_in_flight);
  } else {
    for (Segment& segment : segments_) RemoveFromFlight(segment);
    window_.RecordTimeout(simulator_.Now());
  }
  Transmit();
}

void SimulatedSocket::DiscardOutput() {
  output_.clear();
  segments_.clear();
  flight_length_ = 0;
}

void SimulatedSocket::Fail(const std::string& message) {
  error_ = Error{ErrorCode::kUnavailable, message};
  DiscardOutput();
  NotifyWaiters();
}

void SimulatedSocket::NotifyWaiters() {
  if (on_readable_ && (error_ || has_received_fin_ || !input_.empty())) std::exchange(on_readable_, nullptr)();
  if (on_writable_ && (error_ || (is_established_ && GetUnsentLength() <= host_.max_unsent_length / 2)))
    std::exchange(on_writable_, nullptr)();
}

}  // namespace stripecast
