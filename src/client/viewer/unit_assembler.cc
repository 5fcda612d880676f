#include "client/viewer/unit_assembler.h"

#include "base/xor.h"
#include "layout/manifest.h"

namespace stripecast {

void UnitAssembler::Restart(UnitIndex first_unit) {
  next_unit_ = first_unit;
  transfers_.clear();
  prefix_ = {};
}

Buffer UnitAssembler::BeginSlice(SlotIndex sender, const proto::UnitSlice& slice, size_t length, TimePoint now) {
  const UnitIndex unit = slice.unit();
  if (HasArrived(unit)) return {};
  if (slice.offset() == 0) {
    const UnitRange xor_units{slice.xor_begin(), slice.xor_end()};
    const bool is_usable = xor_units == planner_.PlanUnit(unit).xor_units || xor_units == UnitRange{unit, unit + 1};
    if (!IsExpectedSender(unit, sender) || !is_usable || slice.unit_length() < length ||
        slice.unit_length() > kMaxUnitLength) {
      return {};
    }
    DiscardIf([&](UnitIndex index, const Transfer& other) { return index == unit && other.sender == sender; });
    transfers_.emplace(unit, Transfer{.sender = sender,
                                      .xor_units = xor_units,
                                      .expected_checksum = slice.unit_checksum(),
                                      .data = Buffer::Allocate(slice.unit_length()),
                                      .start_time = now});
  }
  const Transfer* const transfer = FindTransfer(unit, sender);
  if (transfer == nullptr || transfer->received_length != slice.offset() ||
      length > transfer->data.size() - slice.offset()) {
    return {};
  }
  return transfer->data.Slice(slice.offset(), length);
}

const UnitAssembler::Transfer* UnitAssembler::FinishSlice(const proto::UnitSlice& slice, const Buffer& payload,
                                                          TimePoint now) {
  const auto [begin, end] = transfers_.equal_range(slice.unit());
  const auto entry = std::find_if(begin, end, [&](const auto& candidate) {
    return payload.span().data() == candidate.second.data.span().subspan(candidate.second.received_length).data();
  });
  if (entry == end) return nullptr;
  Transfer& transfer = entry->second;
  if (transfer.xor_units.end - transfer.xor_units.begin == 1) {
    transfer.received_checksum = ComputeChecksum(payload.span(), transfer.received_checksum);
  }
  transfer.received_length += payload.size();
  transfer.arrival_time = now;
  if (transfer.IsComplete()) {
    DiscardIf([&](UnitIndex unit, const Transfer& other) { return unit == slice.unit() && &other != &transfer; });
  }
  return &transfer;
}

std::optional<ReceivedUnit> UnitAssembler::PopUnit() {
  if (!HasArrived(next_unit_)) return std::nullopt;
  Transfer& transfer = transfers_.find(next_unit_)->second;
  const bool needs_prefix = transfer.xor_units.begin < next_unit_;
  const bool needs_next_unit = transfer.xor_units.end > next_unit_ + 1;
  if (needs_next_unit) {
    if (!HasArrived(next_unit_ + 1)) return std::nullopt;
    const Transfer& following = transfers_.find(next_unit_ + 1)->second;
    // After a change of the excluded slot, each of the two payloads may need the other unit.
    if (following.xor_units != UnitRange{next_unit_ + 1, next_unit_ + 2}) {
      const bool is_planned = planner_.PlanUnit(next_unit_).xor_units == transfer.xor_units;
      Discard(is_planned ? next_unit_ + 1 : next_unit_);
      return std::nullopt;
    }
    XorBytes(transfer.data.span(), following.data.span(), transfer.data.mutable_span());
    transfer.arrival_time = std::max(transfer.arrival_time, following.arrival_time);
  }
  if (needs_prefix) XorBytes(transfer.data.span(), prefix_.span(), transfer.data.mutable_span());

  ReceivedUnit unit{
      .index = next_unit_,
      .data = transfer.data,
      .checksum = needs_prefix || needs_next_unit ? ComputeChecksum(transfer.data.span()) : transfer.received_checksum,
      .arrival_time = transfer.arrival_time,
      .is_reconstructed = transfer.sender != planner_.GetStoringSlot(next_unit_)};
  if (unit.checksum != transfer.expected_checksum) {
    if (needs_next_unit) Discard(next_unit_ + 1, /*is_corrupt=*/true);
    Discard(next_unit_, /*is_corrupt=*/true);
    return std::nullopt;
  }
  transfers_.erase(next_unit_++);
  AddToPrefix(unit.index, unit.data);
  return unit;
}

void UnitAssembler::Discard(UnitIndex unit, bool is_corrupt) {
  DiscardIf([unit](UnitIndex index, const Transfer& /*transfer*/) { return index == unit; }, is_corrupt);
}

void UnitAssembler::DiscardAbandonedTransfers(SlotMask failed_slots) {
  DiscardIf([&](UnitIndex unit, const Transfer& transfer) {
    if (transfer.IsComplete()) return ConflictsWithPlan(unit, transfer.xor_units);
    return HasSlot(failed_slots, transfer.sender) || !IsExpectedSender(unit, transfer.sender);
  });
}

const UnitAssembler::Transfer* UnitAssembler::FindTransfer(UnitIndex unit, SlotIndex sender) const {
  const auto [begin, end] = transfers_.equal_range(unit);
  const auto entry = std::find_if(begin, end, [&](const auto& candidate) { return candidate.second.sender == sender; });
  return entry == end ? nullptr : &entry->second;
}

bool UnitAssembler::HasArrived(UnitIndex unit) const {
  const auto entry = transfers_.find(unit);
  return unit < next_unit_ || (entry != transfers_.end() && entry->second.IsComplete());
}

bool UnitAssembler::IsExpectedSender(UnitIndex unit, SlotIndex sender) const {
  return sender == planner_.GetStoringSlot(unit) || sender == planner_.PlanUnit(unit).sender;
}

bool UnitAssembler::ConflictsWithPlan(UnitIndex unit, UnitRange xor_units) const {
  if (xor_units.end > unit + 1 && !HasArrived(unit + 1) && planner_.PlanUnit(unit).xor_units != xor_units) return true;
  return xor_units.begin < unit && !HasArrived(unit - 1) && planner_.PlanUnit(unit - 1).xor_units.end > unit;
}

void UnitAssembler::DiscardIf(const std::function<bool(UnitIndex, const Transfer&)>& predicate, bool is_corrupt) {
  std::erase_if(transfers_, [&](const auto& entry) {
    const bool is_discarded = predicate(entry.first, entry.second);
    if (is_discarded) on_discard_(entry.first, entry.second, is_corrupt);
    return is_discarded;
  });
}

void UnitAssembler::AddToPrefix(UnitIndex unit, const Buffer& data) {
  const UnitIndex prefix_begin = planner_.GetPrefixBegin(unit + 1);
  if (prefix_begin >= unit) {
    prefix_ = prefix_begin == unit ? data : Buffer();
    return;
  }
  const bool can_update_in_place = prefix_.IsUnique() && prefix_.size() >= data.size();
  Buffer sum = can_update_in_place ? prefix_ : Buffer::Allocate(std::max(prefix_.size(), data.size()));
  XorBytes(prefix_.span(), data.span(), sum.mutable_span());
  prefix_ = std::move(sum);
}

}  // namespace stripecast
