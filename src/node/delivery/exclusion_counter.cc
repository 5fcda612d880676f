#include "node/delivery/exclusion_counter.h"

#include <algorithm>

namespace stripecast {
namespace {

constexpr int kCountMargin = 2;

}  // namespace

void ExclusionCounter::RecordExclusion(StreamId stream, SlotIndex slot, TimePoint now) {
  ExpireExclusions(now);
  if (!streams_.insert(stream).second) return;
  exclusions_.push_back({now, stream, slot});
  ++counts_[slot];
}

bool ExclusionCounter::IsScattered(SlotIndex slot, TimePoint now) {
  ExpireExclusions(now);
  const int max_count = std::ranges::max(counts_);
  if (counts_[slot] == max_count) return false;
  // The most excluded slot may have had a fault that has just ended.
  const auto unexplained_count = std::ssize(exclusions_) - counts_[slot] - max_count;
  return unexplained_count > counts_[slot] + kCountMargin;
}

void ExclusionCounter::ExpireExclusions(TimePoint now) {
  for (; !exclusions_.empty() && now - exclusions_.front().time >= kWindow; exclusions_.pop_front()) {
    streams_.erase(exclusions_.front().stream);
    --counts_[exclusions_.front().slot];
  }
}

}  // namespace stripecast
