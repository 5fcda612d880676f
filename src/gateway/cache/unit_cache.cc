#include "gateway/cache/unit_cache.h"

#include "gateway/cache/cache_metrics.h"

namespace stripecast {
namespace {

// Longer than the longest segment, after which a player asks for the next.
constexpr Duration kPendingUseBonus = 15s;
// The memory of an entry apart from its unit.
constexpr size_t kEntryOverhead = 256;

}  // namespace

UnitCache::UnitCache(prometheus::Registry& metrics, size_t max_byte_count)
    : max_byte_count_(max_byte_count),
      read_count_(GetCounter(metrics, "gateway_unit_reads_total", "Units that were read for players' requests.")),
      fetch_count_(GetCounter(metrics, "gateway_unit_fetches_total", "Units that were fetched from the nodes.")),
      fetched_bytes_(GetFetchedByteCounter(metrics)),
      cached_bytes_(GetGauge(metrics, "gateway_cache_bytes", "The size of the cached units.")) {}

UnitCache::EvictionOrder::iterator UnitCache::RecordUse(const UnitKey& key, UnitUse use, TimePoint now) {
  return eviction_order_.emplace(use == UnitUse::kPending ? now + kPendingUseBonus : now, key);
}

bool UnitCache::HasUnit(const UnitKey& key, GroupIndex group) {
  const std::scoped_lock lock(mutex_);
  return entries_.contains(key) || readers_.contains(FetchKey(key, group));
}

Buffer UnitCache::FindUnit(const UnitKey& key, UnitUse use, TimePoint now) {
  if (use == UnitUse::kFinal) read_count_.Increment();
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) return {};
  eviction_order_.erase(std::exchange(entry->second.position, RecordUse(key, use, now)));
  return entry->second.data;
}

bool UnitCache::AwaitUnit(const UnitKey& key, Reader reader) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = entries_.find(key); entry != entries_.end()) {
    PostResult(reader.loop, std::move(reader.done), entry->second.data);
    return false;
  }
  std::vector<Reader>& readers = readers_[FetchKey(key, reader.claim.group)];
  if (!readers.empty() && reader.claim.Outranks(readers.front().claim, reader.loop.Now())) {
    Reader& fetcher = readers.front();
    fetcher.claim = reader.claim;
    fetcher.loop.Post(std::bind_front(fetcher.raise_claim, reader.claim));
  }
  readers.push_back(std::move(reader));
  return readers.size() == 1;
}

void UnitCache::CompleteFetch(const UnitKey& key, GroupIndex group, const Result<Buffer>& data, TimePoint now) {
  std::vector<Reader> readers;
  std::vector<Buffer> evicted_units;  // Freed outside the lock.
  {
    const std::scoped_lock lock(mutex_);
    readers = std::move(readers_.extract(FetchKey(key, group)).mapped());
    if (data && !entries_.contains(key)) {
      entries_[key] = {*data, RecordUse(key, readers.back().use, now)};
      byte_count_ += data->size() + kEntryOverhead;
    }
    for (; byte_count_ > max_byte_count_; eviction_order_.erase(eviction_order_.begin())) {
      evicted_units.push_back(std::move(entries_.extract(eviction_order_.begin()->second).mapped().data));
      byte_count_ -= evicted_units.back().size() + kEntryOverhead;
    }
    cached_bytes_.Set(static_cast<double>(byte_count_));
  }
  if (data) {
    fetch_count_.Increment();
    fetched_bytes_.Increment(static_cast<double>(data->size()));
  }
  for (Reader& reader : readers) PostResult(reader.loop, std::move(reader.done), data);
}

}  // namespace stripecast
