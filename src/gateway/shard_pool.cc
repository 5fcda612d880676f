#include "gateway/shard_pool.h"

namespace stripecast {

ShardPool::ShardPool(Runtime runtime, const KeyRing& keys, const GatewayOptions& options, GatewayCapacity& capacity,
                     std::span<const Runtime> workers)
    : keys_(keys),
      cache_(runtime.metrics, size_t{options.cache_mib} << 20),
      key_timer_(runtime.loop.CreateTimer([this] { DistributeKeys(); })) {
  for (const Runtime& worker : workers) {
    shards_.emplace_back(Runtime{worker.loop, worker.transport, runtime.metrics, worker.deleter}, keys, options,
                         capacity, cache_, std::bind_front(&ShardPool::ReleaseStream, this, std::ref(worker.loop)));
  }
  DistributeKeys();
}

void ShardPool::PostTask(uint64_t link_id, Callback<Shard&> task) {
  Shard& shard = shards_[link_id % shards_.size()];
  shard.runtime.loop.Post([&shard, task = std::move(task)]() mutable { task(shard); });
}

void ShardPool::ReleaseStream(EventLoop& caller_loop, StreamId id, Callback<> done) {
  struct Release {
    std::atomic<size_t> pending_count;
    Callback<> done;
  };
  const auto release = std::make_shared<Release>(shards_.size(), std::move(done));
  for (Shard& shard : shards_) {
    shard.runtime.loop.Post([&shard, &caller_loop, id, release] {
      if (&shard.runtime.loop != &caller_loop) shard.playbacks.ReleaseStream(id);
      if (--release->pending_count == 0) caller_loop.Post(std::move(release->done));
    });
  }
}

void ShardPool::DistributeKeys() {
  for (Shard& shard : shards_) {
    shard.runtime.loop.Post([&shard, keys = keys_] {
      shard.keys = keys;
      shard.playbacks.UpdateKeys(keys);
    });
  }
  key_timer_->StartAfter(250ms);
}

}  // namespace stripecast
