#pragma once

#include <absl/container/node_hash_map.h>

#include <mutex>

#include "gateway/cache/unit_fetch.h"

namespace stripecast {

// SourceLayout::content_id, a unit, and whether it is for a CDN. Nodes send those last, so no other playback may wait
// for their fetches.
using UnitKey = std::tuple<std::pair<TitleId, Checksum>, UnitIndex, bool>;
// A unit, and the group and the StripeMap's seed of the replica from which it is fetched.
using FetchKey = std::tuple<UnitKey, GroupIndex, uint64_t>;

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
    // Both run on `loop`. The first gets an empty buffer if the fetch has failed under another's claim. The second is
    // used only if the reader has to fetch the unit, for the claim of a later one.
    Completion<Buffer> done;
    std::function<void(FetchClaim)> raise_claim;
  };

  UnitCache(prometheus::Registry& metrics, size_t max_byte_count);

  // Returns whether the unit is present or being fetched from that replica.
  [[nodiscard]] bool HasUnit(const FetchKey& key);
  // Returns an empty buffer unless the unit is present.
  Buffer FindUnit(const UnitKey& key, UnitUse use, TimePoint now);
  // Posts the unit to `reader.done` when it is present. Returns true if nobody fetches it from that replica
  // yet: the caller must then do so, and call CompleteFetch. So no reader waits for another group, which may be down.
  bool AwaitUnit(const FetchKey& key, Reader reader);
  // `ticket` is that of the fetch's last claim.
  void CompleteFetch(const FetchKey& key, const std::string& ticket, const Result<Buffer>& data, TimePoint now);

 private:
  using EvictionOrder = std::multimap<TimePoint, UnitKey>;

  struct Entry {
    Buffer data;
    EvictionOrder::iterator position;
  };

  struct Fetch {
    FetchClaim claim;             // The highest.
    std::vector<Reader> readers;  // The first fetches the unit.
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
  absl::node_hash_map<FetchKey, Fetch> fetches_;
};

}  // namespace stripecast
