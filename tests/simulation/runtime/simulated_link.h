#pragma once

#include <deque>

#include "tests/simulation/runtime/simulator.h"

namespace stripecast {

constexpr size_t kMaxPacketPayload = 1448;

struct QueueOptions {
  Duration max_delay = 1h;  // A packet that would wait longer is dropped. The queue holds at least two full packets.
  Duration burst{};         // A shaper passes this much of its rate at once.
};

// One direction of a link, behind a drop-tail queue.
class SimulatedLink {
 public:
  // The referents must outlive the link, and may change at any time.
  SimulatedLink(const double& mbit, const QueueOptions& options) : mbit_(mbit), options_(options) {}

  // Runs `on_sent` once the packets with `payload_length` bytes have crossed the link, possibly inside this call.
  // Returns false if they are dropped.
  bool Enqueue(Simulator& simulator, size_t payload_length, Callback<> on_sent);

  // Includes the packets' headers.
  [[nodiscard]] double sent_byte_count() const { return sent_byte_count_; }

 private:
  struct Entry {
    double length = 0;
    Callback<> on_sent;
  };

  [[nodiscard]] double GetByteRate() const { return mbit_ * 1e6 / 8; }
  // Occupies the link with `length` bytes, and returns the time until they have left.
  Duration Reserve(TimePoint now, double length);
  void SendFirstEntry(Simulator& simulator, Duration delay);

  const double& mbit_;
  const QueueOptions& options_;
  std::deque<Entry> queue_;
  double queued_byte_count_ = 0;
  double sent_byte_count_ = 0;
  double idle_time_s_ = 0;
};

}  // namespace stripecast
