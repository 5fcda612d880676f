#pragma once

#include <memory>

#include "node/push/delivery_context.h"

namespace stripecast {

// Serves unit requests over HTTP, within the budgets and queues of pushed units; see docs/unit-requests.md.
// Not thread-safe.
class UnitService {
 public:
  // The referents of `context` must outlive the service.
  static std::unique_ptr<UnitService> Create(const DeliveryContext& context);
  virtual ~UnitService() = default;

  virtual void AddConnection(std::unique_ptr<Connection> connection) = 0;
};

}  // namespace stripecast
