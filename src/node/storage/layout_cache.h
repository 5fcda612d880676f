#pragma once

#include <list>
#include <map>

#include "node/storage/replica_layout.h"

namespace stripecast {

// Finds every layout that is still in use, and retains the most recently used ones up to a memory limit.
class LayoutCache {
 public:
  explicit LayoutCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Returns null if the layout is not in memory.
  ReplicaHandle FindLayout(ReplicaKey key);
  // No layout with the same key may be in the cache.
  void AddLayout(ReplicaHandle layout);

 private:
  size_t capacity_bytes_;
  size_t used_bytes_ = 0;
  std::list<ReplicaHandle> layouts_;  // The least recently used is first.
  std::map<ReplicaKey, std::list<ReplicaHandle>::iterator> positions_;
};

}  // namespace stripecast
