#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "client/api/stream_api.h"
#include "client/viewer/viewer.h"
#include "ingest/title_client.h"
#include "tests/simulation/system/simulated_cluster.h"
#include "tests/simulation/system/synthetic_title.h"

namespace stripecast {

struct EventCounter final : ViewerObserver {
  void OnUnitReceived(const ReceivedUnit& /*unit*/) override { ++received_count; }
  void OnUnitPlaying(const ReceivedUnit& unit) override {
    ++played_count;
    if (check_unit) check_unit(unit);
  }
  void OnStall(UnitIndex /*unit*/) override { ++stall_count; }
  void OnSlotExcluded(SlotIndex /*slot*/, std::string_view reason) override { exclusion_reasons.emplace_back(reason); }
  void OnUnitHedged(UnitIndex /*unit*/, SlotIndex /*late_slot*/) override { ++hedge_count; }
  void OnBytesDiscarded(UnitIndex /*unit*/, size_t byte_count, bool /*is_corrupt*/) override {
    discarded_byte_count += byte_count;
  }
  void OnUnpaused() override { ++unpause_count; }
  void OnMoved(GroupIndex /*group*/) override { ++move_count; }
  void OnEnded() override {}
  void OnError(const Error& error) override { ADD_FAILURE() << error.message; }

  std::function<void(const ReceivedUnit&)> check_unit;  // Optional.
  int received_count = 0;
  int played_count = 0;
  int stall_count = 0;
  int hedge_count = 0;
  int unpause_count = 0;
  int move_count = 0;
  size_t discarded_byte_count = 0;
  std::vector<std::string> exclusion_reasons;
};

// A simulated cluster without random faults, and the process of one viewer.
class SingleViewerFixture : public testing::Test {
 protected:
  static void SetUpTestSuite() { spdlog::set_level(spdlog::level::err); }

  // Saves a title of 20 units of 2 s, and plays it on `loop` until its second unit begins.
  std::unique_ptr<Viewer> StartPlayback(size_t unit_length, EventLoop& loop) {
    world_.RunFor(5s);
    SyntheticTitle title{"film"};
    title.units.assign(20, {Buffer::AllocateZeroed(unit_length), 2s});
    const auto client = TitleClient::Create(process_.runtime(), *headends_, cluster_.token());
    EXPECT_TRUE(world_.Await<IngestResult>(
        [&](auto done) { client->IngestTitle({title.name, {[&] { return title.CreateSource(); }}}, done); }));

    const Runtime runtime{loop, process_.runtime().transport, process_.runtime().metrics, process_.runtime().deleter};
    std::unique_ptr<Viewer> viewer;
    StreamApi(*headends_).AdmitStream({.title = title.name}, [&](const AdmissionResult& grant) {
      viewer = Viewer::Start(runtime, grant.value(), StreamApi(*headends_).CreateGrantRenewer(), {}, events_);
    });
    EXPECT_TRUE(world_.RunUntil([&] { return events_.played_count == 2; }));
    return viewer;
  }

  SimulatedWorld world_;
  SimulatedCluster cluster_{world_};
  SimulatedProcess process_{world_, "viewer"};
  std::unique_ptr<HeadendClient> headends_ = cluster_.CreateClient(process_);
  EventCounter events_;
};

}  // namespace stripecast
