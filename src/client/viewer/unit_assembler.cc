#include "client/viewer/unit_assembler.h"

#include <ranges>

#include "base/xor.h"
#include "erasure/manifest.h"

namespace stripecast {
namespace {

// Of a unit with its audio.
constexpr size_t kMaxPushedLength = 2 * size_t{kMaxUnitLength};

auto ListTransfers(auto& transfers, UnitIndex unit) {
  const auto [begin, end] = transfers.equal_range(unit);
  return std::ranges::subrange(begin, end) | std::views::values;
}

// Returns the bytes of [begin, end) that exist.
ByteSpan GetRange(ByteSpan bytes, size_t begin, size_t end) {
  bytes = bytes.first(std::min(end, bytes.size()));
  return bytes.subspan(std::min(begin, bytes.size()));
}

}  // namespace

void UnitAssembler::Restart(UnitIndex first_unit) {
  next_unit_ = first_unit;
  transfers_.clear();
  prefix_ = {};
  q_prefix_.clear();
}

void UnitAssembler::ChangeReplica() {
  auto transfers = std::move(transfers_);
  Restart(next_unit_);
  // Each transfer begins within the earlier ones of its unit.
  for (auto& [unit, transfer] : transfers) {
    if (transfer.weights != PrefixWeights() || transfer.begin > GetReceivedLength(unit) || transfer.end == 0) continue;
    transfer.sender = planner_.GetStoringSlot(unit);
    transfer.is_receiving = false;
    transfer.is_superseded = true;
    transfers_.emplace(unit, std::move(transfer));
  }
}

Buffer UnitAssembler::BeginSlice(SlotIndex sender, const proto::UnitSlice& slice, size_t length) {
  const UnitIndex unit = slice.unit();
  SkipSlice(sender);
  if (HasArrived(unit)) return {};
  if (slice.is_first()) {
    for (Transfer& transfer : ListTransfers(transfers_, unit)) transfer.is_superseded |= transfer.sender == sender;
    const auto other = transfers_.find(unit);
    const PrefixWeights weights{slice.prefix_length(), slice.q_prefix_length(),
                                static_cast<FieldElement>(slice.prefix_coefficient()),
                                static_cast<FieldElement>(slice.q_prefix_coefficient())};
    const bool is_decodable =
        (weights.prefix_coefficient == 0 || weights.prefix_length == unit - planner_.GetPrefixBegin(unit)) &&
        (weights.q_prefix_coefficient == 0 || weights.q_prefix_length == planner_.GetQPrefixLength(unit));
    size_t audio_length = 0;
    for (const proto::AudioPart& part : slice.audio_parts()) audio_length += part.length();
    if (!is_decodable || slice.offset() > GetReceivedLength(unit) || slice.offset() >= slice.unit_length() ||
        slice.unit_length() > kMaxPushedLength || audio_length >= slice.unit_length() ||
        (other != transfers_.end() && other->second.data.size() != slice.unit_length())) {
      return {};
    }
    transfers_.emplace(unit, Transfer{.sender = sender,
                                      .weights = weights,
                                      .expected_checksum = slice.unit_checksum(),
                                      .audio_parts = {slice.audio_parts().begin(), slice.audio_parts().end()},
                                      .stored_length = slice.unit_length() - audio_length,
                                      .data = Buffer::Allocate(slice.unit_length()),
                                      .begin = slice.offset(),
                                      .end = slice.offset(),
                                      .slice_offset = slice.offset()});
  }
  for (Transfer& transfer : ListTransfers(transfers_, unit)) {
    if (transfer.sender != sender || transfer.is_superseded) continue;
    if (transfer.slice_offset != slice.offset() || length > transfer.data.size() - slice.offset()) break;
    transfer.is_receiving = true;
    return transfer.data.Slice(slice.offset(), length);
  }
  return {};
}

void UnitAssembler::SkipSlice(SlotIndex sender) {
  // An earlier connection may have closed in the middle of a slice.
  for (auto& [unit, transfer] : transfers_) transfer.is_receiving &= transfer.sender != sender;
}

void UnitAssembler::RecordPartialSlice(SlotIndex sender, size_t length) {
  for (auto& [unit, transfer] : transfers_) {
    if (transfer.sender != sender || !transfer.is_receiving) continue;
    transfer.end = std::max(transfer.end, transfer.slice_offset + length);
  }
}

bool UnitAssembler::FinishSlice(SlotIndex sender, const proto::UnitSlice& slice, size_t length, TimePoint now) {
  for (Transfer& transfer : ListTransfers(transfers_, slice.unit())) {
    if (transfer.sender != sender || !std::exchange(transfer.is_receiving, false)) continue;
    if (HasArrived(slice.unit())) break;
    if (transfer.weights == PrefixWeights()) {
      const size_t end = std::min(transfer.slice_offset + length, transfer.stored_length);
      transfer.received_checksum =
          ComputeChecksum(GetRange(transfer.data.span(), transfer.slice_offset, end), transfer.received_checksum);
    }
    transfer.slice_offset += length;
    transfer.end = transfer.slice_offset;
    transfer.arrival_time = now;
    return true;
  }
  return false;
}

std::optional<AssembledUnit> UnitAssembler::PopUnit() {
  if (!HasArrived(next_unit_)) return std::nullopt;
  AssembledUnit unit{{.index = next_unit_, .is_reconstructed = IsReconstructed(next_unit_)}};
  const Transfer& transfer = MergeTransfers(next_unit_);
  bool is_correct = transfer.received_checksum == transfer.expected_checksum;
  for (size_t offset = transfer.stored_length; const proto::AudioPart& part : transfer.audio_parts) {
    unit.audio_parts.emplace_back(part.unit(), transfer.data.Slice(offset, part.length()));
    is_correct &= ComputeChecksum(unit.audio_parts.back().second.span()) == part.checksum();
    offset += part.length();
  }
  if (!is_correct) {
    Discard(next_unit_, DiscardCause::kCorrupt);
    return std::nullopt;
  }
  unit.data = transfer.data.Slice(0, transfer.stored_length);
  unit.checksum = transfer.received_checksum;
  unit.arrival_time = transfer.arrival_time;
  transfers_.erase(next_unit_++);
  AddToPrefix(unit.index, unit.data);
  AddToQPrefix(unit.index, unit.data);
  return unit;
}

void UnitAssembler::Discard(UnitIndex unit, DiscardCause cause) {
  on_discard_({unit, CountReceivedBytes(unit), cause, IsReconstructed(unit)});
  transfers_.erase(unit);
}

uint32_t UnitAssembler::GetReceivedLength(UnitIndex unit) const {
  size_t length = 0;
  for (const Transfer& transfer : ListTransfers(transfers_, unit)) length = std::max(length, transfer.end);
  return static_cast<uint32_t>(length);
}

bool UnitAssembler::HasTransfer(UnitIndex unit, SlotIndex sender) const {
  const auto [begin, end] = transfers_.equal_range(unit);
  return std::any_of(begin, end, [sender](const auto& entry) { return entry.second.sender == sender; });
}

bool UnitAssembler::HasArrived(UnitIndex unit) const {
  return unit < next_unit_ || std::ranges::any_of(ListTransfers(transfers_, unit), &Transfer::IsComplete);
}

size_t UnitAssembler::CountReceivedBytes(UnitIndex unit) const {
  size_t byte_count = 0;
  for (const Transfer& transfer : ListTransfers(transfers_, unit)) byte_count += transfer.end - transfer.begin;
  return byte_count;
}

bool UnitAssembler::IsReconstructed(UnitIndex unit) const {
  return std::ranges::any_of(ListTransfers(transfers_, unit), [&](const Transfer& transfer) {
    return transfer.sender != planner_.GetStoringSlot(unit);
  });
}

UnitAssembler::Transfer& UnitAssembler::MergeTransfers(UnitIndex unit) {
  const auto transfers = ListTransfers(transfers_, unit);
  Transfer merged = *std::ranges::find_if(transfers, &Transfer::IsComplete);
  if (merged.begin > 0 || merged.weights != PrefixWeights()) {
    size_t undecoded_length = merged.end;
    const auto decode_range = [&](const Transfer& transfer) {
      if (transfer.begin >= undecoded_length || transfer.end < undecoded_length) return;
      RemovePrefixes(transfer, merged.data.mutable_span().first(undecoded_length).subspan(transfer.begin));
      undecoded_length = transfer.begin;
    };
    decode_range(merged);
    std::ranges::for_each(transfers | std::views::reverse, decode_range);
    merged.begin = 0;
    merged.weights = {};
    merged.received_checksum = ComputeChecksum(merged.data.span().first(merged.stored_length));
  }
  if (const size_t byte_count = CountReceivedBytes(unit); byte_count > merged.end) {
    on_discard_({unit, byte_count - merged.end, DiscardCause::kDuplicate});
  }
  const auto [first, end] = transfers_.equal_range(unit);
  transfers_.erase(std::next(first), end);
  return first->second = std::move(merged);
}

void UnitAssembler::RemovePrefixes(const Transfer& transfer, MutableByteSpan output) const {
  const ByteSpan prefix = GetRange(prefix_.span(), transfer.begin, transfer.stored_length);
  const PrefixWeights& weights = transfer.weights;
  XorBytes(transfer.data.span().subspan(transfer.begin), weights.prefix_coefficient == 1 ? prefix : ByteSpan(), output);
  if (weights.prefix_coefficient > 1) AddScaledBytes(weights.prefix_coefficient, prefix, output);
  if (weights.q_prefix_coefficient > 0)
    AddScaledBytes(weights.q_prefix_coefficient, GetRange(q_prefix_, transfer.begin, transfer.stored_length), output);
}

void UnitAssembler::AddToQPrefix(UnitIndex unit, const Buffer& data) {
  if (planner_.GetQPrefixLength(unit + 1) == 0) return q_prefix_.clear();
  q_prefix_.resize(std::max(q_prefix_.size(), data.size()));
  AddScaledBytes(planner_.map().GetCoefficient(PieceKind::kQParity, unit), data.span(), q_prefix_);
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
