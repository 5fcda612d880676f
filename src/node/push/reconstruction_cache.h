#pragma once

#include <functional>
#include <map>
#include <vector>

#include "base/ids.h"
#include "io/runtime.h"
#include "protocol/unit_plan.h"

namespace stripecast {

// Keeps a reconstructed unit for as long as another stream of this node needs it within kMaxRetention, so that a crowd
// costs one chain for each lost unit. If memory is short, the units that are needed last go first. Not thread-safe.
class ReconstructionCache {
 public:
  static constexpr Duration kMaxRetention = 30s;

  // Returns the time from `now` until a stream releases `unit`; zero or less if it has passed that unit.
  using DelayEstimator = std::function<Duration(UnitIndex unit, TimePoint now)>;

  struct Key {
    ReplicaId replica{};
    UnitIndex unit = 0;
    PrefixWeights weights;
    auto operator<=>(const Key&) const = default;
  };

  // Makes the cache keep units for one stream, until it is destroyed.
  class Reader {
   public:
    Reader(ReconstructionCache& cache, ReplicaId replica, DelayEstimator estimate_delay);
    Reader(const Reader&) = delete;
    Reader& operator=(const Reader&) = delete;
    ~Reader();

   private:
    ReconstructionCache& cache_;
    ReplicaId replica_;
    size_t index_;  // In the cache's estimators of `replica_`.
  };

  ReconstructionCache(Runtime runtime, size_t capacity_bytes);

  // Returns an empty buffer if the unit is not kept.
  Buffer FindUnit(const Key& key);
  // `data` must be verified.
  void OfferUnit(const Key& key, const Buffer& data);

 private:
  using ExpiryQueue = std::multimap<TimePoint, Key>;

  struct Entry {
    Buffer data;
    ExpiryQueue::iterator expiry;
  };

  struct Estimator {
    DelayEstimator estimate_delay;
    Reader* reader = nullptr;
  };

  void EraseUnit(ExpiryQueue::iterator expiry);
  void EvictUnits();

  EventLoop& loop_;
  size_t capacity_bytes_;
  size_t byte_count_ = 0;
  // In arrays, so that the cache misses of a search overlap.
  std::map<ReplicaId, std::vector<Estimator>> estimators_;
  std::map<Key, Entry> entries_;
  ExpiryQueue expiries_;
  std::unique_ptr<Timer> timer_;
  prometheus::Gauge& cached_bytes_;
  prometheus::Counter& hit_count_;
};

}  // namespace stripecast
