#pragma once

#include <memory>
#include <optional>
#include <string>

#include "io/transport.h"
#include "tests/simulation/runtime/simulated_host.h"

namespace stripecast {

// The kernel's side of one end of a TCP connection, which keeps working while its process is paused and sends its
// remaining bytes after it is closed.
//
// Each socket has one segment at a time in the queues of the two hosts' links, so connections share a link fairly.
// During a partition it retransmits with exponential backoff; if only acknowledgements are lost, it first sends one
// congestion window.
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

  [[nodiscard]] Congestion GetCongestion() const;

 private:
  [[nodiscard]] Duration DrawDelay() const;
  // Keeps the socket alive until `function` has run.
  void Schedule(Duration delay, auto function);
  void Transmit();
  void TransmitAfter(Duration delay);
  void SendSegment();
  void DeliverSegment(const std::string& segment);
  void Fail(const std::string& message);
  void NotifyWaiters();

  Simulator& simulator_;
  SimulatedHost& host_;
  SimulatedHost& peer_host_;
  std::weak_ptr<SimulatedSocket> peer_;
  bool is_established_ = false;
  bool is_closed_ = false;
  std::optional<Error> error_;

  std::string input_;
  bool has_received_fin_ = false;
  Callback<> on_readable_;

  std::string output_;
  bool needs_fin_ = false;
  bool is_transmit_scheduled_ = false;
  TimePoint next_transmit_time_;
  TimePoint last_arrival_time_;
  int unacknowledged_segment_count_ = 0;
  Duration retransmission_timeout_{};
  Callback<> on_writable_;
};

}  // namespace stripecast
