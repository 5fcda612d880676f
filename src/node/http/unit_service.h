#pragma once

#include <memory>

#include "node/push/delivery_context.h"

namespace stripecast {

struct RequestContext;

// Serves unit requests over HTTP, within the budgets and queues of pushed units; see docs/unit-requests.md.
// Not thread-safe.
class UnitService {
 public:
  // `markers` and the referents of `context` must outlive the service.
  static std::unique_ptr<UnitService> Create(const DeliveryContext& context, const MarkerLog& markers);
  virtual ~UnitService() = default;

  virtual void AddConnection(std::unique_ptr<Connection> connection) = 0;
  // Adds the requesting streams to the status of the subscriptions.
  virtual void AddToStatus(proto::DeliveryStatus& status) = 0;
  // Another transport creates its exchanges with it.
  virtual RequestContext& GetRequestContext() = 0;
};

}  // namespace stripecast
