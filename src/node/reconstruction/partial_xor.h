#pragma once

#include <deque>
#include <map>

#include "base/checksum.h"
#include "base/galois_field.h"
#include "base/ids.h"

namespace stripecast {

// One slice of an upstream hop's partial XOR.
struct PartialSlice {
  SlotIndex sender = 0;
  size_t offset = 0;
  Buffer data;
  Checksum checksum = 0;  // Of the whole partial; set in the last slice.
};

// The arithmetic of one hop: the XOR of scaled local pieces and upstream partials, produced slice by slice as inputs
// arrive. A chain hop has at most one upstream slot, and a collector has several. It does no I/O. Not thread-safe.
class PartialXor {
 public:
  // An upstream partial that is shorter than `length` counts as padded with zeros.
  PartialXor(size_t length, size_t local_piece_count, const std::map<SlotIndex, size_t>& upstream_lengths);

  // Adds `coefficient` times a verified piece of any length.
  void AddLocalPiece(ChecksummedBuffer piece, FieldElement coefficient = 1);
  // Likewise for one part of a batch. `piece` must end within the output. Do not mix the two methods.
  void AddLocalPieceAt(size_t offset, ByteSpan piece, FieldElement coefficient = 1);
  // Fails if the slice is not the next one of an upstream slot.
  Result<> AddUpstreamSlice(PartialSlice slice);

  // Computes as much as the inputs allow, and returns the bytes that this call added to the output.
  ByteSpan Advance();

  [[nodiscard]] bool IsComplete() const { return output_length_ == length_; }
  [[nodiscard]] bool HasLocalPieces() const { return missing_piece_count_ == 0; }
  // Returns the upstream slots whose partials are incomplete.
  [[nodiscard]] SlotMask GetAwaitedSlots() const;
  [[nodiscard]] size_t output_length() const { return output_length_; }
  // Valid up to the bytes that Advance has returned.
  [[nodiscard]] const Buffer& output() const { return output_; }
  // Returns what the checksum of the complete output must be, derived from those of the inputs.
  [[nodiscard]] Checksum GetExpectedChecksum() const;

 private:
  struct Upstream {
    size_t length = 0;
    std::deque<Buffer> slices;  // From output_length_ on.
    size_t received_length = 0;
    Checksum checksum = 0;
  };

  size_t length_;
  size_t missing_piece_count_;
  Buffer local_sum_;  // At most length_ bytes; the rest are implicit zeros.
  Checksum local_checksum_;
  std::map<SlotIndex, Upstream> upstreams_;
  Buffer output_;
  size_t output_length_ = 0;
};

}  // namespace stripecast
