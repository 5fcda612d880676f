#include "client/viewer/arrival_predictor.h"

namespace stripecast {
namespace {

// Until the downlink is measured, a unit is assumed to take this multiple of its duration, so that the first unit of a
// slow viewer is not mistaken for that of a slow node.
constexpr double kInitialTransferTimeRatio = 2;

}  // namespace

void ArrivalPredictor::BeginTransfer(SlotIndex sender, const proto::UnitSlice& first_slice, TimePoint now) {
  transfer_starts_[sender] = {std::min(state_.GetReleaseTime(first_slice.unit()), now), now, CountPayloadBytes()};
  max_unit_length_ = std::max(max_unit_length_, first_slice.unit_length());
  for (const uint32_t length : first_slice.following_unit_lengths())
    max_unit_length_ = std::max(max_unit_length_, length);
}

void ArrivalPredictor::EndTransfer(SlotIndex sender, TimePoint now) {
  const TransferStart& start = transfer_starts_[sender];
  downlink_.AddSample(CountPayloadBytes() - start.payload_byte_count, now - start.time, now - start.due_time);
}

void ArrivalPredictor::RecordPartialSlices() const {
  if (assembler_.transfers().empty()) return;
  for (SlotIndex slot = 0; slot < links_.group_size(); ++slot) {
    assembler_.RecordPartialSlice(slot, links_.GetActivity(slot).partial_slice_length);
  }
}

std::vector<MissingUnit> ArrivalPredictor::ListMissingUnits(TimePoint now) const {
  RecordPartialSlices();
  const Timeline& timeline = state_.timeline();
  const Duration playhead = state_.GetPlayhead(now);
  std::vector<MissingUnit> units;
  int unreleased_count = 0;
  for (UnitIndex index = assembler_.next_unit(); index < timeline.unit_count() && unreleased_count < 2; ++index) {
    if (assembler_.HasArrived(index)) continue;
    MissingUnit& unit = units.emplace_back(MissingUnit{
        .index = index,
        .has_begun = assembler_.transfers().contains(index),
        .is_withheld = state_.schedule().is_ramping_up() && index >= state_.schedule().startup_end_unit() &&
                       timeline.GetStartTime(index) < timeline.GetStartTime(state_.seek_target()) + kViewerBuffer,
        .time_to_release = std::max(state_.planner().GetReleaseTime(index) - playhead, Duration::zero()),
        .time_to_deadline = state_.planner().GetDeadline(index) - playhead});
    if (unit.time_to_release > Duration::zero()) ++unreleased_count;

    const uint32_t length = state_.GetUnitLength(index);
    if (length <= assembler_.GetReceivedLength(index)) continue;
    unit.missing_length = length - assembler_.GetReceivedLength(index);
    const auto missing_length = static_cast<double>(unit.missing_length);
    const double real_time_s = ToSeconds(timeline.GetDuration(index)) * missing_length / length;
    const double measured_s =
        GetDownlinkRate() > 0 ? missing_length / GetDownlinkRate() : kInitialTransferTimeRatio * real_time_s;
    // The slowest sufficient downlink carries a unit in real time.
    const double cautious_s = std::max(measured_s, real_time_s);
    unit.transfer_time = FromSeconds(downlink_.CanPredict(length) ? measured_s : cautious_s);
    unit.max_transfer_time = downlink_.is_conclusive() ? unit.transfer_time : FromSeconds(cautious_s);
  }
  return units;
}

Duration ArrivalPredictor::GetPathTime() const {
  return links_.handshake_time() + FromSeconds(max_unit_length_ / std::max(GetDownlinkRate(), 1.0));
}

Duration ArrivalPredictor::GetProbeTimeout() const {
  // A handshake takes two or three round trips, or longer if the nodes were busy.
  return (silence_timeout_ + std::min(links_.handshake_time(), silence_timeout_)) / 2;
}

size_t ArrivalPredictor::CountPayloadBytes() const {
  size_t byte_count = 0;
  for (SlotIndex slot = 0; slot < links_.group_size(); ++slot)
    byte_count += links_.GetActivity(slot).payload_byte_count;
  return byte_count;
}

}  // namespace stripecast
