#pragma once

#include <memory>

#include "node/storage/storage_context.h"
#include "protocol/node_status.pb.h"

namespace stripecast {

// Everything that changes or checks a node's replicas: ingest, export, rebuild, mirrors, copies, scrub and deletion.
class StorageService {
 public:
  static std::unique_ptr<StorageService> Start(const StorageContext& context);
  virtual ~StorageService() = default;
  [[nodiscard]] virtual proto::StorageStatus GetStatus() const = 0;
};

}  // namespace stripecast
