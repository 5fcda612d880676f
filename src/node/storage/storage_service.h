#pragma once

#include <memory>

#include "node/storage/background_io.h"
#include "protocol/node_status.pb.h"

namespace stripecast {

// Everything that changes or checks a node's replicas: ingest, export, rebuild, mirrors, copies, scrub and deletion.
class StorageService {
 public:
  static std::unique_ptr<StorageService> Start(NodeContext context, Membership& membership, ReplicaStore& store,
                                               BackgroundIo& background_io);
  virtual ~StorageService() = default;
  [[nodiscard]] virtual proto::StorageStatus GetStatus() const = 0;
};

}  // namespace stripecast
