#include "client/viewer/group_links.h"

#include <gtest/gtest.h>

#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

// Four nodes that accept connections and never answer.
struct GroupLinksTest : testing::Test, GroupLinks::Observer {
  GroupLinksTest() {
    for (SlotIndex slot = 0; slot < connections.size(); ++slot) {
      const std::string address = fmt::format("nodes:{}", slot + 1);
      config.add_slots()->set_viewer_address(address);
      const auto accept_connection = [this, slot](std::unique_ptr<Connection> connection) {
        connections[slot] = std::move(connection);
        accepted_slots |= GetSlotBit(slot);
      };
      listeners.push_back(nodes.runtime().transport.Listen(address, accept_connection).value());
    }
  }

  proto::ViewerMessage MakeFirstMessage(bool /*is_reconnection*/) override { return {}; }
  Buffer AllocateSlice(SlotIndex /*slot*/, const proto::UnitSlice& /*slice*/, size_t /*length*/) override { return {}; }
  void OnNodeMessage(SlotIndex /*slot*/, const proto::NodeMessage& /*message*/, const Buffer& /*payload*/) override {}
  void OnHealthChanged() override {}

  SlotMask GetAcceptedSlotsAfter(Duration delay) {
    world.RunFor(delay);
    return accepted_slots;
  }

  // Makes the node of `slot` answer its subscription with `reported_config`.
  std::unique_ptr<Channel> AnswerSubscription(SlotIndex slot, const proto::GroupConfig& reported_config) {
    auto channel = std::make_unique<Channel>(nodes.loop(), std::move(connections[slot]));
    proto::NodeMessage message;
    *message.mutable_subscribed()->mutable_view()->mutable_config() = reported_config;
    channel->Send(message);
    world.RunFor(10ms);
    return channel;
  }

  SimulatedWorld world{1};
  SimulatedProcess nodes{world, "nodes"};
  SimulatedProcess viewer{world, "viewer"};
  proto::GroupConfig config;
  std::vector<std::unique_ptr<Listener>> listeners;
  std::array<std::unique_ptr<Connection>, 4> connections;
  SlotMask accepted_slots = 0;
  GroupLinks links{viewer.runtime(), *this};
};

TEST_F(GroupLinksTest, OpensDeferredLinksOnDemandOrBeforeTheSilenceTimeout) {
  links.Connect(config, /*unavailable_slots=*/0, /*deferred_slots=*/0b1100);
  EXPECT_EQ(GetAcceptedSlotsAfter(100ms), 0b0011);
  links.OpenDeferredLinks(0b0101);
  EXPECT_EQ(GetAcceptedSlotsAfter(100ms), 0b0111);
  EXPECT_EQ(GetAcceptedSlotsAfter(250ms), 0b1111);
  EXPECT_EQ(links.GetFaultySlots(), 0);
}

TEST_F(GroupLinksTest, OpensNoLinkDuringTheConnectDelay) {
  links.Connect(config, /*unavailable_slots=*/0b0010, /*deferred_slots=*/0b1100, /*connect_delay=*/5s);
  EXPECT_EQ(GetAcceptedSlotsAfter(4900ms), 0);
  EXPECT_EQ(GetAcceptedSlotsAfter(200ms) & 0b1101, 0b1101);
  EXPECT_EQ(links.GetFaultySlots(), 0b0010);
}

TEST_F(GroupLinksTest, OpensDeferredLinksAtTheFirstFault) {
  links.Connect(config, /*unavailable_slots=*/0, /*deferred_slots=*/0b1100);
  ASSERT_EQ(GetAcceptedSlotsAfter(50ms), 0b0011);
  connections[1].reset();
  EXPECT_EQ(GetAcceptedSlotsAfter(50ms), 0b1111);
  EXPECT_EQ(links.GetFaultySlots(), 0b0010);
}

TEST_F(GroupLinksTest, DefersNothingIfANeededSlotIsUnavailable) {
  links.Connect(config, /*unavailable_slots=*/0b1000, /*deferred_slots=*/0b1100);
  EXPECT_EQ(GetAcceptedSlotsAfter(50ms), 0b0011);
  accepted_slots = 0;
  links.Connect(config, /*unavailable_slots=*/0b0001, /*deferred_slots=*/0b1100);
  EXPECT_EQ(GetAcceptedSlotsAfter(50ms), 0b1110);
}

TEST_F(GroupLinksTest, AnExcludedNodeCannotKeepItsConnectionBySendingData) {
  links.Connect(config, /*unavailable_slots=*/0, /*deferred_slots=*/0);
  world.RunFor(50ms);
  const auto probed_channel = AnswerSubscription(0, config);
  const auto fenced_channel = AnswerSubscription(1, config);
  links.Probe(0, {});
  links.Fence(1, {});
  for (int step = 0; step < 9; ++step) {
    for (Channel* channel : {probed_channel.get(), fenced_channel.get()}) channel->Send(proto::NodeMessage());
    world.RunFor(500ms);
  }
  EXPECT_EQ(links.failed_slots() & 0b0011, 0b0010);
}

TEST_F(GroupLinksTest, KeepsTheConnectionsOfAGroupThatReadsItsProbesLate) {
  links.Connect(config, /*unavailable_slots=*/0, /*deferred_slots=*/0);
  world.RunFor(50ms);
  const std::array channels{AnswerSubscription(0, config), AnswerSubscription(1, config), AnswerSubscription(2, config),
                            AnswerSubscription(3, config)};
  links.Probe(0, {});
  links.Probe(1, {});
  world.RunFor(19s);
  EXPECT_EQ(links.failed_slots(), 0);
  world.RunFor(2s);
  EXPECT_EQ(links.failed_slots(), 0b0011);
}

TEST_F(GroupLinksTest, AProbeDoesNotReplaceAConnectionThatWaitsInASlowGroup) {
  links.Connect(config, /*unavailable_slots=*/0, /*deferred_slots=*/0);
  ASSERT_EQ(GetAcceptedSlotsAfter(50ms), 0b1111);
  accepted_slots = 0;
  world.RunFor(10s);
  links.Probe(0, {});
  EXPECT_EQ(GetAcceptedSlotsAfter(1s), 0);
  EXPECT_TRUE(links.HasQueuedLink());
}

TEST_F(GroupLinksTest, ClosesTheConnectionOfTheOnlyNodeThatDoesNotAnswer) {
  links.Connect(config, /*unavailable_slots=*/0, /*deferred_slots=*/0);
  world.RunFor(50ms);
  const std::array channels{AnswerSubscription(0, config), AnswerSubscription(1, config), AnswerSubscription(2, config),
                            AnswerSubscription(3, config)};
  links.Probe(0, {});
  world.RunFor(4100ms);
  EXPECT_EQ(links.failed_slots(), 0b0001);
}

TEST_F(GroupLinksTest, TheAnswerToAnEarlierProbeDoesNotConfirmAnExclusion) {
  links.Connect(config, /*unavailable_slots=*/0, /*deferred_slots=*/0);
  world.RunFor(50ms);
  const std::array channels{AnswerSubscription(0, config), AnswerSubscription(1, config)};
  proto::NodeMessage answer;
  answer.mutable_notice();
  for (SlotIndex slot = 0; slot < channels.size(); ++slot) {
    links.Probe(slot, {});
    links.Fence(slot, {});
    channels[slot]->Send(answer);
  }
  channels[0]->Send(answer);
  world.RunFor(4500ms);
  EXPECT_EQ(links.failed_slots() & 0b0011, 0b0010);
}

TEST_F(GroupLinksTest, AnExclusionDuringTheSubscriptionNeedsItsOwnAnswer) {
  links.Connect(config, /*unavailable_slots=*/0, /*deferred_slots=*/0);
  world.RunFor(50ms);
  links.Probe(0, {});
  links.Fence(0, {});
  const auto channel = AnswerSubscription(0, config);
  proto::NodeMessage answer;
  answer.mutable_notice();
  channel->Send(answer);
  world.RunFor(4500ms);
  EXPECT_TRUE(HasSlot(links.failed_slots(), 0));
}

TEST_F(GroupLinksTest, AGrantDoesNotReplaceAnAddressThatTheNodesHaveReported) {
  proto::GroupConfig outdated_config = config;
  outdated_config.mutable_slots(3)->set_viewer_address("nodes:9");
  links.Connect(outdated_config, /*unavailable_slots=*/0, /*deferred_slots=*/0);
  ASSERT_EQ(GetAcceptedSlotsAfter(50ms), 0b0111);
  std::vector<std::unique_ptr<Channel>> channels;
  channels.reserve(3);
  for (SlotIndex slot = 0; slot < 3; ++slot) channels.push_back(AnswerSubscription(slot, config));
  links.UpdateConfig(outdated_config);
  EXPECT_EQ(GetAcceptedSlotsAfter(2s), 0b1111);
}

}  // namespace
}  // namespace stripecast
