#include "node/storage/layout_cache.h"

#include <algorithm>

namespace stripecast {
namespace {

// Bounds the time of an insertion when most layouts are in use.
constexpr size_t kMaxEvictionCandidateCount = 32;

}  // namespace

ReplicaHandle LayoutCache::FindLayout(ReplicaKey key) {
  const auto position = positions_.find(key);
  if (position == positions_.end()) return nullptr;
  layouts_.splice(layouts_.end(), layouts_, position->second);
  return layouts_.back();
}

void LayoutCache::AddLayout(ReplicaHandle layout) {
  used_bytes_ += layout->EstimateMemoryUsage();
  const size_t candidate_count = std::min(layouts_.size(), kMaxEvictionCandidateCount);
  for (size_t i = 0; i < candidate_count && used_bytes_ > capacity_bytes_; ++i) {
    if (layouts_.front().use_count() > 1) {
      layouts_.splice(layouts_.end(), layouts_, layouts_.begin());
      continue;
    }
    used_bytes_ -= layouts_.front()->EstimateMemoryUsage();
    positions_.erase(layouts_.front()->key);
    layouts_.pop_front();
  }
  const ReplicaKey key = layout->key;
  positions_[key] = layouts_.insert(layouts_.end(), std::move(layout));
}

}  // namespace stripecast
