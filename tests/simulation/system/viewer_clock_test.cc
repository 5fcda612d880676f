#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "client/api/stream_api.h"
#include "client/ingest/title_client.h"
#include "client/viewer/viewer.h"
#include "tests/simulation/system/simulated_cluster.h"
#include "tests/simulation/system/synthetic_title.h"

namespace stripecast {
namespace {

struct EventCounter final : ViewerObserver {
  void OnUnitReceived(const ReceivedUnit& /*unit*/) override { ++received_count; }
  void OnUnitPlaying(const ReceivedUnit& /*unit*/) override { ++played_count; }
  void OnStall(UnitIndex /*unit*/) override { ++stall_count; }
  void OnEnded() override {}
  void OnError(const Error& error) override { ADD_FAILURE() << error.message; }

  int received_count = 0;
  int played_count = 0;
  int stall_count = 0;
};

// Its clock is `lateness` ahead of the one on which its timers expire.
struct LateTimerLoop final : EventLoop {
  explicit LateTimerLoop(EventLoop& inner_loop) : loop(inner_loop) {}

  [[nodiscard]] TimePoint Now() const override { return loop.Now() + lateness; }
  [[nodiscard]] WallTime GetWallTime() const override { return loop.GetWallTime(); }
  uint64_t GenerateRandom() override { return loop.GenerateRandom(); }
  std::unique_ptr<Timer> CreateTimer(Callback<> on_expiry) override { return loop.CreateTimer(std::move(on_expiry)); }
  void Post(Callback<> task) override { loop.Post(std::move(task)); }
  void RunOnWorker(Callback<> work, Callback<> on_done) override {
    loop.RunOnWorker(std::move(work), std::move(on_done));
  }

  EventLoop& loop;
  Duration lateness{};
};

TEST(ViewerClockTest, StallsForALateUnitThatArrivesBeforeTheDeadlineTimerRuns) {
  spdlog::set_level(spdlog::level::err);
  SimulatedWorld world;
  SimulatedCluster cluster(world);
  world.RunFor(5s);
  SimulatedProcess process(world, "viewer");
  const auto headends = cluster.CreateClient(process);
  SyntheticTitle title = SyntheticTitle::Generate("film", world.random());
  title.units.assign(20, {title.units[0].data, 2s});
  const auto client = TitleClient::Create(process.runtime(), *headends, cluster.token());
  ASSERT_TRUE(world.Await<IngestResult>(
      [&](auto done) { client->IngestTitle({title.name, {[&] { return title.CreateSource(); }}}, done); }));

  LateTimerLoop loop(process.loop());
  const Runtime runtime{loop, process.runtime().transport, process.runtime().metrics};
  EventCounter events;
  std::unique_ptr<Viewer> viewer;
  StreamApi(*headends).AdmitStream({.title = title.name}, [&](const AdmissionResult& grant) {
    viewer = Viewer::Start(runtime, grant.value(), StreamApi(*headends).CreateGrantRenewer(), {}, events);
  });
  ASSERT_TRUE(world.RunUntil([&] { return events.played_count == 2; }));
  for (SimulatedServer* node : cluster.ListServers("node")) node->SetPaused(true);
  ASSERT_TRUE(world.RunUntil([&] { return events.played_count == events.received_count; }));
  const int punctual_count = events.played_count;

  loop.lateness = 2100ms;
  for (SimulatedServer* node : cluster.ListServers("node")) node->SetPaused(false);
  ASSERT_TRUE(world.RunUntil([&] { return events.received_count > punctual_count; }));
  ASSERT_EQ(events.stall_count, 0) << "the deadline timer ran before the unit was read";
  ASSERT_TRUE(world.RunUntil([&] { return events.played_count == punctual_count + 1; }));
  EXPECT_EQ(events.stall_count, 1);
}

}  // namespace
}  // namespace stripecast
