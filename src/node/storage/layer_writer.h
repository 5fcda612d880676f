#pragma once

#include "node/storage/storage_context.h"

namespace stripecast {

// Writes one layer under its partial name, and syncs in small steps so that other syncs on the disk never wait for much
// data. The caller holds the replica's lock.
class LayerWriter {
 public:
  LayerWriter(const StorageContext& context, ReplicaKey key, uint32_t layer, BackgroundClass priority);

  // Calls run one at a time, in order. After a failure, every later call fails.
  Task<> WriteRange(uint64_t offset, Buffer data);
  // Makes the layer durable under its final name.
  Task<> FinishLayer();

 private:
  Task<> SyncFile();

  const StorageContext& context_;
  ReplicaFile partial_file_;
  BackgroundClass priority_;
  Result<> status_;
  uint64_t unsynced_bytes_ = 0;
  Semaphore lock_;
  TaskGroup syncs_;
};

}  // namespace stripecast
