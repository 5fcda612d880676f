#pragma once

#include "node/storage/background_io.h"
#include "node/storage/replica_store.h"

namespace stripecast {

// What all components of a StorageService share. The referents outlive them.
struct StorageContext {
  NodeContext node;
  EventLoop& loop;
  Membership& membership;
  ReplicaDirectory& directory;
  MarkerLog& marker_log;
  ReplicaStore& store;
  BackgroundIo& background_io;
};

}  // namespace stripecast
