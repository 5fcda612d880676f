#include "tools/load/downlink.h"

#include <gtest/gtest.h>

#include "protocol/viewer.pb.h"
#include "rpc/channel.h"
#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

struct FrameCounter final : Channel::Handler {
  void OnFrame(ByteSpan /*message*/, Buffer /*payload*/) override { ++frame_count; }
  void OnClosed(const Error& error) override { ADD_FAILURE() << error.message; }

  int frame_count = 0;
};

TEST(DownlinkTest, KeepsItsRateAfterIdleTimeAndOnALateLoop) {
  SimulatedWorld world;
  SimulatedProcess node(world, "node");
  SimulatedProcess viewer(world, "viewer");
  std::unique_ptr<Channel> sender;
  const auto listener = node.runtime().transport.Listen("node:1", [&](std::unique_ptr<Connection> connection) {
    sender = std::make_unique<Channel>(node.loop(), std::move(connection));
  });
  FrameCounter frames;
  Channel receiver(viewer.loop(), CreateDownlinkTransport(viewer.runtime(), 0.8)->Connect("node:1"));
  receiver.SetHandler(frames, {.max_payload_length = 200'000});

  for (const Duration lateness : {0ms, 50ms}) {
    world.RunFor(5s);
    frames.frame_count = 0;
    const TimePoint start_time = node.loop().Now();
    sender->Send(proto::NodeMessage(), Buffer::AllocateZeroed(200'000));
    while (frames.frame_count == 0) {
      viewer.SetPaused(true);
      world.RunFor(lateness);
      viewer.SetPaused(false);
      world.RunFor(1ms);
    }
    EXPECT_GT(node.loop().Now() - start_time, 1975ms);
    EXPECT_LT(node.loop().Now() - start_time, 2200ms);
  }
}

}  // namespace
}  // namespace stripecast
