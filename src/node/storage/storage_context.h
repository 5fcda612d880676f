#pragma once

#include "node/storage/background_io.h"
#include "node/storage/replica_store.h"

namespace stripecast {

// What all components of a StorageService share. The referents outlive them.
struct StorageContext {
  // Returns whether the node holds a slot that has not been rebuilt since its assignment.
  [[nodiscard]] bool NeedsRebuild() const {
    const auto slot = membership.GetSlot();
    return slot && membership.GetGroupConfig().slots(static_cast<int>(*slot)).needs_rebuild();
  }

  NodeContext node;
  EventLoop& loop;
  Membership& membership;
  ReplicaDirectory& directory;
  MarkerLog& marker_log;
  ReplicaStore& store;
  BackgroundIo& background_io;
};

}  // namespace stripecast
