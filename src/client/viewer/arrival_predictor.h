#pragma once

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

  void BeginTransfer(SlotIndex sender, const proto::UnitSlice& first_slice, TimePoint now);
  void EndTransfer(SlotIndex sender, TimePoint now);

  // Tells the assembler what has arrived of the incomplete slices.
  void RecordPartialSlices() const;
  // Returns the missing units that fit in the buffer, and the next two.
  [[nodiscard]] std::vector<MissingUnit> ListMissingUnits(TimePoint now) const;
  [[nodiscard]] double GetDownlinkRate() const { return downlink_.bytes_per_second(); }
  // Returns the time of a handshake plus the transfer of the longest unit so far.
  [[nodiscard]] Duration GetPathTime() const;
  // Returns the time in which a healthy node answers a probe.
  [[nodiscard]] Duration GetProbeTimeout() const;

 private:
  struct TransferStart {
    TimePoint due_time;
    TimePoint time;
    size_t payload_byte_count = 0;
  };

  [[nodiscard]] size_t CountPayloadBytes() const;

  const StreamState& state_;
  UnitAssembler& assembler_;
  const GroupLinks& links_;
  Duration silence_timeout_;
  DownlinkEstimator downlink_;
  std::array<TransferStart, kMaxGroupSize> transfer_starts_;
  uint32_t max_unit_length_ = 0;
};

}  // namespace stripecast
