#pragma once

#include <optional>

#include "node/node_context.h"
#include "protocol/membership.pb.h"

namespace stripecast {

// Announces a node to the head-ends in turn: at its start, and again whenever none of them polls it.
class Registration {
 public:
  Registration(NodeContext context, const proto::NodeProperties& properties);

  void RecordPoll(bool needs_registration);

 private:
  void SendRequest();

  NodeContext context_;
  proto::RegisterNode request_;
  std::unique_ptr<Timer> timer_;
  uint64_t headend_index_;
  bool is_registered_ = false;
  Duration retry_delay_;
  std::optional<ErrorCode> last_error_code_;
  Lifetime lifetime_;
};

}  // namespace stripecast
