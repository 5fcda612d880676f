#include "headend/cluster/command_order.h"

#include <absl/strings/numbers.h>

namespace stripecast {
namespace {

constexpr const char* kCounterKey = "commands/last";
constexpr int kMaxAttemptCount = 10;
// A number from before a loss of etcd may be ahead of this head-end's clock.
constexpr Duration kMaxClockSkew = 24h;

}  // namespace

CommandOrder::CommandOrder(HeadendContext context, const ClusterState& state) : context_(context), state_(state) {
  context.api.AddRoute("POST", "/v1/commands", Role::kAdmin, [this](const ApiCall& call) {
    RunCommand(call, [](const ApiCall& numbered, uint64_t command) { numbered.Reply({{kCommandParameter, command}}); });
  });
}

void CommandOrder::RunCommand(const ApiCall& call, Handler handler) {
  calls_.AddTask(AnswerCall(call, std::move(handler)));
}

Task<> CommandOrder::AnswerCall(ApiCall call, Handler handler) {
  if (!state_.is_metadata_available) {
    call.Fail(MakeError(ErrorCode::kUnavailable, "the head-end cannot use etcd"));
    co_return {};
  }
  Result<uint64_t> command = co_await ResolveNumber(call.GetParameter(kCommandParameter));
  // A request without a number is concurrent with other commands only for as long as its client waits.
  if (const auto awaited = CheckClientWaits(call); !awaited) command = ForwardError(awaited);
  command ? handler(call, *command) : call.Fail(ForwardError(command));
  co_return {};
}

Task<uint64_t> CommandOrder::ResolveNumber(std::string text) {
  const RangeRequest request = MakePrefixRange(kCounterKey);
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const auto page = co_await CallAsync<RangeResult>(&KeyValueStore::ReadRange, context_.store, request);
    if (!page) co_return ForwardError(page);
    const KeyValue counter = page->entries.empty() ? KeyValue() : page->entries.front();
    uint64_t last_command = 0;
    std::ignore = absl::SimpleAtoi(counter.value, &last_command);
    // The clock, the stamp and the groups' configurations keep the numbers rising through a loss of etcd.
    last_command = std::max(last_command, GetLastCommand(state_.get_catalog_stamp()));
    last_command = std::max<uint64_t>(last_command, context_.runtime.loop.GetWallTime().time_since_epoch() / 1ms);
    for (const proto::GroupConfig* config : state_.GetGroupConfigs()) {
      last_command = std::max(last_command, config->drain_command());
      for (const auto& slot : config->slots()) last_command = std::max(last_command, slot.command());
    }

    if (!text.empty()) {
      uint64_t command = 0;
      if (absl::SimpleAtoi(text, &command) && command <= last_command + (kMaxClockSkew / 1ms)) co_return command;
      co_return MakeError(ErrorCode::kInvalidArgument, "the parameter \"{}\" is not a number from POST /v1/commands",
                          kCommandParameter);
    }
    const Transaction transaction{{{kCounterKey, counter.revision}}, {{kCounterKey, std::to_string(last_command + 1)}}};
    const auto committed = co_await CallAsync<Revision>(&KeyValueStore::Commit, context_.store, transaction);
    if (committed) co_return last_command + 1;
    if (committed.error().code != ErrorCode::kFailedPrecondition) co_return ForwardError(committed);
  }
  co_return MakeError(ErrorCode::kUnavailable, "other commands took the next {} numbers; retry", kMaxAttemptCount);
}

Result<> CheckClientWaits(const ApiCall& call) {
  if (!call.IsAborted()) return {};
  return MakeError(ErrorCode::kUnavailable, "the client has closed its connection");
}

Result<> CheckCommandOrder(uint64_t command, uint64_t last_command, bool is_same_request) {
  if (command != 0 && command == last_command && !is_same_request) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "command {} has no effect, because another request has used that number; take a new one from "
                     "POST /v1/commands",
                     command);
  }
  if (command >= last_command) return {};
  return MakeError(ErrorCode::kFailedPrecondition,
                   "command {} has no effect, because the later command {} has changed the same setting", command,
                   last_command);
}

}  // namespace stripecast
