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

bool UnitCache::HasUnit(const FetchKey& key) {
  const std::scoped_lock lock(mutex_);
  return entries_.contains(std::get<UnitKey>(key)) || fetches_.contains(key);
}

Buffer UnitCache::FindUnit(const UnitKey& key, UnitUse use, TimePoint now) {
  if (use == UnitUse::kFinal) read_count_.Increment();
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) return {};
  eviction_order_.erase(std::exchange(entry->second.position, RecordUse(key, use, now)));
  return entry->second.data;
}

bool UnitCache::AwaitUnit(const FetchKey& key, Reader reader) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = entries_.find(std::get<UnitKey>(key)); entry != entries_.end()) {
    PostResult(reader.loop, std::move(reader.done), entry->second.data);
    return false;
  }
  auto& [claim, readers] = fetches_[key];
  if (readers.empty()) {
    claim = reader.claim;
  } else if (reader.claim.Outranks(claim, reader.loop.Now())) {
    claim = reader.claim;
    readers.front().loop.Post(std::bind_front(readers.front().raise_claim, claim));
  }
  readers.push_back(std::move(reader));
  return readers.size() == 1;
}

void UnitCache::CompleteFetch(const FetchKey& fetch_key, const std::string& ticket, const Result<Buffer>& data,
                              TimePoint now) {
  const auto& key = std::get<UnitKey>(fetch_key);
  std::vector<Reader> readers;
  std::vector<Buffer> evicted_units;  // Freed outside the lock.
  {
    const std::scoped_lock lock(mutex_);
    readers = std::move(fetches_.extract(fetch_key).mapped().readers);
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
  const auto claimant = std::ranges::find(readers, ticket, [](const Reader& reader) { return reader.claim.ticket; });
  for (auto reader = readers.begin(); reader != readers.end(); ++reader)
    PostResult(reader->loop, std::move(reader->done), data || reader == claimant ? data : Result<Buffer>());
}

}  // namespace stripecast
