#include "auth/ticket_renditions.h"
#include "headend/streams/stream_test_fixture.h"

namespace stripecast {
namespace {

// 30 admitted streams, on nodes whose CPUs serve ten starts or resumes a second.
class ResumeBurstTest : public StreamServiceTest {
 protected:
  void SetUp() override {
    StreamServiceTest::SetUp();
    for (SlotView& slot : headends[0]->groups[0].slots) slot.properties.set_link_mbit(1000);
    for (int index = 0; index < 30; ++index) admissions_.push_back(AdmitStream().value());
    for (SlotView& slot : headends[0]->groups[0].slots) {
      slot.status.mutable_cpu()->set_seconds_per_byte(1e-12);
      slot.status.mutable_cpu()->set_seconds_per_connection(0.07);
      slot.status.mutable_cpu()->set_pool_core_count(kGroupSize);
    }
    world.RunFor(6s);
  }

  static Duration GetConnectDelay(const StreamGrant& grant) { return ReadTicket(grant).connect_delay_ms() * 1ms; }

  std::vector<Admission> admissions_;
};

TEST_F(ResumeBurstTest, LaterViewersWaitToConnectAndNewOnesAreRefused) {
  std::vector<Admission> resumed;
  for (const Admission& admission : admissions_) {
    api.ResumeStream(admission.stream_id, [&](const AdmissionResult& result) { resumed.push_back(result.value()); });
  }
  ASSERT_TRUE(world.RunUntil([&] { return resumed.size() == admissions_.size(); }));
  std::ranges::sort(resumed, {}, GetConnectDelay);
  EXPECT_EQ(GetConnectDelay(resumed[14]), 0s);
  EXPECT_NEAR(ToSeconds(GetConnectDelay(resumed.back())), 1.4, 0.1);
  EXPECT_TRUE(AdmitStream().error().message.contains("resource=cpu"));
  world.RunFor(3s);
  EXPECT_TRUE(AdmitStream());
}

TEST_F(ResumeBurstTest, ResumesThroughAGatewayWaitToo) {
  std::vector<Duration> delays;
  for (const Admission& admission : admissions_) {
    api.ResumeStreamAs(admission.stream_id, {.is_adaptive = true}, [&](const AdmissionResult& result) {
      EXPECT_TRUE(IsAdaptive(ReadTicket(result.value())));
      delays.push_back(GetConnectDelay(result.value()));
    });
  }
  ASSERT_TRUE(world.RunUntil([&] { return delays.size() == admissions_.size(); }));
  EXPECT_NEAR(ToSeconds(std::ranges::max(delays)), 1.4, 0.1);
}

TEST_F(ResumeBurstTest, TakeoversDoNotWaitButDelayResumesAndNewViewers) {
  size_t takeover_count = 0;
  for (const Admission& admission : std::span(admissions_).subspan(1)) {
    api.TakeOverStream(admission.stream_id, ReadTicket(admission).resume_epoch(), {},
                       [&](const AdmissionResult& result) {
                         EXPECT_EQ(GetConnectDelay(result.value()), 0s);
                         ++takeover_count;
                       });
  }
  ASSERT_TRUE(world.RunUntil([&] { return takeover_count == admissions_.size() - 1; }));
  EXPECT_GT(GetConnectDelay(ResumeStream(admissions_[0]).value()), 1s);
  EXPECT_TRUE(AdmitStream().error().message.contains("resource=cpu"));
}

TEST_F(ResumeBurstTest, ABurstCostsNoStartItsHighestRendition) {
  proto::TitleInfo& version = *catalog.title.mutable_versions(0);
  (*version.add_renditions() = version.renditions(0)).set_data_bytes(1000'000'000);
  catalog.title.mutable_replicas(1)->mutable_info()->set_rendition(1);
  catalog.title.mutable_replicas(1)->set_state(proto::REPLICA_STATE_SERVING);
  // The busy group has both renditions, and the idle one only the lower.
  proto::ReplicaInfo& lower_replica = *(*catalog.title.add_replicas() = catalog.title.replicas(1)).mutable_info();
  lower_replica.set_group(0);
  lower_replica.set_replica_id(3);
  size_t resume_count = 0;
  for (const Admission& admission : admissions_) {
    api.ResumeStream(admission.stream_id, [&](const AdmissionResult& /*result*/) { ++resume_count; });
  }
  ASSERT_TRUE(world.RunUntil([&] { return resume_count == admissions_.size(); }));
  const auto admit_playback = [this] {
    return world.Await<Admission>(
        [this](auto done) { api.AdmitStream({.title = "film", .adaptivity = {.is_adaptive = true}}, done); });
  };
  const Result<Admission> refused = admit_playback();
  EXPECT_TRUE(!refused && refused.error().code == ErrorCode::kResourceExhausted);
  world.RunFor(3s);
  EXPECT_EQ(admit_playback().value().renditions.size(), 2);
}

TEST_F(ResumeBurstTest, AViewerThatResumesInALoopDelaysNoOther) {
  for (int index = 0; index < 100; ++index) ASSERT_TRUE(ResumeStream(admissions_[0]));
  EXPECT_EQ(GetConnectDelay(ResumeStream(admissions_[1]).value()), 0s);
  EXPECT_TRUE(AdmitStream());
}

}  // namespace
}  // namespace stripecast
