#include "node/scheduling/egress_scheduler.h"

#include <gtest/gtest.h>

#include <list>

#include "protocol/rpc.pb.h"
#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

constexpr size_t kSliceLength = 100'000;
constexpr int kChannelCount = 100;
constexpr SocketBacklog::Path kViewerPath{.max_delay = 500ms};
constexpr SocketBacklog::Path kPeerPath{.max_delay = 500ms, .is_internal = true};

// Accepts every byte, and reports `congestion` for the first 2 s.
class BufferingConnection final : public Connection {
 public:
  BufferingConnection(EventLoop& loop, Congestion congestion) : loop_(loop), congestion_(congestion) {}

  Result<size_t> Read(std::span<const MutableByteSpan> /*destinations*/) override { return 0; }
  Result<size_t> Write(std::span<const ByteSpan> sources) override {
    size_t byte_count = 0;
    for (const ByteSpan source : sources) byte_count += source.size();
    return byte_count;
  }
  void WaitReadable(Callback<> /*on_ready*/) override {}
  [[nodiscard]] SendStatistics GetSendStatistics() const override { return {}; }
  void EnableResetOnClose() override {}
  void WaitWritable(Callback<> /*on_ready*/) override {}
  [[nodiscard]] Congestion GetCongestion() const override {
    return loop_.Now() < drain_time_ ? congestion_ : Congestion::kNone;
  }

 private:
  EventLoop& loop_;
  Congestion congestion_;
  TimePoint drain_time_ = loop_.Now() + 2s;
};

// Returns the seconds for which a saturated link stays idle, if one channel in `slow_channel_period` has `congestion`.
double MeasureIdleSeconds(int slow_channel_period, Congestion congestion, std::optional<SocketBacklog::Path> path) {
  SimulatedWorld world;
  SimulatedProcess process{world, "node"};
  EgressScheduler scheduler(process.runtime(), 100, 1s);
  std::list<Channel> channels;
  std::list<EgressScheduler::Transfer> transfers;
  for (int index = 0; index < kChannelCount; ++index) {
    Channel& channel = channels.emplace_back(
        process.loop(), std::make_unique<BufferingConnection>(
                            process.loop(), index % slow_channel_period == 0 ? congestion : Congestion::kNone));
    const EgressScheduler::TransferOptions options{
        .priority = {WorkClass::kScheduled},
        .channel = &channel,
        .slice_length = kSliceLength,
        .path = path,
        .send_slice = [&channel](size_t /*offset*/, size_t /*length*/) { channel.Send(proto::RpcRequest()); }};
    transfers.emplace_back(scheduler, options).AddBytes(kSliceLength);
  }
  scheduler.Acquire(1000 * kSliceLength, {WorkClass::kIdle}, [] {});
  world.RunFor(5s);
  return 5 - (scheduler.GetSentByteCount() / scheduler.bytes_per_second());
}

TEST(EgressSchedulerTest, LeavesBoundedRoomForABacklogOnItsOwnLink) {
  EXPECT_NEAR(MeasureIdleSeconds(1, Congestion::kLocal, kViewerPath), 0.25, 0.15);
  EXPECT_NEAR(MeasureIdleSeconds(1, Congestion::kPath, kPeerPath), 0.25, 0.15);
}

TEST(EgressSchedulerTest, IgnoresCongestionOnThePathsOfAllViewers) {
  EXPECT_NEAR(MeasureIdleSeconds(1, Congestion::kPath, kViewerPath), 0, 0.03);
}

TEST(EgressSchedulerTest, LeavesRoomForEvenAFewSlicesThatTheLocalQueueRefused) {
  EXPECT_NEAR(MeasureIdleSeconds(10, Congestion::kLocal, kViewerPath), 0.25, 0.15);
}

TEST(EgressSchedulerTest, IgnoresAMinorityOfCongestedPeers) {
  EXPECT_NEAR(MeasureIdleSeconds(10, Congestion::kPath, kPeerPath), 0, 0.03);
}

TEST(EgressSchedulerTest, IgnoresDelaysThatTheReceiverExplains) {
  EXPECT_NEAR(MeasureIdleSeconds(1, Congestion::kLocal, SocketBacklog::Path{3s}), 0, 0.03);
  EXPECT_NEAR(MeasureIdleSeconds(1, Congestion::kLocal, std::nullopt), 0, 0.03);
}

}  // namespace
}  // namespace stripecast
