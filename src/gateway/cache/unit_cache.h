#pragma once

#include <absl/container/node_hash_map.h>

#include <mutex>

#include "gateway/cache/unit_fetch.h"

namespace stripecast {

// SourceLayout::content_id, a unit, and whether it is for a CDN. Nodes send those last, so no other playback may wait
// for their fetches.
using UnitKey = std::tuple<std::pair<TitleId, Checksum>, UnitIndex, bool>;
using FetchKey = std::pair<UnitKey, GroupIndex>;

// What a reader does with a unit, which decides how long it is worth keeping.
enum class UnitUse : uint8_t {
  kPending,  // The playback will read it again: it is prefetched, or has only given its audio.
  kFinal,
};

// The units of a gateway, and the fetches in progress, for all of its event loops. It evicts the least recently used
// unit, but counts a pending use as a later one. Thread-safe.
class UnitCache {
 public:
  struct Reader {
    EventLoop& loop;
    UnitUse use = UnitUse::kFinal;
    FetchClaim claim;
    // Both run on `loop`. The second is used only if the reader has to fetch the unit, for the claim of a later one.
    Completion<Buffer> done;
    std::function<void(FetchClaim)> raise_claim;
  };

  UnitCache(prometheus::Registry& metrics, size_t max_byte_count);

  // Returns whether the unit is present or being fetched from `group`.
  [[nodiscard]] bool HasUnit(const UnitKey& key, GroupIndex group);
  // Returns an empty buffer unless the unit is present.
  Buffer FindUnit(const UnitKey& key, UnitUse use, TimePoint now);
  // Posts the unit to `reader.done` when it is present. Returns true if nobody fetches it from the reader's group
  // yet: the caller must then do so, and call CompleteFetch. So no reader waits for another group, which may be down.
  bool AwaitUnit(const UnitKey& key, Reader reader);
  void CompleteFetch(const UnitKey& key, GroupIndex group, const Result<Buffer>& data, TimePoint now);

 private:
  using EvictionOrder = std::multimap<TimePoint, UnitKey>;

  struct Entry {
    Buffer data;
    EvictionOrder::iterator position;
  };

  EvictionOrder::iterator RecordUse(const UnitKey& key, UnitUse use, TimePoint now);

  const size_t max_byte_count_;
  prometheus::Counter& read_count_;
  prometheus::Counter& fetch_count_;
  prometheus::Counter& fetched_bytes_;
  prometheus::Gauge& cached_bytes_;

  std::mutex mutex_;  // Guards the remaining members.
  absl::node_hash_map<UnitKey, Entry> entries_;
  EvictionOrder eviction_order_;
  size_t byte_count_ = 0;
  absl::node_hash_map<FetchKey, std::vector<Reader>> readers_;  // The first of each list fetches the unit.
};

}  // namespace stripecast
