#pragma once

#include "base/task.h"
#include "rpc/rpc.h"
#include "rpc/rpc.pb.h"

namespace stripecast {

// RPCs as coroutines. The result type selects the response: void is proto::Empty, Buffer is proto::Empty with that
// payload, and any other type is the response message.

template <typename T = void>
Task<T> CallRpc(RpcClient& client, const std::string& address, const google::protobuf::MessageLite& request,
                Duration timeout, const Buffer& payload = Buffer()) {
  constexpr bool kIsMessage = std::is_base_of_v<google::protobuf::MessageLite, T>;
  using Response = std::conditional_t<kIsMessage, T, proto::Empty>;
  auto reply = co_await CallAsync<RpcReply<Response>>(&RpcClient::CallWithPayload<Response>, client, address, request,
                                                      payload, timeout);
  if (!reply) co_return ForwardError(reply);
  if constexpr (std::is_void_v<T>) {
    co_return {};
  } else if constexpr (kIsMessage) {
    co_return std::move(reply->message);
  } else {
    co_return std::move(reply->payload);
  }
}

template <typename T>
void SendResult(const RpcResponder& responder, const Result<T>& result) {
  if (!result) {
    responder.Fail(ForwardError(result));
  } else if constexpr (std::is_void_v<T>) {
    responder.Reply(proto::Empty());
  } else if constexpr (std::is_same_v<T, Buffer>) {
    responder.Reply(proto::Empty(), *result);
  } else {
    responder.Reply(*result);
  }
}

template <typename T>
Task<> RespondWithResult(RpcResponder responder, Task<T> task) {
  const auto result = co_await task;
  SendResult(responder, result);
  co_return {};
}

}  // namespace stripecast
