#pragma once

#include <array>
#include <span>

#include "base/ids.h"
#include "base/time.h"

namespace stripecast {

// What a viewer has seen of one slot.
struct SlotActivity {
  TimePoint silent_since;  // Its last message, or the end of the delay that it announced.
  TimePoint last_payload_time;
  TimePoint owed_since = TimePoint::max();  // When the slot should have started its first missing unit.
  TimePoint announced_time;                 // The end of the last non-zero delay that it announced.
};

// Judges whether a missing unit is the fault of its sender. A node that is working on a unit keeps announcing it, so
// silence is a fault and lateness alone is not. No time counts against a slot while other slots' data occupies the
// viewer's downlink. It does no I/O. Not thread-safe.
class ArrivalMonitor {
 public:
  explicit ArrivalMonitor(Duration silence_timeout) : silence_timeout_(silence_timeout) {}

  // `handshake_time` is that of the fastest subscription: two or three round trips.
  void set_handshake_time(Duration handshake_time) { handshake_time_ = handshake_time; }
  void set_sender_backlog(Duration backlog) { sender_backlog_ = backlog; }
  void RecordTransfer(size_t length, Duration duration);

  // Returns the time from which `slot` counts as silent if nothing more arrives.
  [[nodiscard]] TimePoint GetSilenceTime(std::span<const SlotActivity> slots, SlotIndex slot) const;

  // The last resort against a slow node that its group does not suspect. Returns the time from which `slot` counts as
  // too slow for a unit of `length` bytes (0 if unknown): when only a reconstruction can still meet `deadline`, and the
  // downlink could long since have carried the unit.
  [[nodiscard]] TimePoint GetLateTime(std::span<const SlotActivity> slots, SlotIndex slot, size_t length,
                                      TimePoint deadline) const;

  // See StreamSession::GetFailoverBudget.
  [[nodiscard]] Duration GetFailoverBudget(uint32_t hop_count) const;

 private:
  struct Sample {
    size_t length = 0;
    double seconds_per_byte = 0;
  };

  [[nodiscard]] Duration GetSilenceTimeout() const;
  [[nodiscard]] Duration EstimateTransferTime(size_t length) const;

  Duration silence_timeout_;
  Duration handshake_time_{};
  Duration sender_backlog_{};
  std::array<Sample, 3> samples_;
  size_t sample_count_ = 0;
};

}  // namespace stripecast
