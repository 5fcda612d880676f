#include <gtest/gtest.h>

#include "io/test_runtime.h"

namespace stripecast {
namespace {

using TcpConnectionTest = SystemRuntimeTest;

TEST_F(TcpConnectionTest, APeerThatDoesNotReadIsNoSignOfCongestion) {
  std::unique_ptr<Connection> sender;
  const auto listener = runtime().transport.Listen("127.0.0.1:0", [&](auto accepted) { sender = std::move(accepted); });
  const auto receiver = runtime().transport.Connect(listener.value()->GetAddress());
  RunUntil([&] { return sender != nullptr; });

  const Buffer data = Buffer::AllocateZeroed(1 << 20);
  bool is_blocked = false;
  std::unique_ptr<Timer> timer;
  timer = runtime().loop.CreateTimer([&] {
    is_blocked = sender->Write(std::array{data.span()}).value() == 0;
    timer->StartAfter(10ms);
  });
  timer->StartAfter(0s);
  RunUntil([&] { return is_blocked && sender->GetCongestion() == Congestion::kNone; });
  EXPECT_TRUE(is_blocked);
}

}  // namespace
}  // namespace stripecast
