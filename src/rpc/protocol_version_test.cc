#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "rpc/channel.h"
#include "rpc/rpc.h"
#include "rpc/rpc.pb.h"
#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

struct ErrorRecorder final : Channel::Handler {
  void OnFrame(ByteSpan message, Buffer /*payload*/) override {
    proto::RpcResponse response;
    if (ParseMessage(message, response)) error_message = response.error().message();
  }
  void OnClosed(const Error& /*error*/) override {}

  std::string error_message;
};

TEST(ProtocolVersionTest, RpcServerRefusesAClientOfVersionThree) {
  SimulatedWorld world;
  const KeyRing keys = KeyRing::Generate();
  SimulatedProcess server_process(world, "server");
  SimulatedProcess client_process(world, "client");
  const auto server = RpcServer::Listen(server_process.runtime(), "server:1", keys).value();
  ErrorRecorder recorder;
  Channel channel(client_process.runtime().loop, client_process.runtime().transport.Connect("server:1"));
  channel.SetHandler(recorder, {});
  proto::RpcHello hello;
  hello.set_protocol_version(4);
  hello.set_token(IssueToken(keys, Role::kIngest));
  channel.Send(hello);
  world.RunFor(1s);
  EXPECT_THAT(recorder.error_message, testing::ContainsRegex("protocol version 4.* 5; upgrade the client"));
}

}  // namespace
}  // namespace stripecast
