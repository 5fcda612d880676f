#pragma once

#include <functional>
#include <optional>

#include "node/node_context.h"
#include "protocol/membership.pb.h"

namespace stripecast {

// Announces a node to the head-ends in turn: at its start, and again whenever no poll confirms its record.
class Registration {
 public:
  // Returns nullopt while the node must not register.
  using RequestFactory = std::function<std::optional<proto::RegisterNode>()>;

  // `on_rejected` runs if a head-end finds that the node must not use its data directory, and with
  // kAlreadyExists whenever another node has kept its name or its disk for longer than a restart takes.
  Registration(NodeContext context, RequestFactory make_request, Callback<Error> on_rejected);

  void RecordPoll(bool needs_registration);

 private:
  void SendRequest();
  void HandleResponse(const Result<proto::RegistrationResult>& response);

  NodeContext context_;
  RequestFactory make_request_;
  Callback<Error> on_rejected_;
  std::unique_ptr<Timer> timer_;
  uint64_t headend_index_;
  bool is_registered_ = false;
  Duration retry_delay_;
  std::optional<ErrorCode> last_error_code_;
  std::optional<TimePoint> conflict_time_;  // Of the first kAlreadyExists since the last success.
  Lifetime lifetime_;
};

}  // namespace stripecast
