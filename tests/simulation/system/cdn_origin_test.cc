#include "auth/signed_url.h"
#include "tests/simulation/system/gateway_fixture.h"

namespace stripecast {
namespace {

// The viewers behind a CDN would need about four times the group's capacity without its cache.
class CdnOriginTest : public GatewayFixture {
 protected:
  static constexpr size_t kCdnViewerCount = 280;
  static constexpr UnitIndex kUnitCount = 2000;

  CdnOriginTest() : GatewayFixture(MakePlan(8, /*link_mbit=*/8)) {
    SaveRenditions("film", 1, 150);
    SaveRenditions("series", 1, kUnitCount);
    gateway_.capacity.UpdateOrigin(/*min_share=*/1, gateway_.process.loop().Now());
    for (size_t attempt = 0; attempt < 2 * kCdnViewerCount && cdn_viewers_.size() < kCdnViewerCount; ++attempt) {
      if (const auto claims = StartCdnPlayback()) AuthorizeViewer(cdn_viewers_.emplace_back(*claims));
      world_.RunFor(300ms);
    }
  }

  Result<proto::PlaybackClaims> StartCdnPlayback() { return StartPlayback(gateway_, "series", "", /*is_cdn=*/true); }

  void AuthorizeViewer(const proto::PlaybackClaims& claims) {
    gateway_.playbacks.GetPlayback(claims).AuthorizeEdge(10s, MakeOpenConnection(), [this](const auto& media) {
      ASSERT_TRUE(media) << media.error().message;
      const Buffer manifest = Buffer::Concatenate((*media)->files.GetCdnManifest(kHlsFileName, "TOKEN"));
      const std::string_view text = AsText(manifest.span());
      track_id_ = text.substr(text.rfind("TOKEN/") + 6, 32);
    });
  }

  // Adds library viewers until the group has refused them for 10 s.
  void FillGroup() {
    for (int refusal_count = 0; refusal_count < 10; world_.RunFor(1s)) {
      const auto grant = world_.Await<StreamGrant>([&](auto done) {
        StreamApi(*backend_).AdmitStream({.title = "film", .start_time = 2s * (7 * players_.size() % 40)},
                                         [done](const AdmissionResult& result) mutable {
                                           result ? done(*result) : done(std::unexpected<Error>(result.error()));
                                         });
      });
      refusal_count = grant ? 0 : refusal_count + 1;
      if (!grant) continue;
      Player& player = players_.emplace_back(world_, fmt::format("viewer-{}", players_.size()));
      player.headends = cluster_.CreateClient(player.process);
      player.viewer = Viewer::Start(player.process.runtime(), *grant, StreamApi(*player.headends).CreateGrantRenewer(),
                                    viewer_options_, player.events);
    }
  }

  // Requests the viewer's segments one after the other, as fast as they come.
  void RequestMisses(const proto::PlaybackClaims& claims, UnitIndex unit) {
    gateway_.playbacks.GetPlayback(claims).ReadFile(
        fmt::format("{}/t{}.m4s", track_id_, 2 * (unit % kUnitCount)), claims, std::nullopt, MakeOpenConnection(),
        [this, &claims, unit](const Result<Playback::File>& file) {
          ASSERT_TRUE(file || file.error().code == ErrorCode::kUnavailable) << file.error().message;
          served_count_ += file ? 1 : 0;
          gateway_.process.loop().Post([this, &claims, unit] { RequestMisses(claims, unit + 1); });
        });
  }

  SimulatedGateway gateway_{cluster_, "gateway", 1000};
  std::deque<proto::PlaybackClaims> cdn_viewers_;
  std::string track_id_;
  int served_count_ = 0;
};

TEST_F(CdnOriginTest, LostCacheBesideADeadNodeStallsNoOtherViewerAndGetsItsReservation) {
  ASSERT_EQ(cdn_viewers_.size(), kCdnViewerCount);
  for (const proto::PlaybackClaims& claims : cdn_viewers_) AuthorizeViewer(claims);
  FillGroup();
  ASSERT_GE(players_.size(), 30);

  GetNode(3).Kill();
  for (UnitIndex index = 0; index < kCdnViewerCount; ++index) RequestMisses(cdn_viewers_[index], 7 * index);
  world_.RunFor(60s);
  ExpectContinuity(25);
  // A quarter of 7 links of 7 Mbit/s, at a cost of 1.75, is 17 viewers of 0.4 Mbit/s.
  EXPECT_GE(served_count_, 17 * 30 * 8 / 10);
  EXPECT_EQ(StartCdnPlayback().error().code, ErrorCode::kResourceExhausted);
  gateway_.process.Kill();
}

}  // namespace
}  // namespace stripecast
