#include "rpc/rpc.h"

#include <gtest/gtest.h>

#include "rpc/channel.h"
#include "rpc/rpc.pb.h"
#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

void SendSlice(const RpcResponder& responder, std::string_view slice, size_t remaining_length) {
  responder.Reply(proto::Empty(), Buffer::CopyFrom(AsBytes(slice)), remaining_length);
}

// The server echoes a Ticket and never answers an Empty.
class RpcTest : public testing::Test {
 protected:
  RpcTest() { StartServer(); }

  void StartServer() {
    server_.reset();
    server_ = RpcServer::Listen(server_process_.emplace(world_, "server").runtime(), "server:1", keys_).value();
    server_->AddMethodWithPayload<proto::Ticket>(
        Role::kIngest, [](auto request, auto payload, auto responder) { responder.Reply(request, payload); });
    server_->AddMethod<proto::Empty>(Role::kIngest, [this](auto, auto responder) { responders_.push_back(responder); });
  }

  Result<RpcReply<proto::Ticket>> Call(const google::protobuf::MessageLite& request, const Buffer& payload = {}) {
    return world_.Await<RpcReply<proto::Ticket>>(
        [&](auto done) { client_->CallWithPayload<proto::Ticket>("server:1", request, payload, 60s, done); });
  }

  SimulatedWorld world_;
  KeyRing keys_ = KeyRing::Generate();
  std::string token_ = IssueToken(keys_, Role::kIngest);
  std::optional<SimulatedProcess> server_process_;
  SimulatedProcess client_process_{world_, "client"};
  std::unique_ptr<RpcServer> server_;
  std::unique_ptr<RpcClient> client_ = RpcClient::Create(client_process_.runtime(), [this] { return token_; });
  std::vector<RpcResponder> responders_;
};

TEST_F(RpcTest, CarriesMessageAndPayloadOverSlowLink) {
  client_process_.host().link_mbit = 1;
  proto::Ticket request;
  request.set_account("account");
  const std::string payload(1 << 20, 'x');
  const auto reply = Call(request, Buffer::CopyFrom(AsBytes(payload))).value();
  EXPECT_EQ(reply.message.account(), "account");
  EXPECT_TRUE(AsText(reply.payload.span()) == payload);
}

TEST_F(RpcTest, StopsReadingRequestsWhileTheirRepliesAreNotRead) {
  constexpr int kRequestCount = 1000;
  int request_count = 0;
  const Buffer payload = Buffer::AllocateZeroed(1 << 20);
  server_->AddMethod<proto::Ticket>(Role::kIngest, [&](auto, auto responder) {
    ++request_count;
    responder.Reply(proto::Empty(), payload);
  });
  auto channel = client_->OpenChannel("server:1", "");
  proto::RpcRequest request;
  request.set_id(1);
  request.set_method(proto::Ticket().GetTypeName());
  for (int i = 0; i < kRequestCount; ++i) {
    channel->Send(request);
    world_.RunFor(10ms);
  }
  EXPECT_LT(request_count, 100);

  struct DiscardingHandler : Channel::Handler {
    void OnFrame(ByteSpan /*message*/, Buffer /*payload*/) override {}
    void OnClosed(const Error& error) override { ADD_FAILURE() << error.message; }
  } handler;
  const int paused_count = request_count;
  channel->SetHandler(handler, {.max_payload_length = 1 << 20});
  world_.RunFor(1s);
  EXPECT_GT(request_count, paused_count);
}

TEST_F(RpcTest, LimitsThePendingRequestsOfAClient) {
  for (int i = 0; i < 4096; ++i) client_->Call<proto::Empty>("server:1", proto::Empty(), 60s, [](auto) {});
  EXPECT_EQ(Call(proto::Ticket()).error().code, ErrorCode::kResourceExhausted);
  EXPECT_EQ(responders_.size(), 4096);
  responders_.pop_back();
  EXPECT_TRUE(Call(proto::Ticket()));
}

TEST_F(RpcTest, AConnectionOutlivesItsKeyOnlyWithANewToken) {
  const auto rotate_key = [this](bool updates_token) {
    const uint32_t old_key_id = std::exchange(keys_.active_key_id, keys_.AddKey());
    if (updates_token) token_ = IssueToken(keys_, Role::kIngest);
    keys_.keys.erase(old_key_id);
    world_.RunFor(2s);
  };
  std::optional<Result<proto::Empty>> pending_result;
  client_->Call<proto::Empty>("server:1", proto::Empty(), 60s, [&](auto result) { pending_result = result; });
  world_.RunFor(100ms);
  rotate_key(/*updates_token=*/true);
  EXPECT_TRUE(Call(proto::Ticket()));
  EXPECT_FALSE(pending_result);
  rotate_key(/*updates_token=*/false);
  ASSERT_TRUE(pending_result);
  EXPECT_EQ(Call(proto::Ticket()).error().code, ErrorCode::kUnauthenticated);
}

TEST_F(RpcTest, ClosesAServicesChannelWhenItsKeyIsRemoved) {
  struct ClosureRecorder : Channel::Handler {
    void OnFrame(ByteSpan /*message*/, Buffer /*payload*/) override {}
    void OnClosed(const Error& /*error*/) override { is_closed = true; }
    bool is_closed = false;
  } handler;
  std::unique_ptr<Channel> accepted;
  server_->AddChannelService("service", [&](std::unique_ptr<Channel> channel) {
    accepted = std::move(channel);
    accepted->SetHandler(handler, {});
  });
  token_ = IssueToken(keys_, Role::kServer);
  const auto channel = client_->OpenChannel("server:1", "service");
  world_.RunFor(5s);
  EXPECT_FALSE(handler.is_closed);
  keys_.keys.clear();
  world_.RunFor(2s);
  EXPECT_TRUE(handler.is_closed);
}

TEST_F(RpcTest, PacesPayloadsWithoutTimingOut) {
  server_->SetPayloadRate(100'000);
  const Buffer payload = Buffer::AllocateZeroed(2'000'000);
  TimePoint start_time = world_.Now();
  EXPECT_TRUE(Call(proto::Ticket(), payload));
  EXPECT_NEAR(ToSeconds(world_.Now() - start_time), 20, 1);
  server_->SetPayloadRate(0);
  start_time = world_.Now();
  EXPECT_TRUE(Call(proto::Ticket(), payload));
  EXPECT_LT(world_.Now() - start_time, 1s);
}

TEST_F(RpcTest, DoesNotPaceAServersPayloads) {
  token_ = IssueToken(keys_, Role::kServer);
  server_->SetPayloadRate(100'000);
  const TimePoint start_time = world_.Now();
  EXPECT_TRUE(Call(proto::Ticket(), Buffer::AllocateZeroed(2'000'000)));
  EXPECT_LT(world_.Now() - start_time, 1s);
}

TEST_F(RpcTest, AssemblesInterleavedSlicesOfReplies) {
  std::vector<std::string> payloads;
  for (int index = 0; index < 2; ++index) {
    client_->CallWithPayload<proto::Empty>("server:1", proto::Empty(), {}, 60s, [&](auto reply) {
      payloads.emplace_back(AsText(reply.value().payload.span()));
    });
  }
  world_.RunFor(1s);
  SendSlice(responders_.at(0), "ab", 3);
  SendSlice(responders_.at(1), "x", 1);
  SendSlice(responders_.at(0), "c", 2);
  SendSlice(responders_.at(1), "y", 0);
  SendSlice(responders_.at(0), "de", 0);
  world_.RunFor(1s);
  EXPECT_EQ(payloads, (std::vector<std::string>{"xy", "abcde"}));
}

TEST_F(RpcTest, RejectsSlicesBeyondThePayloadOrTheLimit) {
  for (const size_t remaining_length : {size_t{1}, size_t{1} << 31}) {
    server_->AddMethod<proto::Empty>(Role::kIngest, [remaining_length](auto, const auto& responder) {
      SendSlice(responder, "a", remaining_length);
      SendSlice(responder, "bcd", 0);
    });
    EXPECT_EQ(Call(proto::Empty()).error().code, ErrorCode::kInternal);
  }
}

TEST_F(RpcTest, RejectsForeignTokenAndWrongRole) {
  token_ = IssueToken(KeyRing::Generate(), Role::kServer);
  EXPECT_EQ(Call(proto::Ticket()).error().code, ErrorCode::kUnauthenticated);
  token_ = IssueToken(keys_, Role::kBackend);
  EXPECT_EQ(Call(proto::Ticket()).error().code, ErrorCode::kPermissionDenied);
}

TEST_F(RpcTest, TimesOutAndIgnoresLateReply) {
  EXPECT_EQ(Call(proto::Empty()).error().code, ErrorCode::kTimeout);
  responders_.at(0).Reply(proto::Empty());
  EXPECT_TRUE(Call(proto::Ticket()));
  server_.reset();
  responders_.at(0).Reply(proto::Empty());
}

TEST_F(RpcTest, ReconnectsAfterPowerLoss) {
  ASSERT_TRUE(Call(proto::Ticket()));
  server_process_->CutPower();
  StartServer();
  EXPECT_EQ(Call(proto::Ticket()).error().code, ErrorCode::kUnavailable);
  EXPECT_TRUE(Call(proto::Ticket()));
}

TEST_F(RpcTest, NotificationsResumeSoonAfterLongPartition) {
  ASSERT_TRUE(Call(proto::Ticket()));
  const auto notify_for = [&](Duration duration) {
    for (; duration > 0s; duration -= 100ms) {
      client_->Notify("server:1", proto::Empty());
      world_.RunFor(100ms);
    }
  };
  client_process_.host().blocked_destinations = {"server"};
  notify_for(60s);
  ASSERT_TRUE(responders_.empty());
  client_process_.host().blocked_destinations.clear();
  notify_for(3s);
  EXPECT_FALSE(responders_.empty());
}

TEST_F(RpcTest, DestructionDropsPendingCompletions) {
  bool is_completed = false;
  client_->Call<proto::Empty>("server:1", proto::Empty(), 1s, [&](auto) { is_completed = true; });
  world_.RunFor(10ms);
  client_.reset();
  world_.RunFor(10s);
  EXPECT_FALSE(is_completed);
}

}  // namespace
}  // namespace stripecast
