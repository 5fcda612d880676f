#include "node/scheduling/egress_scheduler.h"

#include <gtest/gtest.h>

#include "protocol/rpc.pb.h"
#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

constexpr size_t kSliceLength = 1'000'000;

// Accepts no byte until `delay` has passed.
class DelayedConnection final : public Connection {
 public:
  DelayedConnection(EventLoop& loop, Duration delay) : timer_(loop.CreateTimer([this] { on_writable_(); })) {
    timer_->StartAfter(delay);
  }

  Result<size_t> Read(std::span<const MutableByteSpan> /*destinations*/) override { return 0; }
  Result<size_t> Write(std::span<const ByteSpan> sources) override {
    size_t byte_count = 0;
    for (const ByteSpan source : sources) byte_count += source.size();
    return timer_->IsRunning() ? 0 : byte_count;
  }
  void WaitReadable(Callback<> /*on_ready*/) override {}
  void WaitWritable(Callback<> on_ready) override { on_writable_ = std::move(on_ready); }

 private:
  std::unique_ptr<Timer> timer_;
  Callback<> on_writable_;
};

// Returns the bytes that a saturated link sends in 5 s, if one channel is blocked for the first 2 s.
double MeasureSentBytes(Duration max_blocked_time) {
  SimulatedWorld world;
  SimulatedProcess process{world, "node"};
  EgressScheduler scheduler(process.runtime(), 100, 1s);
  Channel channel(process.loop(), std::make_unique<DelayedConnection>(process.loop(), 2s));
  const auto send_slice = [&](size_t /*offset*/, size_t length) {
    channel.Send(proto::RpcRequest(), Buffer::AllocateZeroed(length));
  };
  EgressScheduler::Transfer transfer(scheduler, {.priority = {WorkClass::kScheduled},
                                                 .channel = &channel,
                                                 .slice_length = kSliceLength,
                                                 .max_blocked_time = max_blocked_time,
                                                 .send_slice = send_slice});
  transfer.AddBytes(2 * kSliceLength);
  scheduler.Acquire(1000 * kSliceLength, {WorkClass::kIdle}, [] {});
  world.RunFor(5s);
  return scheduler.GetSentByteCount();
}

TEST(EgressSchedulerTest, ASliceIsChargedAgainOnlyIfItsChannelWasBlockedTooLong) {
  const double full_byte_count = MeasureSentBytes(Duration::max());
  EXPECT_EQ(MeasureSentBytes(3s), full_byte_count);
  EXPECT_NEAR(MeasureSentBytes(1s), full_byte_count - kSliceLength, 0.1 * kSliceLength);
}

}  // namespace
}  // namespace stripecast
