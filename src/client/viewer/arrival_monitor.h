#pragma once

#include <array>
#include <optional>
#include <span>

#include "base/ids.h"
#include "base/time.h"

namespace stripecast {

// What a viewer has seen of one slot.
struct SlotActivity {
  TimePoint silent_since;  // Its last message, or the end of the delay that it announced.
  TimePoint last_payload_time;
  TimePoint owed_since = TimePoint::max();  // When the slot should have started its first missing unit.
  TimePoint unavoidable_delay_end_time;     // See proto::NodeMessage::is_delay_unavoidable.
  size_t partial_slice_length = 0;          // What has arrived of an incomplete slice.
  std::optional<TimePoint> deadline;        // Of its first missing unit, while the stream plays.
};

// How far the transfer of a unit has come; all zero before its first slice.
struct TransferProgress {
  TimePoint start_time;
  size_t received_length = 0;
  size_t length = 0;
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
  // `wait` is the time from a seek to the arrival of its latest unit.
  void set_startup_wait(Duration wait) { startup_wait_ = wait; }
  void set_following_unit_length(size_t length) { following_unit_length_ = length; }
  void RecordTransfer(size_t length, Duration duration);
  // Call for each complete slice, whether or not it is of use.
  void RecordPayload(size_t length) { received_length_ += length; }
  // Call for each unit that arrives after the first frame, with the time that remains until its deadline.
  void RecordSlack(Duration slack);
  // Call when the first missing unit has arrived.
  void RecordProgress(TimePoint now);
  // The first sample may come from a slow node. Until a second one or RecordLateSender, the downlink is therefore
  // assumed to carry half of `bytes_per_second`.
  void SetBitrate(double bytes_per_second);
  void RecordLateSender() { has_had_late_sender_ = true; }

  // Returns the time from which `slot` counts as silent if nothing more arrives. The group reports a dead node
  // sooner, so while the slack allows it, this leaves time for TCP to recover from repeated loss on one connection.
  [[nodiscard]] TimePoint GetSilenceTime(std::span<const SlotActivity> slots, SlotIndex slot) const;

  // The last resort against a slow node that its group does not suspect. Returns the time from which `slot` counts as
  // too slow for the first missing unit: when only a reconstruction can still meet `deadline`, the downlink does not
  // explain the delay, the unit is later than those before it, and `transfer` is not about to complete.
  [[nodiscard]] TimePoint GetLateTime(std::span<const SlotActivity> slots, SlotIndex slot,
                                      const TransferProgress& transfer, TimePoint deadline) const;

  // Returns whether the latest unit arrived long after its release.
  [[nodiscard]] bool WasLastUnitDelayed() const;
  // See StreamSession::GetFailoverBudget.
  [[nodiscard]] Duration GetFailoverBudget(uint32_t hop_count) const;
  // See proto::Schedule::transfer_margin_ms.
  [[nodiscard]] Duration GetTransferMargin() const;

 private:
  struct Sample {
    size_t length = 0;
    double seconds_per_byte = 0;
  };

  // Returns from when a new transfer would finish before the rest of `transfer` does at its mean rate so far.
  [[nodiscard]] TimePoint GetRestartTime(const TransferProgress& transfer) const;
  [[nodiscard]] Duration GetSilenceTimeout() const;
  [[nodiscard]] Duration GetLastResortSlack() const;
  // A `length` of 0 stands for the longest unit that is known.
  [[nodiscard]] Duration EstimateTransferTime(size_t length) const;

  Duration silence_timeout_;
  Duration handshake_time_{};
  Duration sender_backlog_{};
  Duration startup_wait_{};
  size_t following_unit_length_ = 0;
  TimePoint progress_time_;
  size_t received_length_ = 0;  // Since progress_time_.
  double media_seconds_per_byte_ = 1;
  bool has_had_late_sender_ = false;
  std::array<Sample, 3> samples_;
  size_t sample_count_ = 0;
  std::array<Duration, 3> recent_slacks_{Duration::max(), Duration::max(), Duration::max()};
};

}  // namespace stripecast
