#include "ingest/upload/stripe_encoder.h"

#include "base/xor.h"
#include "erasure/piece_info.h"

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
  if (map_.scheme.HasQParity()) {
    if (const size_t length = parity_.size() + kQTrailerLength; length > q_parity_.size()) {
      const Buffer previous_q_parity = std::exchange(q_parity_, Buffer::Allocate(length));
      XorBytes(previous_q_parity.span(), {}, q_parity_.mutable_span());
    }
    AddScaledBytes(map_.GetCoefficient(PieceKind::kQParity, index), unit.data.span(), q_parity_.mutable_span());
  }
  if (map_.GetStripe(index + 1) != map_.GetStripe(index)) FinishStripe();
  return {};
}

void StripeEncoder::FinishStripe() {
  if (parity_.empty()) return;
  pieces_by_slot_[map_.GetSlot(PieceId::ForParity(map_.GetStripeCount() - 1))].push_back(std::exchange(parity_, {}));
  if (q_parity_.empty()) return;
  const PieceId q_piece = PieceId::ForQParity(map_.GetStripeCount() - 1);
  WriteTrailer(manifest_, map_, q_piece, q_parity_.mutable_span());
  pieces_by_slot_[map_.GetSlot(q_piece)].push_back(std::exchange(q_parity_, {}));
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
