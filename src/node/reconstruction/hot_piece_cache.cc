#include "node/reconstruction/hot_piece_cache.h"

namespace stripecast {

const ChecksummedBuffer* HotPieceCache::RequestPiece(ReplicaId replica, PieceId piece) {
  if (++request_count_ % kAgingRequestCount == 0) AgeCounts();
  Entry& entry = entries_[Key(replica, piece.Encode())];
  ++entry.request_count;
  if (!entry.kept_piece) return nullptr;
  pieces_.splice(pieces_.end(), pieces_, *entry.kept_piece);
  return &pieces_.back().second;
}

void HotPieceCache::OfferPiece(ReplicaId replica, PieceId piece, const ChecksummedBuffer& data, size_t capacity_bytes) {
  const auto entry = entries_.find(Key(replica, piece.Encode()));
  const size_t length = data.buffer.size();
  if (entry == entries_.end() || entry->second.kept_piece || entry->second.request_count < kMinRequestCount ||
      length > capacity_bytes) {
    return;
  }
  size_t remaining_byte_count = byte_count_;
  for (auto victim = pieces_.begin(); remaining_byte_count + length > capacity_bytes; ++victim) {
    if (entries_.at(victim->first).request_count >= entry->second.request_count) return;
    remaining_byte_count -= victim->second.buffer.size();
  }
  ShrinkTo(capacity_bytes - length);
  entry->second.kept_piece = pieces_.emplace(pieces_.end(), entry->first, data);
  byte_count_ += length;
}

void HotPieceCache::ShrinkTo(size_t capacity_bytes) {
  for (; byte_count_ > capacity_bytes; pieces_.pop_front()) {
    byte_count_ -= pieces_.front().second.buffer.size();
    entries_.at(pieces_.front().first).kept_piece.reset();
  }
}

void HotPieceCache::AgeCounts() {
  absl::erase_if(entries_, [this](auto& key_and_entry) {
    Entry& entry = key_and_entry.second;
    entry.request_count /= 2;
    if (entry.request_count == 0 && entry.kept_piece) {
      byte_count_ -= (*entry.kept_piece)->second.buffer.size();
      pieces_.erase(*entry.kept_piece);
    }
    return entry.request_count == 0;
  });
}

}  // namespace stripecast
