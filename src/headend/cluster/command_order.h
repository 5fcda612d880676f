#pragma once

#include "base/task.h"
#include "headend/cluster/cluster_state.h"
#include "headend/headend_context.h"

namespace stripecast {

// The query parameter with a command's number.
constexpr const char* kCommandParameter = "command";

// Numbers the operator's commands, so that a delayed or repeated request cannot undo a later one.
//
// A client takes a number before its first attempt, and each setting stores the number of the last command that wrote
// it. A command that starts after another's acknowledgement has a higher number. Not thread-safe.
class CommandOrder {
 public:
  using Handler = std::function<void(const ApiCall&, uint64_t command)>;

  // Adds the route that issues numbers.
  CommandOrder(HeadendContext context, const ClusterState& state);

  // Runs `handler` with the number in the call's kCommandParameter, or with a new one if it has none.
  void RunCommand(const ApiCall& call, Handler handler);

 private:
  Task<> AnswerCall(ApiCall call, Handler handler);
  Task<uint64_t> ResolveNumber(std::string text);

  HeadendContext context_;
  const ClusterState& state_;
  TaskGroup calls_;
};

// Fails if the client has closed the connection of `call`, after which it may have sent a later command.
Result<> CheckClientWaits(const ApiCall& call);

// Fails if a command after `command` has written the setting, whose stored number is `last_command`, or if
// `command` itself has written another value, which is when `is_same_request` is false.
Result<> CheckCommandOrder(uint64_t command, uint64_t last_command, bool is_same_request = true);

}  // namespace stripecast
