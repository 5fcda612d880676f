#include <map>
#include <optional>

#include "rpc/error_info.h"
#include "rpc/input_pacer.h"
#include "rpc/rpc.h"
#include "rpc/rpc.pb.h"
#include "rpc/rpc_limits.h"

namespace stripecast {
namespace {

constexpr Duration kHandshakeTimeout = 10s;
constexpr Duration kKeepaliveInterval = 500ms;
// A client that reads no replies gets no further requests served.
constexpr ChannelLimits kServerLimits{kRpcLimits.max_message_length, kRpcLimits.max_payload_length, size_t{32} << 20};
// Applies to every role but that of servers, which bound their own calls.
constexpr long kMaxPendingRequestCount = 4096;  // NOLINT(google-runtime-int): the type of use_count.

class RpcServerImpl final : public RpcServer {
 public:
  RpcServerImpl(Runtime runtime, const KeyRing& keys) : runtime_(runtime), keys_(keys) {}

  Result<> StartListening(const std::string& address) {
    auto listener = runtime_.transport.Listen(address, [this](std::unique_ptr<Connection> connection) {
      ++last_client_id_;
      clients_.try_emplace(last_client_id_, *this, last_client_id_, std::move(connection));
    });
    if (!listener) return ForwardError(listener);
    listener_ = std::move(*listener);
    return {};
  }

  void AddChannelService(const std::string& service, Callback<std::unique_ptr<Channel>> on_channel) override {
    services_[service] = std::move(on_channel);
  }

  void SetPayloadRate(double bytes_per_second) override { payload_pacer_.set_bytes_per_second(bytes_per_second); }

  [[nodiscard]] TimePoint GetLastPayloadTime() const override { return payload_pacer_.last_turn_time(); }

  [[nodiscard]] std::string GetAddress() const override { return listener_->GetAddress(); }

 private:
  class ClientLink final : public Channel::Handler {
   public:
    ClientLink(RpcServerImpl& server, uint64_t id, std::unique_ptr<Connection> connection)
        : server_(server),
          id_(id),
          channel_(std::make_unique<Channel>(server.runtime_.loop, std::move(connection))),
          handshake_timer_(server.runtime_.loop.CreateTimer([this] { Destroy(); })) {
      channel_->SetHandler(*this, {});
      handshake_timer_->StartAfter(kHandshakeTimeout);
    }

   private:
    void OnFrame(ByteSpan message, Buffer payload) override {
      if (!role_) return HandleHello(message);
      proto::RpcRequest request;
      if (!ParseMessage(message, request)) return Reject({ErrorCode::kInvalidArgument, "malformed request"});
      if (!request.token().empty() || channel_->last_receive_time() >= token_check_time_) {
        if (const auto valid = Authenticate(request.token().empty() ? token_ : request.token()); !valid)
          return Reject(valid.error());
      }
      if (request.method().empty()) {  // Any queued output answers a ping as well.
        if (!channel_->IsBlocked()) channel_->Send(proto::RpcResponse());
        return;
      }

      const RpcResponder responder(lifetime_.Bind([this, id = request.id(), token = request_token_](
                                                      Result<RpcReply<std::string>> reply, size_t remaining_length) {
        if (id != 0) SendResponse(id, std::move(reply), remaining_length);
      }));
      const auto method = server_.methods_.find(request.method());
      if (method == server_.methods_.end()) {
        return responder.Fail(
            MakeError(ErrorCode::kUnavailable, "the server is starting or has no method {}", request.method()));
      }
      if (const auto allowed = CheckRole(*role_, method->second.required_role); !allowed) {
        return responder.Fail(ForwardError(allowed));
      }
      if (role_ != Role::kServer && request_token_.use_count() - 1 > kMaxPendingRequestCount) {
        return responder.Fail(MakeError(ErrorCode::kResourceExhausted, "the connection has over {} pending requests",
                                        kMaxPendingRequestCount));
      }
      method->second.handler(request.body(), std::move(payload), responder);
    }

    void OnClosed(const Error& /*error*/) override { Destroy(); }

    Result<> Authenticate(const std::string& token) {
      const auto role = VerifyToken(server_.keys_, token);
      if (!role) return ForwardError(role);
      role_ = *role;
      token_ = token;
      token_check_time_ = channel_->last_receive_time() + kTokenCheckInterval;
      return {};
    }

    void HandleHello(ByteSpan message) {
      proto::RpcHello hello;
      if (!ParseMessage(message, hello)) return Reject({ErrorCode::kInvalidArgument, "malformed handshake"});
      if (const auto valid = CheckProtocolVersion(hello.protocol_version()); !valid) return Reject(valid.error());
      if (const auto valid = Authenticate(hello.token()); !valid) return Reject(valid.error());
      channel_->MarkAuthenticated();
      handshake_timer_->Cancel();
      if (hello.service().empty()) {
        // Servers pace what they send, and a throughput probe must not measure this limit.
        if (role_ != Role::kServer) channel_->SetInputPacer(server_.payload_pacer_, [this] { SendKeepalive(); });
        return channel_->SetHandler(*this, kServerLimits);
      }

      if (const auto allowed = CheckRole(*role_, Role::kServer); !allowed) return Reject(allowed.error());
      const auto service = server_.services_.find(hello.service());
      if (service != server_.services_.end()) {
        server_.WatchChannel(*channel_, token_);
        service->second(std::move(channel_));
      }
      Destroy();
    }

    // The client's pings wait behind its paced payloads.
    void SendKeepalive() {
      if (channel_->last_receive_time() < keepalive_time_ || channel_->IsBlocked()) return;
      keepalive_time_ = channel_->last_receive_time() + kKeepaliveInterval;
      channel_->Send(proto::RpcResponse());
    }

    void SendResponse(uint64_t id, Result<RpcReply<std::string>> reply, size_t remaining_length = 0) {
      proto::RpcResponse response;
      response.set_id(id);
      response.set_remaining_length(remaining_length);
      if (reply) {
        response.set_body(std::move(reply->message));
      } else {
        EncodeError(reply.error(), *response.mutable_error());
      }
      if (id == 0) return channel_->Send(response);  // The connection ends next.
      channel_->SendCoalesced(response, reply ? std::move(reply->payload) : Buffer());
    }

    void Reject(const Error& error) {
      SendResponse(0, std::unexpected(error));
      Destroy();
    }

    void Destroy() { server_.clients_.erase(uint64_t{id_}); }

    RpcServerImpl& server_;
    uint64_t id_;
    std::unique_ptr<Channel> channel_;
    std::unique_ptr<Timer> handshake_timer_;
    std::optional<Role> role_;
    std::string token_;
    TimePoint token_check_time_;
    TimePoint keepalive_time_;
    std::shared_ptr<bool> request_token_ = std::make_shared<bool>();  // Each pending request holds a copy.
    Lifetime lifetime_;
  };

  struct Method {
    Role required_role{};
    SerializedHandler handler;
  };

  // A channel that a service owns.
  struct ServiceChannel {
    Channel* channel;
    std::weak_ptr<void> lifetime_token;
    std::string token;
  };

  void WatchChannel(Channel& channel, const std::string& token) {
    service_channels_.push_back({&channel, channel.lifetime().GetToken(), token});
    if (!channel_timer_->IsRunning()) channel_timer_->StartAfter(kTokenCheckInterval);
  }

  void CloseUnauthenticatedChannels() {
    std::map<std::string, Result<Role>> roles;
    for (const auto& [channel, lifetime_token, token] : std::exchange(service_channels_, {})) {
      if (lifetime_token.expired()) continue;
      if (!roles.contains(token)) roles.emplace(token, VerifyToken(keys_, token));
      const Result<Role>& role = roles.at(token);
      role ? WatchChannel(*channel, token) : channel->Close(role.error());
    }
  }

  void AddSerializedMethod(const std::string& method, Role required_role, SerializedHandler handler) override {
    methods_[method] = {required_role, std::move(handler)};
  }

  Runtime runtime_;
  const KeyRing& keys_;
  InputPacer payload_pacer_;
  std::map<std::string, Method> methods_;
  std::map<std::string, Callback<std::unique_ptr<Channel>>> services_;
  std::map<uint64_t, ClientLink> clients_;
  std::vector<ServiceChannel> service_channels_;
  std::unique_ptr<Timer> channel_timer_ = runtime_.loop.CreateTimer([this] { CloseUnauthenticatedChannels(); });
  uint64_t last_client_id_ = 0;
  std::unique_ptr<Listener> listener_;
};

}  // namespace

Result<std::unique_ptr<RpcServer>> RpcServer::Listen(Runtime runtime, const std::string& address, const KeyRing& keys) {
  auto server = std::make_unique<RpcServerImpl>(runtime, keys);
  if (const auto started = server->StartListening(address); !started) return ForwardError(started);
  return server;
}

}  // namespace stripecast
