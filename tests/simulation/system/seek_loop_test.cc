#include <deque>

#include "tests/simulation/system/single_viewer_fixture.h"

namespace stripecast {
namespace {

using SeekLoopTest = SingleViewerFixture;

// Seeks to a random unit as soon as the previous one has arrived.
struct LoopingViewer final : ViewerObserver {
  explicit LoopingViewer(EventLoop& viewer_loop) : loop(viewer_loop) {}

  void OnUnitReceived(const ReceivedUnit& /*unit*/) override {
    ++received_count;
    loop.Post([this] { viewer->Seek((loop.GenerateRandom() % 20) * 2s); });
  }
  void OnUnitPlaying(const ReceivedUnit& /*unit*/) override {}
  void OnEnded() override {}
  void OnError(const Error& error) override { ADD_FAILURE() << error.message; }

  EventLoop& loop;
  std::unique_ptr<Viewer> viewer;
  int received_count = 0;
};

TEST_F(SeekLoopTest, ViewersThatSeekInALoopDoNotDelayAnotherViewersSeek) {
  const auto viewer = StartPlayback(size_t{1} << 15, process_.loop());
  viewer->Pause();
  process_.host().link_mbit = 10'000;
  constexpr Duration kReadDuration = 20ms;
  // Each viewer is admitted while the earlier ones loop.
  std::deque<LoopingViewer> looping_viewers;
  for (size_t index = 0; index < 24 * cluster_.ListSlotHolders(0).size(); ++index) {
    LoopingViewer& looping = looping_viewers.emplace_back(process_.loop());
    StreamApi(*headends_).AdmitStream({.title = "film"}, [&](const AdmissionResult& grant) {
      ASSERT_TRUE(grant) << grant.error().message;
      looping.viewer =
          Viewer::Start(process_.runtime(), *grant, StreamApi(*headends_).CreateGrantRenewer(), {}, looping);
    });
    ASSERT_TRUE(world_.RunUntil([&] { return looping.viewer != nullptr; }, 10s));
    world_.RunFor(20ms);
  }
  for (const SimulatedServer* node : cluster_.ListServers("node")) {
    node->host().disk_mib_s = 1 / (32 * ToSeconds(kReadDuration));
  }
  world_.RunFor(90s);  // Until their budgets are spent.

  for (int unit = 0; unit < 5; ++unit) {
    const int initial_count = events_.received_count;
    viewer->Seek(unit * 2s);
    const TimePoint seek_time = world_.Now();
    ASSERT_TRUE(world_.RunUntil([&] { return events_.received_count > initial_count; }));
    // It waits for the six reads in progress, but not for the 24 that are queued.
    EXPECT_LT(ToSeconds(world_.Now() - seek_time), ToSeconds(14 * kReadDuration));
    world_.RunFor(1s);
  }
  for (const LoopingViewer& looping : looping_viewers) EXPECT_GT(looping.received_count, 10);
}

}  // namespace
}  // namespace stripecast
