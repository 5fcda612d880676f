#pragma once

#include "base/buffer.h"
#include "node/http/unit_request.h"

namespace stripecast {

// Frames the answer to one unit request for a transport. The answer is one error, or StartUnit and then the slices,
// which Abort may end early. No call may destroy the exchange.
class UnitResponder {
 public:
  struct UnitHead {
    size_t unit_length = 0;
    std::optional<BodyRange> range;  // Without it, the slices are the whole unit.
    std::string entity_tag;          // The same at every node.
    Duration start_delay{};          // See RequestTracker::Decision.
  };

  virtual ~UnitResponder() = default;

  virtual void SendError(const Error& error) = 0;
  // The request's range selects no byte of the unit.
  virtual void RejectRange(const Error& error, size_t /*unit_length*/) { SendError(error); }
  virtual void StartUnit(const UnitHead& head) = 0;
  // The answer to a HEAD request has one empty slice.
  virtual void SendSlice(Buffer slice) = 0;
  virtual void Abort(const Error& error) = 0;
};

}  // namespace stripecast
