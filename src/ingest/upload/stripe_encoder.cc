#include "ingest/upload/stripe_encoder.h"

#include "base/xor.h"

namespace stripecast {

StripeEncoder::StripeEncoder(ErasureScheme scheme, uint64_t seed)
    : map_{.scheme = scheme, .seed = seed}, pieces_by_slot_(scheme.group_size()) {}

Result<> StripeEncoder::AddUnit(const SourceUnit& unit) {
  const UnitIndex index = map_.unit_count;
  if (index == kMaxUnitCount) {
    return MakeError(ErrorCode::kInvalidArgument, "the source has more than {} units", kMaxUnitCount);
  }
  if (unit.data.empty() || unit.data.size() > kMaxUnitLength || unit.duration <= Duration::zero()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "unit {} has {} bytes and lasts {} s; expected 1 to {} bytes and a positive duration", index,
                     unit.data.size(), ToSeconds(unit.duration), kMaxUnitLength);
  }
  ++map_.unit_count;
  manifest_.AddUnit(unit.data.size(), ComputeChecksum(unit.data.span()), unit.duration, unit.starts_on_keyframe);
  pieces_by_slot_[map_.GetSlot(PieceId::ForUnit(index))].push_back(unit.data);

  const Buffer previous_parity = parity_;
  if (unit.data.size() > parity_.size()) parity_ = Buffer::Allocate(unit.data.size());
  XorBytes(previous_parity.span(), unit.data.span(), parity_.mutable_span());
  if (map_.GetStripe(index + 1) != map_.GetStripe(index)) FinishStripe();
  return {};
}

void StripeEncoder::FinishStripe() {
  if (parity_.empty()) return;
  pieces_by_slot_[map_.GetSlot(PieceId::ForParity(map_.GetStripeCount() - 1))].push_back(std::exchange(parity_, {}));
}

std::vector<SlotPieces> StripeEncoder::TakePieces() {
  std::vector<SlotPieces> slots;
  for (std::vector<Buffer>& pieces : pieces_by_slot_) {
    slots.push_back({.bytes = Buffer::Concatenate(pieces)});
    for (const Buffer& piece : pieces) slots.back().lengths.push_back(piece.size());
    pieces.clear();
  }
  return slots;
}

}  // namespace stripecast
