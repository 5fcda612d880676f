#include "tests/simulation/runtime/simulated_link.h"

#include <algorithm>

namespace stripecast {
namespace {

constexpr size_t kHeaderLength = 66;
constexpr double kMinQueueLength = 2 * (kMaxPacketPayload + kHeaderLength);

}  // namespace

bool SimulatedLink::Enqueue(Simulator& simulator, size_t payload_length, Callback<> on_sent) {
  const size_t packet_count = std::max<size_t>(1, (payload_length + kMaxPacketPayload - 1) / kMaxPacketPayload);
  const auto length = static_cast<double>(payload_length + (packet_count * kHeaderLength));
  if (queue_.empty()) {
    const Duration delay = Reserve(simulator.Now(), length);
    if (delay <= Duration::zero()) {
      on_sent();
      return true;
    }
    SendFirstEntry(simulator, delay);
  } else if (queued_byte_count_ + length > std::max(kMinQueueLength, GetByteRate() * ToSeconds(options_.max_delay))) {
    return false;
  }
  queued_byte_count_ += length;
  queue_.push_back({length, std::move(on_sent)});
  return true;
}

Duration SimulatedLink::Reserve(TimePoint now, double length) {
  const double now_s = ToSeconds(now.time_since_epoch());
  sent_byte_count_ += length;
  idle_time_s_ = std::max(idle_time_s_, now_s) + (length / GetByteRate());
  return FromSeconds(idle_time_s_ - now_s) - options_.burst;
}

void SimulatedLink::SendFirstEntry(Simulator& simulator, Duration delay) {
  simulator.Schedule(delay, [this, &simulator] {
    Entry entry = std::move(queue_.front());
    queue_.pop_front();
    queued_byte_count_ -= entry.length;
    if (!queue_.empty()) SendFirstEntry(simulator, Reserve(simulator.Now(), queue_.front().length));
    entry.on_sent();
  });
}

}  // namespace stripecast
