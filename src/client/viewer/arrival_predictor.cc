#include "client/viewer/arrival_predictor.h"

namespace stripecast {
namespace {

// Until the downlink is measured, a unit is assumed to take this multiple of its duration, so that the first unit of a
// slow viewer is not mistaken for that of a slow node.
constexpr double kInitialTransferTimeRatio = 2;
// On such a path, a transfer's second half is measured if it has this share of the bytes.
constexpr Duration kLongHandshakeTime = 200ms;
constexpr double kMinLateShare = 0.25;
// A handshake takes two or three round trips, and a slow start about six.
constexpr int kSlowStartHandshakeCount = 3;
constexpr Duration kMaxSlowStartTime = 2s;
constexpr Duration kMaxRampUpTime = 1500ms;
// Losses may stretch a transfer by this factor, and their repair hold it up for two round trips.
constexpr double kRepairTolerance = 1.3;
constexpr Duration kMaxRepairTime = 800ms;

}  // namespace

void ArrivalPredictor::BeginTransfer(SlotIndex sender, const proto::UnitSlice& first_slice, TimePoint now) {
  transfer_starts_[sender] = {first_slice.unit(),
                              first_slice.unit_length() - first_slice.offset(),
                              std::min(state_.GetReleaseTime(first_slice.unit()), now),
                              now,
                              CountPayloadBytes(),
                              links_.GetActivity(sender).payload_byte_count,
                              links_.GetActivity(sender).connection_byte_count < first_slice.unit_length() / 2,
                              (size_t{first_slice.offset()} + first_slice.unit_length()) / 2,
                              {now, CountPayloadBytes()}};
}

void ArrivalPredictor::RecordSlice(SlotIndex sender, size_t end_offset, TimePoint now) {
  TransferStart& start = transfer_starts_[sender];
  // The bytes behind a lost packet appear all at once, and would otherwise count without their time.
  const bool follows_gap =
      end_offset >= start.middle_offset / 2 && now - start.last_slice.first > links_.handshake_time() / 4;
  if (!start.middle && (end_offset >= start.middle_offset || follows_gap)) start.middle = start.last_slice;
  start.last_slice = {now, CountPayloadBytes()};
}

void ArrivalPredictor::EndTransfer(SlotIndex sender, TimePoint now) {
  const TransferStart& start = transfer_starts_[sender];
  const size_t byte_count = CountPayloadBytes() - start.payload_byte_count;
  Duration receive_time = now - start.time;
  // Each connection has its own slow start, which says nothing about the downlink. It leaves that idle for others.
  const size_t late_count = start.middle ? CountPayloadBytes() - start.middle->second : 0;
  if (IsLongPath() && start.is_connection_new &&
      static_cast<double>(late_count) > kMinLateShare * static_cast<double>(byte_count)) {
    const double late_share = static_cast<double>(late_count) / static_cast<double>(byte_count);
    receive_time = std::min(receive_time, FromSeconds(ToSeconds(now - start.middle->first) / late_share));
  }
  downlink_.AddSample(byte_count, receive_time, now - start.due_time);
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
        .time_to_deadline = state_.timeline().GetStartTime(index) - playhead});
    if (unit.time_to_release > Duration::zero()) ++unreleased_count;

    const uint32_t length = state_.GetUnitLength(index);
    if (length <= assembler_.GetReceivedLength(index)) continue;
    unit.missing_length = length - assembler_.GetReceivedLength(index);
    const auto missing_length = static_cast<double>(unit.missing_length);
    const double real_time_s = ToSeconds(timeline.GetDuration(index)) * missing_length / length;
    unit.missing_duration = FromSeconds(real_time_s);
    const double measured_s =
        GetDownlinkRate() > 0 ? missing_length / GetDownlinkRate() : kInitialTransferTimeRatio * real_time_s;
    // The slowest sufficient downlink carries a unit in real time.
    const double cautious_s = std::max(measured_s, real_time_s);
    unit.transfer_time = FromSeconds(downlink_.CanPredict(length) ? measured_s : cautious_s);
    // A shaper's burst can have any length, and once the clock runs, an overestimate would cause a stall.
    const bool is_trusted = downlink_.is_conclusive() && state_.schedule().state() == proto::Schedule::STARTING;
    unit.max_transfer_time = is_trusted ? unit.transfer_time : FromSeconds(cautious_s);
  }
  return units;
}

size_t ArrivalPredictor::GetUnsentLength(UnitIndex unit, SlotIndex sender) const {
  const TransferStart& start = transfer_starts_[sender];
  const size_t sent_length = links_.GetActivity(sender).payload_byte_count - start.sender_byte_count;
  return start.unit == unit ? start.length - std::min(sent_length, start.length) : 0;
}

bool ArrivalPredictor::IsLongPath() const { return links_.handshake_time() > kLongHandshakeTime; }

bool ArrivalPredictor::IsLimitedByPath(SlotIndex sender, TimePoint now) const {
  if (!IsLongPath()) return false;
  const TransferStart& start = transfer_starts_[sender];
  const Duration slow_start_time = std::min(kSlowStartHandshakeCount * links_.handshake_time(), kMaxSlowStartTime);
  if (start.is_connection_new && now - start.time < slow_start_time) return true;
  if (GetDownlinkRate() == 0) return false;
  const auto byte_count = static_cast<double>(links_.GetActivity(sender).payload_byte_count - start.sender_byte_count);
  const Duration idle_time = now - start.time - FromSeconds(kRepairTolerance * byte_count / GetDownlinkRate());
  return idle_time <
         std::min(links_.handshake_time(), kMaxRepairTime) + (start.is_connection_new ? GetSlowStartLoss() : 0s);
}

Duration ArrivalPredictor::GetSlowStartLoss() const {
  return IsLongPath() ? std::min(kSlowStartHandshakeCount * links_.handshake_time(), kMaxSlowStartTime) * 2 / 3 : 0s;
}

Duration ArrivalPredictor::GetRampUpTime(UnitIndex unit) const {
  if (GetSlowStartLoss() == 0s || unit >= state_.timeline().unit_count()) return 0s;
  const size_t byte_count = links_.GetActivity(state_.planner().PlanUnit(unit).sender).connection_byte_count;
  // The last round trips of a slow start carry too much to share a queue with another unit.
  if (byte_count >= state_.GetUnitLength(unit) / 2) return 0s;
  return std::max(GetSlowStartLoss() * 3 / 4, std::min(links_.handshake_time() * 9 / 8, kMaxRampUpTime));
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
