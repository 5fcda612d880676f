#include "node/push/reconstruction_cache.h"

namespace stripecast {
namespace {

// A stream that is still starting releases a unit later than it estimates.
constexpr Duration kEstimateTolerance = 4s;
// Ends the search for the next reader, which in a crowd then visits only a few streams.
constexpr Duration kImminentDelay = 2s;

}  // namespace

ReconstructionCache::Reader::Reader(ReconstructionCache& cache, ReplicaId replica, DelayEstimator estimate_delay)
    : cache_(cache), replica_(replica), index_(cache.estimators_[replica].size()) {
  cache.estimators_[replica].push_back({std::move(estimate_delay), this});
}

ReconstructionCache::Reader::~Reader() {
  const auto estimators = cache_.estimators_.find(replica_);
  estimators->second.back().reader->index_ = index_;
  std::swap(estimators->second[index_], estimators->second.back());
  estimators->second.pop_back();
  if (estimators->second.empty()) cache_.estimators_.erase(estimators);
}

ReconstructionCache::ReconstructionCache(Runtime runtime, size_t capacity_bytes)
    : loop_(runtime.loop),
      capacity_bytes_(capacity_bytes),
      timer_(loop_.CreateTimer([this] { EvictUnits(); })),
      cached_bytes_(GetGauge(runtime.metrics, "kept_reconstruction_bytes", "The size of the kept reconstructions.")),
      hit_count_(GetCounter(runtime.metrics, "kept_reconstruction_hits_total", "Lost units sent without a chain.")) {}

Buffer ReconstructionCache::FindUnit(const Key& key) {
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) return {};
  hit_count_.Increment();
  Buffer data = entry->second.data;
  OfferUnit(key, data);
  return data;
}

void ReconstructionCache::OfferUnit(const Key& key, const Buffer& data) {
  const auto estimators = estimators_.find(key.replica);
  if (estimators == estimators_.end()) return;
  Duration next_delay = Duration::max();
  const TimePoint now = loop_.Now();
  for (const Estimator& estimator : estimators->second) {
    if (const Duration delay = estimator.estimate_delay(key.unit, now); delay > Duration::zero())
      next_delay = std::min(next_delay, delay);
    if (next_delay <= kImminentDelay) break;
  }
  if (next_delay > kMaxRetention) return;

  if (const auto entry = entries_.find(key); entry != entries_.end()) EraseUnit(entry->second.expiry);
  entries_[key] = {data, expiries_.emplace(now + next_delay + kEstimateTolerance, key)};
  byte_count_ += data.size();
  EvictUnits();
}

void ReconstructionCache::EraseUnit(ExpiryQueue::iterator expiry) {
  byte_count_ -= entries_.extract(expiry->second).mapped().data.size();
  expiries_.erase(expiry);
}

void ReconstructionCache::EvictUnits() {
  while (!expiries_.empty() && expiries_.begin()->first <= loop_.Now()) EraseUnit(expiries_.begin());
  while (byte_count_ > capacity_bytes_) EraseUnit(std::prev(expiries_.end()));
  if (!expiries_.empty()) timer_->StartAt(expiries_.begin()->first);
  cached_bytes_.Set(static_cast<double>(byte_count_));
}

}  // namespace stripecast
