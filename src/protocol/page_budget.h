#pragma once

#include <cstddef>

namespace stripecast {

// Bounds one page of a list that grows with the stored data. The bounds keep its message far below kRpcLimits, and its
// processing to a few milliseconds of an event loop. The item that fills a page is its last one, so none is empty.
class PageBudget {
 public:
  static constexpr size_t kMaxItemCount = 1000;
  static constexpr size_t kMaxByteCount = 1 << 20;

  void AddItem(size_t byte_count) {
    ++item_count_;
    byte_count_ += byte_count;
  }
  [[nodiscard]] bool IsFull() const { return item_count_ >= kMaxItemCount || byte_count_ >= kMaxByteCount; }

 private:
  size_t item_count_ = 0;
  size_t byte_count_ = 0;
};

}  // namespace stripecast
