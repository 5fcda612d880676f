#pragma once

#include <deque>
#include <span>

#include "gateway/file_response.h"
#include "gateway/playback/playback_starter.h"

namespace stripecast {

// The playbacks of one event loop. Use it only on that loop.
struct Shard {
  Shard(Runtime worker, KeyRing initial_keys, const GatewayOptions& options, GatewayCapacity& capacity,
        UnitCache& cache, PlaybackStarter::StreamReleaser release_elsewhere)
      : runtime(worker),
        keys(std::move(initial_keys)),
        failover_urls(options.failover_urls),
        gateway_capacity(capacity),
        playbacks(runtime, keys, options, capacity, cache),
        starter(runtime.loop, playbacks, std::move(release_elsewhere)) {}

  Runtime runtime;
  KeyRing keys;
  std::vector<std::string> failover_urls;
  GzipCache gzip_cache;
  GatewayCapacity& gateway_capacity;
  PlaybackTable playbacks;
  PlaybackStarter starter;
  RequestWaiter poster_waiter{runtime.loop};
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
  // See PlaybackStarter::StreamReleaser.
  void ReleaseStream(EventLoop& caller_loop, StreamId id, Callback<> done);

  const KeyRing& keys_;
  UnitCache cache_;
  std::deque<Shard> shards_;
  std::unique_ptr<Timer> key_timer_;
};

}  // namespace stripecast
