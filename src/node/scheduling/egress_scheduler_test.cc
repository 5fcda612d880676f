#include "node/scheduling/egress_scheduler.h"

#include <gtest/gtest.h>

#include <list>

#include "protocol/rpc.pb.h"
#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

// A host that discards what an endless transfer sends to it.
class Receiver final : private Channel::Handler {
 public:
  Receiver(SimulatedProcess& sender, EgressScheduler& scheduler, const std::string& name, Priority priority)
      : process_(sender.loop().world(), name),
        listener_(process_.runtime().transport.Listen(":1", std::bind_front(&Receiver::Accept, this)).value()),
        output_(sender.loop(), sender.runtime().transport.Connect(name + ":1")),
        flow_(scheduler, output_, /*is_peer=*/false),
        transfer_(scheduler, {priority, &flow_, 1 << 20, [this](size_t /*offset*/, size_t length) {
                                output_.Send(proto::RpcRequest(), Buffer::AllocateZeroed(length));
                              }}) {
    transfer_.AddBytes(size_t{1} << 40);
  }

  SimulatedHost& host() { return process_.host(); }
  EgressScheduler::Flow& flow() { return flow_; }
  EgressScheduler::Transfer& transfer() { return transfer_; }
  double TakeReceivedMbit() { return std::exchange(received_byte_count_, 0) * 8e-6; }

 private:
  void Accept(std::unique_ptr<Connection> connection) {
    input_.emplace(process_.loop(), std::move(connection)).SetHandler(*this, {.max_payload_length = 1 << 20});
  }
  void OnFrame(ByteSpan /*message*/, Buffer payload) override {
    received_byte_count_ += static_cast<double>(payload.size());
  }
  void OnClosed(const Error& error) override { ADD_FAILURE() << error.message; }

  SimulatedProcess process_;
  std::unique_ptr<Listener> listener_;
  std::optional<Channel> input_;
  Channel output_;
  EgressScheduler::Flow flow_;
  EgressScheduler::Transfer transfer_;
  double received_byte_count_ = 0;
};

class EgressSchedulerTest : public testing::Test {
 protected:
  SimulatedWorld world_;
  SimulatedProcess node_{world_, "node"};
  EgressScheduler scheduler_{node_.runtime(), 100, 1s};
  Receiver urgent_{node_, scheduler_, "urgent", {WorkClass::kScheduled}};
  Receiver other_{node_, scheduler_, "other", {WorkClass::kExcess}};
};

TEST_F(EgressSchedulerTest, PacesTheLinkAndReordersATransferInPlace) {
  world_.RunFor(1s);
  EXPECT_NEAR(urgent_.TakeReceivedMbit(), 94, 3);
  urgent_.transfer().SetPriority({WorkClass::kIdle});
  world_.RunFor(1s);
  EXPECT_NEAR(other_.TakeReceivedMbit(), 94, 3);
}

TEST_F(EgressSchedulerTest, ASlowReceiverFillsItsDownlinkAndLeavesTheRest) {
  urgent_.host().link_mbit = 10;
  urgent_.host().network_delay = 75ms;
  world_.RunFor(5s);
  EXPECT_GT(urgent_.TakeReceivedMbit() / 5, 8);
  EXPECT_GT(other_.TakeReceivedMbit() / 5, 82);
}

TEST_F(EgressSchedulerTest, RetransmissionsAreChargedToTheLink) {
  urgent_.host().link_mbit = 30;
  urgent_.host().network_delay = 20ms;
  urgent_.host().queue.max_delay = 10ms;
  world_.RunFor(5s);
  EXPECT_LT((urgent_.TakeReceivedMbit() + other_.TakeReceivedMbit()) / 5, 92);
  EXPECT_NEAR(node_.host().egress.sent_byte_count() * 8e-6 / 5, 99, 1);
}

TEST_F(EgressSchedulerTest, ReportsAFlowAsStalledDuringAPartition) {
  std::vector<bool> states;
  urgent_.flow().SetStallHandler([&] { states.push_back(urgent_.flow().IsStalled()); });
  world_.RunFor(100ms);
  node_.host().blocked_destinations.insert("urgent");
  world_.RunFor(2s);
  EXPECT_NEAR(other_.TakeReceivedMbit() / 2, 94, 3);
  node_.host().blocked_destinations.clear();
  world_.RunFor(3s);
  EXPECT_EQ(states, (std::vector{true, false}));
}

}  // namespace
}  // namespace stripecast
