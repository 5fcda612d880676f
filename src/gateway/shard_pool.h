#pragma once

#include <deque>
#include <span>

#include "gateway/file_response.h"
#include "gateway/playback/playback_starter.h"

namespace stripecast {

// The playbacks of one event loop. Use it only on that loop.
struct Shard {
  Shard(Runtime worker, KeyRing initial_keys, const GatewayOptions& options, GatewayCapacity& capacity,
        UnitCache& cache)
      : runtime(worker),
        keys(std::move(initial_keys)),
        failover_urls(options.failover_urls),
        gateway_capacity(capacity),
        playbacks(runtime, keys, options, capacity, cache),
        starter(runtime.loop, playbacks) {}

  Runtime runtime;
  KeyRing keys;
  std::vector<std::string> failover_urls;
  GzipCache gzip_cache;
  GatewayCapacity& gateway_capacity;
  PlaybackTable playbacks;
  PlaybackStarter starter;
  TaskGroup poster_replies;
};

// Spreads a gateway's playbacks over worker loops, which share one cache. See journal/gateway-cache.md.
class ShardPool {
 public:
  // `capacity` must outlive the pool. The other arguments are those of Gateway::Start.
  ShardPool(Runtime runtime, const KeyRing& keys, const GatewayOptions& options, GatewayCapacity& capacity,
            std::span<const Runtime> workers);

  // Runs `task` on the shard that has the playbacks of the link `link_id`. Thread-safe.
  void PostTask(uint64_t link_id, Callback<Shard&> task);

  [[nodiscard]] const std::deque<Shard>& shards() const { return shards_; }

 private:
  void DistributeKeys();

  const KeyRing& keys_;
  UnitCache cache_;
  std::deque<Shard> shards_;
  std::unique_ptr<Timer> key_timer_;
};

}  // namespace stripecast
