#include "node/reconstruction/partial_xor.h"

#include "base/xor.h"
#include "erasure/erasure_scheme.h"

namespace stripecast {

PartialXor::PartialXor(size_t length, size_t local_piece_count, const std::map<SlotIndex, size_t>& upstream_lengths)
    : length_(length), missing_piece_count_(local_piece_count), local_checksum_(PadChecksum(0, length)) {
  for (const auto& [slot, upstream_length] : upstream_lengths)
    upstreams_[slot].length = std::min(upstream_length, length);
}

void PartialXor::AddLocalPiece(ChecksummedBuffer piece, FieldElement coefficient) {
  --missing_piece_count_;
  if (coefficient != 1) {
    Buffer product = Buffer::AllocateZeroed(std::min(length_, piece.buffer.size()));
    AddScaledBytes(coefficient, piece.buffer.span(), product.mutable_span());
    piece = {product, ComputeChecksum(product.span())};
  }
  const Buffer data = piece.buffer.Slice(0, std::min(length_, piece.buffer.size()));
  const Checksum checksum =
      piece.buffer.size() > length_ ? ComputeChecksum(data.span()) : PadChecksum(piece.checksum, length_ - data.size());
  local_checksum_ = XorChecksums(local_checksum_, checksum, length_);
  if (local_sum_.empty()) {
    local_sum_ = data;
    return;
  }
  Buffer sum = Buffer::Allocate(length_);
  XorBytes(local_sum_.span(), data.span(), sum.mutable_span());
  local_sum_ = std::move(sum);
}

void PartialXor::AddLocalPieceAt(size_t offset, ByteSpan piece, FieldElement coefficient) {
  if (local_sum_.empty()) local_sum_ = Buffer::AllocateZeroed(length_);
  AddScaledBytes(coefficient, piece, local_sum_.mutable_span().subspan(offset, piece.size()));
  if (--missing_piece_count_ == 0) local_checksum_ = ComputeChecksum(local_sum_.span());
}

Result<> PartialXor::AddUpstreamSlice(PartialSlice slice) {
  const auto upstream = upstreams_.find(slice.sender);
  if (upstream == upstreams_.end() || slice.offset != upstream->second.received_length || slice.data.empty() ||
      slice.data.size() > upstream->second.length - slice.offset) {
    return MakeError(ErrorCode::kUnavailable, "unexpected slice of {} bytes at offset {} from slot {}",
                     slice.data.size(), slice.offset, slice.sender);
  }
  upstream->second.received_length += slice.data.size();
  upstream->second.checksum = slice.checksum;
  upstream->second.slices.push_back(std::move(slice.data));
  return {};
}

ByteSpan PartialXor::Advance() {
  if (missing_piece_count_ > 0 || IsComplete()) return {};
  const size_t start = output_length_;
  if (upstreams_.empty() && local_sum_.size() == length_) {
    output_ = local_sum_;
    output_length_ = length_;
  }
  while (!IsComplete()) {
    size_t step_length = length_ - output_length_;
    for (const auto& [slot, upstream] : upstreams_) {
      if (upstream.length <= output_length_) continue;
      step_length = std::min(step_length, upstream.slices.empty() ? 0 : upstream.slices.front().size());
    }
    if (step_length == 0) break;

    if (output_.empty()) {
      output_ = local_sum_.IsUnique() && local_sum_.size() == length_ ? local_sum_ : Buffer::Allocate(length_);
    }
    const MutableByteSpan step_output = output_.mutable_span().subspan(output_length_, step_length);
    ByteSpan sum = local_sum_.span().subspan(std::min(output_length_, local_sum_.size()));
    for (auto& [slot, upstream] : upstreams_) {
      if (upstream.length <= output_length_) continue;
      Buffer& slice = upstream.slices.front();
      XorBytes(sum, slice.span(), step_output);
      sum = step_output;
      slice = slice.Slice(step_length, slice.size() - step_length);
      if (slice.empty()) upstream.slices.pop_front();
    }
    if (sum.data() != step_output.data()) XorBytes(sum, {}, step_output);
    output_length_ += step_length;
  }
  return output_.span().subspan(start, output_length_ - start);
}

SlotMask PartialXor::GetAwaitedSlots() const {
  SlotMask slots = 0;
  for (const auto& [slot, upstream] : upstreams_) {
    if (upstream.received_length < upstream.length) slots |= GetSlotBit(slot % kMaxGroupSize);
  }
  return slots;
}

Checksum PartialXor::GetExpectedChecksum() const {
  Checksum checksum = local_checksum_;
  for (const auto& [slot, upstream] : upstreams_) {
    checksum = XorChecksums(checksum, PadChecksum(upstream.checksum, length_ - upstream.length), length_);
  }
  return checksum;
}

}  // namespace stripecast
