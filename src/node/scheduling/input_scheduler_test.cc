#include "node/scheduling/input_scheduler.h"

#include <gmock/gmock.h>

#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

using testing::ElementsAre;

// Is readable whenever the test calls `on_ready`.
struct FakeConnection final : ConnectionWrapper {
  FakeConnection() : ConnectionWrapper(nullptr) {}
  void WaitReadable(Callback<> callback) override { on_ready = std::move(callback); }

  Callback<> on_ready;
};

class InputSchedulerTest : public testing::Test {
 protected:
  using ConnectionHandle = std::unique_ptr<InputScheduler::ScheduledConnection>;

  // Returns a connection with input, whose turn records `name` and then runs `on_turn`.
  ConnectionHandle AddReadableConnection(const std::string& name, const std::function<void()>& on_turn = [] {}) {
    auto inner = std::make_unique<FakeConnection>();
    FakeConnection& fake = *inner;
    auto connection = std::make_unique<InputScheduler::ScheduledConnection>(scheduler_, std::move(inner));
    connection->WaitReadable([this, name, on_turn] {
      events_.push_back(name);
      on_turn();
    });
    fake.on_ready();
    return connection;
  }

  Callback<> MakeRecorder(const std::string& name) {
    return [this, name] { events_.push_back(name); };
  }

  SimulatedWorld world_{1};
  SimulatedProcess node_{world_, "node"};
  InputScheduler scheduler_{node_.loop()};
  std::vector<std::string> events_;
};

TEST_F(InputSchedulerTest, OtherTasksRunBetweenTheConnections) {
  const std::array connections{AddReadableConnection("a"), AddReadableConnection("b"), AddReadableConnection("c")};
  node_.loop().Post(MakeRecorder("heartbeat"));
  world_.RunFor(1ms);
  EXPECT_THAT(events_, ElementsAre("a", "heartbeat", "b", "c"));
}

TEST_F(InputSchedulerTest, WorkThatNeedsTheInputMovesItsConnectionAhead) {
  const std::array connections{AddReadableConnection("a"), AddReadableConnection("b")};
  connections[1]->RunAfterInput(MakeRecorder("replaced"));
  connections[1]->RunAfterInput(MakeRecorder("push"));
  world_.RunFor(1ms);
  connections[0]->RunAfterInput(MakeRecorder("at once"));
  EXPECT_THAT(events_, ElementsAre("b", "push", "a", "at once"));
}

TEST_F(InputSchedulerTest, WorkThatATurnRequestsRunsAtItsEnd) {
  ConnectionHandle connection;
  connection = AddReadableConnection("first message", [&] {
    connection->RunAfterInput(MakeRecorder("push"));
    events_.emplace_back("last message");
  });
  world_.RunFor(1ms);
  EXPECT_THAT(events_, ElementsAre("first message", "last message", "push"));
}

TEST_F(InputSchedulerTest, AConnectionMayEndWhileItWaitsOrInItsTurn) {
  ConnectionHandle closed;
  closed = AddReadableConnection("closed", [&] { closed.reset(); });
  closed->RunAfterInput(MakeRecorder("push"));
  AddReadableConnection("queued");
  AddReadableConnection("expedited")->RunAfterInput(MakeRecorder("push"));
  const ConnectionHandle open = AddReadableConnection("open");
  world_.RunFor(1ms);
  EXPECT_THAT(events_, ElementsAre("closed", "open"));
}

TEST_F(InputSchedulerTest, ReportsHowLongInputHasWaited) {
  node_.loop().SetPaused(true);
  const ConnectionHandle connection = AddReadableConnection("a");
  world_.RunFor(1s);
  EXPECT_TRUE(scheduler_.IsBacklogged());
  node_.loop().SetPaused(false);
  world_.RunFor(1ms);
  EXPECT_FALSE(scheduler_.IsBacklogged());
  EXPECT_NEAR(ToSeconds(connection->TakeDelay()), 1, 0.01);
  EXPECT_EQ(connection->TakeDelay(), 0s);
}

}  // namespace
}  // namespace stripecast
