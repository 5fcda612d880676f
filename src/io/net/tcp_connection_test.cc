#include <gtest/gtest.h>

#include "io/test_runtime.h"

namespace stripecast {
namespace {

using TcpConnectionTest = SystemRuntimeTest;

TEST_F(TcpConnectionTest, StatisticsAccountForEveryByteSentToAPeerThatDoesNotRead) {
  std::unique_ptr<Connection> sender;
  const auto listener = runtime().transport.Listen("127.0.0.1:0", [&](auto accepted) { sender = std::move(accepted); });
  const auto receiver = runtime().transport.Connect(listener.value()->GetAddress());
  RunUntil([&] { return sender != nullptr; });

  const Buffer data = Buffer::AllocateZeroed(1 << 20);
  size_t written_byte_count = 0;
  bool is_blocked = false;
  std::unique_ptr<Timer> timer;
  timer = runtime().loop.CreateTimer([&] {
    const size_t byte_count = sender->Write(std::array{data.span()}).value();
    written_byte_count += byte_count;
    is_blocked = byte_count == 0;
    timer->StartAfter(10ms);
  });
  timer->StartAfter(0s);
  RunUntil([&] { return is_blocked && sender->GetSendStatistics().is_receiver_full; });
  const SendStatistics statistics = sender->GetSendStatistics();
  EXPECT_GT(statistics.delivered_bytes, 0);
  EXPECT_GT(statistics.unsent_bytes, 0);
  EXPECT_EQ(statistics.delivered_bytes + statistics.in_flight_bytes + statistics.unsent_bytes, written_byte_count);
}

}  // namespace
}  // namespace stripecast
