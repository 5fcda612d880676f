#include "tests/simulation/system/continuity_fixture.h"

namespace stripecast {
namespace {

// A viewer pauses, and its backend repeats the keyed admission, whose grant nobody uses.
class RepeatedKeyTest : public ContinuityFixture {
 protected:
  static constexpr size_t kUnitLength = 250'000;

  RepeatedKeyTest() : ContinuityFixture(MakePlan(4, /*link_mbit=*/20)) {
    SaveTitle(std::vector<size_t>(50, kUnitLength), 2s);
    const Admission grant = AdmitStream("order-4711").value();
    viewer_ = Viewer::Start(process_.runtime(), grant, StreamApi(*headends_).CreateGrantRenewer(), {}, events_);
    EXPECT_TRUE(world_.RunUntil([&] { return events_.played_count == 2; }));
    viewer_->Pause();
    world_.RunFor(1s);
    EXPECT_EQ(AdmitStream("order-4711").value().stream_id, grant.stream_id);
    stream_id_ = grant.stream_id;
  }

  AdmissionResult AdmitStream(const std::string& idempotency_key) {
    std::optional<AdmissionResult> result;
    StreamApi(*headends_)
        .AdmitStream({.title = "film", .account = "customer-17", .idempotency_key = idempotency_key},
                     [&](AdmissionResult answer) { result = std::move(answer); });
    EXPECT_TRUE(world_.RunUntil([&] { return result.has_value(); }));
    return result.value_or(std::unexpected(ApiError{}));
  }

  void ExpectPauseOutlastsReconnectGrace() {
    world_.RunFor(3 * AdmissionOptions().reconnect_grace);
    const auto info =
        world_.Await<proto::StreamInfo>([&](auto done) { StreamApi(*headends_).LookUpStream(stream_id_, done); });
    EXPECT_EQ(info.value().state(), "paused");
  }

  void ExpectUnpauseContinues() {
    viewer_->Unpause();
    world_.RunFor(3s);
    EXPECT_EQ(events_.played_count, 3);
    world_.RunFor(20s);  // Beyond the buffer.
    EXPECT_EQ(events_.played_count, 13);
    EXPECT_EQ(events_.stall_count, 0);
  }

  SimulatedProcess process_{world_, "viewer"};
  std::unique_ptr<HeadendClient> headends_ = cluster_.CreateClient(process_);
  EventCounter events_;
  std::unique_ptr<Viewer> viewer_;
  StreamId stream_id_{};
};

TEST_F(RepeatedKeyTest, ThePausedViewerContinuesInAReplacedTitle) {
  SyntheticTitle replacement{"film"};
  replacement.units.assign(5, {Buffer::AllocateZeroed(1000), 2s});
  const auto client = TitleClient::Create(process_.runtime(), *headends_, cluster_.token());
  ASSERT_TRUE(world_.Await<IngestResult>([&](auto done) {
    client->IngestTitle({.name = "film", .renditions = {[&] { return replacement.CreateSource(); }}, .replace = true},
                        done);
  }));
  ExpectPauseOutlastsReconnectGrace();
  ExpectUnpauseContinues();
}

TEST_F(RepeatedKeyTest, ThePausedViewerContinuesInAFullGroup) {
  ExpectPauseOutlastsReconnectGrace();
  int admitted_count = 0;
  for (int index = 0; index < 100; ++index) admitted_count += AdmitStream("") ? 1 : 0;
  ASSERT_LT(admitted_count, 100);
  ExpectUnpauseContinues();
}

}  // namespace
}  // namespace stripecast
