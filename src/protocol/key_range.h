// Ranges of the keys of stream records, by which pages and archive files are delimited.
#pragma once

#include <ranges>
#include <utility>

#include "base/ids.h"

namespace stripecast {

// The high 32 bits of a key, or kEndCursor. A bucket is the high 12 bits, so a cursor can point into one.
using KeyCursor = uint64_t;
constexpr KeyCursor kEndCursor = KeyCursor{1} << 32;
constexpr KeyCursor kCursorsPerBucket = KeyCursor{1} << 20;

inline KeyCursor GetKeyCursor(StreamId key) { return std::to_underlying(key) >> 32; }
// `cursor` is below kEndCursor.
inline StreamId GetFirstKey(KeyCursor cursor) { return StreamId{cursor << 32}; }
// StreamPage.next_cursor has 32 bits, so kEndCursor is 0 there.
inline uint32_t EncodeNextCursor(KeyCursor cursor) { return static_cast<uint32_t>(cursor); }
inline KeyCursor DecodeNextCursor(uint32_t next_cursor) { return next_cursor == 0 ? kEndCursor : next_cursor; }

struct KeyRange {
  static KeyRange FromBuckets(uint32_t first_bucket, uint32_t bucket_count) {
    return {first_bucket * kCursorsPerBucket, (first_bucket + bucket_count) * kCursorsPerBucket};
  }

  [[nodiscard]] bool Contains(StreamId key) const { return GetKeyCursor(key) >= begin && GetKeyCursor(key) < end; }
  [[nodiscard]] bool Overlaps(KeyRange other) const { return begin < other.end && other.begin < end; }
  // Returns the entries in this range of an ordered map or set of StreamId.
  [[nodiscard]] auto SelectEntries(const auto& entries) const {
    const auto find_first = [&entries](KeyCursor cursor) {
      return cursor < kEndCursor ? entries.lower_bound(GetFirstKey(cursor)) : entries.end();
    };
    return std::ranges::subrange(find_first(begin), find_first(end));
  }

  KeyCursor begin = 0;
  KeyCursor end = kEndCursor;
};

}  // namespace stripecast
