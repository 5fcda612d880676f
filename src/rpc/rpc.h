#pragma once

#include <google/protobuf/message_lite.h>

#include <functional>
#include <memory>
#include <string>

#include "auth/credentials.h"
#include "io/runtime.h"

namespace stripecast {

class Channel;

// A response and the bulk bytes that travel outside it.
template <typename Response>
struct RpcReply {
  Response message;
  Buffer payload;
};

// Calls methods on any number of servers, over one connection to each. A method is named by its request type. Requests
// to one server arrive in order. Nothing is retried. Destruction drops the pending completions. A call's
// timeout excludes its wait behind payloads: it restarts whenever an earlier request with a payload succeeds.
class RpcClient {
 public:
  // `get_token` is called for each new connection, and about once a second while one is in use.
  static std::unique_ptr<RpcClient> Create(Runtime runtime, std::function<std::string()> get_token);
  virtual ~RpcClient() = default;

  template <typename Response>
  void Call(const std::string& address, const google::protobuf::MessageLite& request, Duration timeout,
            Completion<Response> done) {
    CallWithPayload<Response>(address, request, {}, timeout,
                              [done = std::move(done)](Result<RpcReply<Response>> reply) mutable {
                                if (!reply) return done(ForwardError(reply));
                                done(std::move(reply->message));
                              });
  }

  template <typename Response>
  void CallWithPayload(const std::string& address, const google::protobuf::MessageLite& request, Buffer payload,
                       Duration timeout, Completion<RpcReply<Response>> done) {
    CallSerialized(address, request, std::move(payload), timeout,
                   [done = std::move(done)](Result<RpcReply<std::string>> reply) mutable {
                     if (!reply) return done(ForwardError(reply));
                     Response response;
                     if (!response.ParseFromString(reply->message)) {
                       return done(MakeError(ErrorCode::kInternal, "malformed {}", response.GetTypeName()));
                     }
                     done(RpcReply<Response>{std::move(response), std::move(reply->payload)});
                   });
  }

  // Sends a request that has no response. It is dropped if the connection is congested or fails.
  virtual void Notify(const std::string& address, const google::protobuf::MessageLite& request) = 0;

  // Opens a dedicated, authenticated connection to a handler that was added with RpcServer::AddChannelService.
  virtual std::unique_ptr<Channel> OpenChannel(const std::string& address, const std::string& service) = 0;

 private:
  virtual void CallSerialized(const std::string& address, const google::protobuf::MessageLite& request, Buffer payload,
                              Duration timeout, Completion<RpcReply<std::string>> done) = 0;
};

// Answers one request. It may be used at once or later, also after the connection or the server is gone.
class RpcResponder {
 public:
  using Sender = std::function<void(Result<RpcReply<std::string>> reply, size_t remaining_length)>;

  explicit RpcResponder(Sender send) : send_(std::move(send)) {}

  // Further calls must append `remaining_length` bytes to `payload`.
  void Reply(const google::protobuf::MessageLite& response, Buffer payload = {}, size_t remaining_length = 0) const {
    send_(RpcReply<std::string>{response.SerializeAsString(), std::move(payload)}, remaining_length);
  }
  void Fail(std::unexpected<Error> error) const { send_(std::move(error), 0); }

 private:
  Sender send_;
};

// Serves methods to clients that present a valid token. A connection ends once its token's key is removed.
class RpcServer {
 public:
  // `keys` must outlive the server.
  static Result<std::unique_ptr<RpcServer>> Listen(Runtime runtime, const std::string& address, const KeyRing& keys);
  virtual ~RpcServer() = default;

  template <typename Request>
  void AddMethod(Role required_role, std::function<void(Request, RpcResponder)> handler) {
    AddMethodWithPayload<Request>(
        required_role, [handler = std::move(handler)](Request request, const Buffer&, RpcResponder responder) {
          handler(std::move(request), std::move(responder));
        });
  }

  template <typename Request>
  void AddMethodWithPayload(Role required_role, std::function<void(Request, Buffer, RpcResponder)> handler) {
    AddSerializedMethod(
        Request().GetTypeName(), required_role,
        [handler = std::move(handler)](const std::string& body, Buffer payload, RpcResponder responder) {
          Request request;
          if (!request.ParseFromString(body)) {
            return responder.Fail(MakeError(ErrorCode::kInvalidArgument, "malformed {}", request.GetTypeName()));
          }
          handler(std::move(request), std::move(payload), std::move(responder));
        });
  }

  // Hands over each connection that a server opens with RpcClient::OpenChannel(address, service).
  virtual void AddChannelService(const std::string& service, Callback<std::unique_ptr<Channel>> on_channel) = 0;

  // Limits the rate at which all requests together deliver their payloads; 0 removes the limit.
  virtual void SetPayloadRate(double bytes_per_second) = 0;
  // Returns when payload bytes of a client that is not a server last arrived. Its later requests wait behind them.
  [[nodiscard]] virtual TimePoint GetLastPayloadTime() const = 0;

  [[nodiscard]] virtual std::string GetAddress() const = 0;

 protected:
  using SerializedHandler = std::function<void(const std::string&, Buffer, RpcResponder)>;

 private:
  virtual void AddSerializedMethod(const std::string& method, Role required_role, SerializedHandler handler) = 0;
};

}  // namespace stripecast
