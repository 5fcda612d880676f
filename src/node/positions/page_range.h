#pragma once

#include <algorithm>

#include "protocol/key_range.h"
#include "protocol/page_budget.h"

namespace stripecast {

// The keys that one page of a node's records covers. The page's sources, memory and files, each offer their matches in
// ascending order, and the range ends early if one of them fills a PageBudget.
class PageRange {
 public:
  explicit PageRange(KeyRange query_range) : range_(query_range), query_end_(query_range.end) {}

  [[nodiscard]] KeyRange range() const { return range_; }
  // Returns StreamPage.next_cursor.
  [[nodiscard]] uint32_t GetNextCursor() const { return range_.end < query_end_ ? EncodeNextCursor(range_.end) : 0; }

  void LimitEnd(KeyCursor end) { range_.end = std::min(range_.end, end); }
  void CountMatch(StreamId id, size_t byte_count) {
    if (id <= std::exchange(last_id_, id)) budget_ = {};
    budget_.AddItem(byte_count);
    if (budget_.IsFull()) LimitEnd(GetKeyCursor(id) + 1);
  }

 private:
  KeyRange range_;
  KeyCursor query_end_;
  StreamId last_id_{};
  PageBudget budget_;  // Of the present source.
};

}  // namespace stripecast
