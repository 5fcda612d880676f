#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "io/net/transport.h"
#include "tests/simulation/runtime/congestion_window.h"
#include "tests/simulation/runtime/simulated_host.h"

namespace stripecast {

// The kernel's side of one end of a TCP connection, which keeps working while its process is paused and sends its
// remaining bytes after it is closed.
//
// A segment stands for the packets of about 2 ms, which are queued and dropped together. As in Linux, a segment is lost
// once a later one is acknowledged; otherwise a tail loss probe and then timeouts with exponential backoff recover it.
// Acknowledgements use no capacity, and only partitions drop them. The window counts bytes, not packets, so short
// messages still leave after a timeout.
class SimulatedSocket : public std::enable_shared_from_this<SimulatedSocket> {
 public:
  SimulatedSocket(Simulator& simulator, SimulatedHost& host, SimulatedHost& peer_host)
      : simulator_(simulator), host_(host), peer_host_(peer_host) {}

  void Connect(uint32_t port, Duration retry_delay = 1s);
  Result<size_t> Read(std::span<const MutableByteSpan> destinations);
  Result<size_t> Write(std::span<const ByteSpan> sources);
  void Close();

  // Each callback runs once, possibly inside this call.
  void WaitReadable(Callback<> on_ready);
  void WaitWritable(Callback<> on_ready);

  [[nodiscard]] SendStatistics GetSendStatistics() const;
  void set_max_bytes_per_second(double bytes_per_second) { max_bytes_per_second_ = bytes_per_second; }

 private:
  struct Segment {
    uint64_t index = 0;
    Buffer data;  // Empty for the FIN.
    // Of the latest transmission.
    uint64_t transmission_index = 0;
    TimePoint send_time;
    uint64_t prior_delivered_length = 0;
    bool is_in_flight = false;
    bool is_acknowledged = false;
  };

  [[nodiscard]] Duration DrawDelay() const;
  // Keeps the socket alive until `function` has run.
  void Schedule(Duration delay, auto function);
  [[nodiscard]] size_t GetReceiveWindow() const;
  [[nodiscard]] size_t GetUnsentLength() const { return written_length_ - sent_length_; }

  void Transmit();
  // Returns the first segment that is lost or was never sent, or nullptr.
  Segment* PrepareSegment();
  // Returns false if the host's queue has reported a drop.
  bool SendSegment(Segment& segment);
  void ForwardSegment(const Segment& segment);
  void DeliverSegment(const Segment& segment);
  void ReceiveSegment(const Segment& segment);
  void HandleAcknowledgement(const Segment& received_segment, uint64_t next_expected_index);
  void RemoveFromFlight(Segment& segment);

  void RestartRetransmissionTimer();
  void ScheduleTimerEvent();
  void HandleRetransmissionTimeout();
  void DiscardOutput();
  void Fail(const std::string& message);
  void NotifyWaiters();

  Simulator& simulator_;
  SimulatedHost& host_;
  SimulatedHost& peer_host_;
  std::weak_ptr<SimulatedSocket> peer_;
  bool is_established_ = false;
  bool is_closed_ = false;
  std::optional<Error> error_;

  std::deque<Buffer> input_;
  std::map<uint64_t, Buffer> reordered_input_;  // By index.
  uint64_t next_expected_index_ = 0;
  uint64_t read_length_ = 0;
  bool has_received_fin_ = false;
  Callback<> on_readable_;

  std::deque<Buffer> output_;     // Not yet cut into segments.
  std::deque<Segment> segments_;  // From the first that is unacknowledged.
  uint64_t segment_count_ = 0;
  uint64_t transmission_count_ = 0;
  uint64_t written_length_ = 0;
  uint64_t sent_length_ = 0;
  uint64_t retransmitted_length_ = 0;
  uint64_t acknowledged_length_ = 0;
  uint64_t delivered_length_ = 0;  // Also out of order.
  size_t flight_length_ = 0;
  int locally_queued_count_ = 0;
  bool is_waiting_for_window_ = false;
  bool is_pacing_ = false;
  CongestionWindow window_;
  double max_bytes_per_second_ = 0;  // 0 is unlimited.
  TimePoint last_arrival_time_;
  TimePoint retransmission_time_ = TimePoint::max();
  TimePoint timer_event_time_ = TimePoint::max();
  int timeout_count_ = 0;  // Since the last acknowledgement; the first is the tail loss probe.
  Callback<> on_writable_;
};

}  // namespace stripecast
