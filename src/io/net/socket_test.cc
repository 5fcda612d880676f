#include "io/net/socket.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <list>

namespace stripecast {
namespace {

// A loop with enough sockets to defer them. Each reads single bytes.
class DeferredSocketTest : public testing::Test {
 protected:
  struct Pair {
    explicit Pair(SystemLoop& loop) {
      socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, descriptors.data());
      socket.emplace(loop, descriptors[0]);
      socket->AllowDeferral();
      WaitForByte();
    }
    ~Pair() { close(descriptors[1]); }

    void WaitForByte() {
      socket->WaitReadable([this] {
        char byte = 0;
        if (read(descriptors[0], &byte, 1) == 1) ++read_count;
        WaitForByte();
      });
    }

    std::array<int, 2> descriptors{};
    std::optional<Socket> socket;
    int read_count = 0;
  };

  DeferredSocketTest() {
    while (pairs_.size() < SystemLoop::kMinDeferringSocketCount) pairs_.emplace_back(loop_);
  }

  void RunFor(Duration duration) {
    const auto timer = loop_.CreateTimer([this] { loop_.Stop(); });
    timer->StartAfter(duration);
    loop_.Run();
  }

  // Sends a byte to each socket, and runs the loop until all have read theirs.
  void ExchangeBytes() {
    for (Pair& pair : pairs_) {
      pair.read_count = 0;
      ASSERT_EQ(write(pair.descriptors[1], "x", 1), 1);
    }
    const TimePoint deadline = loop_.Now() + 20s;
    while (std::ranges::count(pairs_, 0, &Pair::read_count) > 0) {
      ASSERT_LT(loop_.Now(), deadline);
      RunFor(1ms);
    }
  }

  size_t CountDeferredSockets() const {
    return std::ranges::count_if(pairs_, [](const Pair& pair) { return pair.socket->is_deferred(); });
  }

  SystemLoop loop_;
  std::list<Pair> pairs_;
};

TEST_F(DeferredSocketTest, IsDeferredOnlyWhileItsMessagesAreFarApart) {
  RunFor(Socket::kMinDeferredInputGap);
  ExchangeBytes();
  EXPECT_EQ(CountDeferredSockets(), pairs_.size());
  ExchangeBytes();
  EXPECT_EQ(CountDeferredSockets(), 0);
  ExchangeBytes();
}

TEST_F(DeferredSocketTest, ReusedDescriptorsAreDeferredAndReadAgain) {
  for (int round = 0; round < 2; ++round) {
    RunFor(Socket::kMinDeferredInputGap);
    ExchangeBytes();
    ASSERT_EQ(CountDeferredSockets(), pairs_.size());
    ExchangeBytes();
    pairs_.clear();
    while (pairs_.size() < SystemLoop::kMinDeferringSocketCount) pairs_.emplace_back(loop_);
  }
}

TEST_F(DeferredSocketTest, LoopWithFewSocketsDefersNone) {
  pairs_.pop_back();
  RunFor(Socket::kMinDeferredInputGap);
  ExchangeBytes();
  EXPECT_EQ(CountDeferredSockets(), 0);
}

}  // namespace
}  // namespace stripecast
