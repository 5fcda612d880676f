#include <map>

#include "rpc/error_info.h"
#include "rpc/rpc.h"
#include "rpc/rpc.pb.h"
#include "rpc/rpc_limits.h"

namespace stripecast {
namespace {

// After a partition, TCP's exponential backoff keeps a connection silent long after the network has healed. A
// connection is therefore replaced when the server has not answered a request, or a ping, for this long.
constexpr Duration kSilenceTimeout = 3s;
constexpr Duration kPingInterval = 1s;
constexpr size_t kMaxNotificationBacklog = size_t{64} << 10;

using SerializedCompletion = Completion<RpcReply<std::string>>;

// The connection to one server and its pending calls.
class ServerLink final : public Channel::Handler {
 public:
  // `on_failed` must destroy the link.
  ServerLink(EventLoop& loop, std::string address, std::unique_ptr<Channel> channel, const Lifetime& client_lifetime,
             const std::function<std::string()>& get_token, Callback<> on_failed)
      : loop_(loop),
        address_(std::move(address)),
        channel_(std::move(channel)),
        client_lifetime_(client_lifetime),
        get_token_(get_token),
        on_failed_(std::move(on_failed)),
        ping_timer_(loop.CreateTimer([this] { CheckLiveness(); })) {
    channel_->SetHandler(*this, kRpcLimits);
  }

  void Call(const google::protobuf::MessageLite& body, Buffer payload, Duration timeout, SerializedCompletion done) {
    const uint64_t id = ++last_call_id_;
    auto timer = loop_.CreateTimer([this, id, timeout, method = body.GetTypeName()] {
      const PendingCall& call = calls_.at(id);
      if (loop_.Now() < call.start_time + timeout) return call.timer->StartAt(call.start_time + timeout);
      CompleteCall(
          id, MakeError(ErrorCode::kTimeout, "{} did not answer {} within {} s", address_, method, ToSeconds(timeout)));
    });
    calls_.emplace(id, PendingCall{std::move(done), std::move(timer), loop_.Now(), !payload.empty()})
        .first->second.timer->StartAfter(timeout);
    SendRequest(id, body, std::move(payload));
  }

  void Notify(const google::protobuf::MessageLite& body) {
    if (channel_->queued_byte_count() < kMaxNotificationBacklog) SendRequest(0, body, {});
  }

 private:
  struct PendingCall {
    SerializedCompletion done;
    std::unique_ptr<Timer> timer;
    TimePoint start_time;  // Of the timeout.
    bool has_request_payload = false;
    Buffer payload;  // Of the reply; it may arrive in several responses.
  };

  proto::RpcRequest MakeRequest() {
    proto::RpcRequest request;
    if (loop_.Now() < token_check_time_) return request;
    token_check_time_ = loop_.Now() + kTokenCheckInterval;
    if (std::string token = get_token_(); std::exchange(token_, token) != token) request.set_token(std::move(token));
    return request;
  }

  void SendRequest(uint64_t id, const google::protobuf::MessageLite& body, Buffer payload) {
    proto::RpcRequest request = MakeRequest();
    request.set_id(id);
    request.set_method(body.GetTypeName());
    body.SerializeToString(request.mutable_body());
    channel_->SendCoalesced(request, std::move(payload));
    last_send_time_ = loop_.Now();
    if (!ping_timer_->IsRunning()) ping_timer_->StartAfter(kPingInterval);
  }

  // Counts timer expiries, not elapsed time, so that a pause of this process is not mistaken for silence.
  void CheckLiveness() {
    const bool has_received =
        std::exchange(last_receive_time_, channel_->last_receive_time()) != channel_->last_receive_time();
    const bool has_written =
        std::exchange(last_backlog_, channel_->queued_byte_count()) > channel_->queued_byte_count();
    silent_time_ = has_received || has_written ? Duration::zero() : silent_time_ + kPingInterval;
    if (silent_time_ >= kSilenceTimeout) return OnClosed({ErrorCode::kUnavailable, "no response"});
    if (calls_.empty() && last_receive_time_ > last_send_time_) return;
    channel_->Send(MakeRequest());
    ping_timer_->StartAfter(kPingInterval);
  }

  void CompleteCall(uint64_t id, Result<RpcReply<std::string>> result) {
    if (auto call = calls_.extract(id)) call.mapped().done(std::move(result));
  }

  Buffer AllocatePayload(ByteSpan message, size_t length) override {
    proto::RpcResponse response;
    if (!ParseMessage(message, response) || !calls_.contains(response.id())) return Buffer::Allocate(length);
    Buffer& payload = calls_.at(response.id()).payload;
    const size_t missing_length = length + response.remaining_length();
    if (payload.empty() && missing_length <= kRpcLimits.max_payload_length) payload = Buffer::Allocate(missing_length);
    if (missing_length > payload.size()) return Buffer::Allocate(length);  // OnFrame rejects the response.
    return payload.Slice(payload.size() - missing_length, length);
  }

  void OnFrame(ByteSpan message, Buffer payload) override {
    proto::RpcResponse response;
    if (!ParseMessage(message, response)) return OnClosed({ErrorCode::kInternal, "malformed response"});
    if (response.has_error()) {
      if (response.id() == 0) return OnClosed(DecodeError(response.error()));
      return CompleteCall(response.id(), std::unexpected(DecodeError(response.error())));
    }
    const auto call = calls_.find(response.id());
    if (call == calls_.end()) return;
    if (payload.size() + response.remaining_length() > call->second.payload.size()) {
      return OnClosed(
          {ErrorCode::kInternal, "a response's remaining_length exceeds its payload's length or the limit"});
    }
    if (response.remaining_length() > 0) return;
    if (call->second.has_request_payload) {
      const TimePoint now = loop_.Now();
      for (auto later = std::next(call); later != calls_.end(); ++later) later->second.start_time = now;
    }
    CompleteCall(response.id(),
                 RpcReply<std::string>{std::move(*response.mutable_body()), std::move(call->second.payload)});
  }

  void OnClosed(const Error& error) override {
    const auto result = MakeError(error.code, "connection to {} failed: {}", address_, error.message);
    for (auto& [id, call] : calls_) {
      PostResult(loop_, SerializedCompletion(client_lifetime_.Bind(std::move(call.done))), result);
    }
    std::exchange(on_failed_, nullptr)();
  }

  EventLoop& loop_;
  std::string address_;
  std::unique_ptr<Channel> channel_;
  const Lifetime& client_lifetime_;
  const std::function<std::string()>& get_token_;
  std::string token_ = get_token_();
  TimePoint token_check_time_;
  Callback<> on_failed_;
  std::map<uint64_t, PendingCall> calls_;
  uint64_t last_call_id_ = 0;

  std::unique_ptr<Timer> ping_timer_;
  TimePoint last_send_time_;
  TimePoint last_receive_time_;
  size_t last_backlog_ = 0;
  Duration silent_time_{};
};

class RpcClientImpl final : public RpcClient {
 public:
  RpcClientImpl(Runtime runtime, std::function<std::string()> get_token)
      : runtime_(runtime), get_token_(std::move(get_token)) {}

  void Notify(const std::string& address, const google::protobuf::MessageLite& request) override {
    GetLink(address).Notify(request);
  }

  std::unique_ptr<Channel> OpenChannel(const std::string& address, const std::string& service) override {
    auto channel = std::make_unique<Channel>(runtime_.loop, runtime_.transport.Connect(address));
    proto::RpcHello hello;
    hello.set_protocol_version(kProtocolVersion);
    hello.set_token(get_token_());
    hello.set_service(service);
    channel->Send(hello);
    return channel;
  }

 private:
  void CallSerialized(const std::string& address, const google::protobuf::MessageLite& request, Buffer payload,
                      Duration timeout, SerializedCompletion done) override {
    GetLink(address).Call(request, std::move(payload), timeout, std::move(done));
  }

  ServerLink& GetLink(const std::string& address) {
    auto& link = links_[address];
    if (!link) {
      link = std::make_unique<ServerLink>(runtime_.loop, address, OpenChannel(address, ""), lifetime_, get_token_,
                                          [this, address] { links_.erase(address); });
    }
    return *link;
  }

  Runtime runtime_;
  std::function<std::string()> get_token_;
  std::map<std::string, std::unique_ptr<ServerLink>> links_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<RpcClient> RpcClient::Create(Runtime runtime, std::function<std::string()> get_token) {
  return std::make_unique<RpcClientImpl>(runtime, std::move(get_token));
}

}  // namespace stripecast
