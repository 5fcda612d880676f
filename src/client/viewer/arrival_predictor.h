#pragma once

#include <optional>
#include <vector>

#include "client/viewer/arrival_model.h"
#include "client/viewer/downlink_estimator.h"
#include "client/viewer/group_links.h"
#include "client/viewer/stream_state.h"
#include "client/viewer/unit_assembler.h"

namespace stripecast {

// Collects the inputs of arrival_model.h: the downlink's rate, and what has arrived of the next units. Not thread-safe.
class ArrivalPredictor {
 public:
  // The referents must outlive the predictor. See SessionOptions for `silence_timeout`.
  ArrivalPredictor(const StreamState& state, UnitAssembler& assembler, const GroupLinks& links,
                   Duration silence_timeout)
      : state_(state), assembler_(assembler), links_(links), silence_timeout_(silence_timeout) {}

  void HandleSeek() { downlink_.HandleSeek(); }
  void BeginTransfer(SlotIndex sender, const proto::UnitSlice& first_slice, TimePoint now);
  // Call after each slice, which has ended at `end_offset` of its unit.
  void RecordSlice(SlotIndex sender, size_t end_offset, TimePoint now);
  void EndTransfer(SlotIndex sender, TimePoint now);

  // Tells the assembler what has arrived of the incomplete slices.
  void RecordPartialSlices() const;
  // Returns the missing units that fit in the buffer, and the next two.
  [[nodiscard]] std::vector<MissingUnit> ListMissingUnits(TimePoint now) const;
  // Returns what `sender` has yet to send of `unit`, which may exceed what is missing; 0 if it is not sending that
  // unit.
  [[nodiscard]] size_t GetUnsentLength(UnitIndex unit, SlotIndex sender) const;
  // Returns when the latest transfer of `sender` began.
  [[nodiscard]] TimePoint GetTransferStartTime(SlotIndex sender) const { return transfer_starts_[sender].time; }
  [[nodiscard]] double GetDownlinkRate() const { return downlink_.bytes_per_second(); }
  // Returns whether slow starts and the repair of losses take a large part of a unit's time.
  [[nodiscard]] bool IsLongPath() const;
  // Returns whether the transfer of `sender` has so far been no slower than a slow start and the repair of losses on a
  // long path explain.
  [[nodiscard]] bool IsLimitedByPath(SlotIndex sender, TimePoint now) const;
  // Returns the time that a slow start on a long path leaves the downlink idle; zero on a short path.
  [[nodiscard]] Duration GetSlowStartLoss() const;
  // Returns for how long the transfer of `unit` may overlap with the previous one, because it is still in a slow start.
  [[nodiscard]] Duration GetRampUpTime(UnitIndex unit) const;
  // Returns the time in which a healthy node answers a probe.
  [[nodiscard]] Duration GetProbeTimeout() const;

 private:
  struct TransferStart {
    UnitIndex unit = 0;
    size_t length = 0;
    TimePoint due_time;
    TimePoint time;
    size_t payload_byte_count = 0;  // Of all senders.
    size_t sender_byte_count = 0;
    bool is_connection_new = false;
    size_t middle_offset = 0;
    // When the last slice arrived, and the payload of all senders by then.
    std::pair<TimePoint, size_t> last_slice;
    // The same before the transfer passed middle_offset, or before a loss that held it up shortly before that.
    std::optional<std::pair<TimePoint, size_t>> middle;
  };

  [[nodiscard]] size_t CountPayloadBytes() const;

  const StreamState& state_;
  UnitAssembler& assembler_;
  const GroupLinks& links_;
  Duration silence_timeout_;
  DownlinkEstimator downlink_;
  std::array<TransferStart, kMaxGroupSize> transfer_starts_;
};

}  // namespace stripecast
