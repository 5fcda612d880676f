#include "tests/simulation/system/gateway_fixture.h"

namespace stripecast {
namespace {

class GatewayFallbackTest : public GatewayFixture {
 protected:
  GatewayFallbackTest() : GatewayFixture({.node = {.unit_listen = "0.0.0.0:7413", .public_url = "https://nodes"}}) {
    SaveRenditions("film", 1, 50);
  }

  SimulatedGateway gateway_{cluster_, "gateway-0", 1000};
};

TEST_F(GatewayFallbackTest, FetchesOnlyTheUnitsThatALoaderRequests) {
  proto::LinkClaims link;
  link.set_link_id(1);
  link.set_title("film");
  link.set_expiry_unix_s((gateway_.process.loop().GetWallTime() + 24h).time_since_epoch() / 1s);
  const auto claims = world_.Await<proto::PlaybackClaims>([&](auto done) {
    gateway_.starter.StartPlayback(link, StreamId{}, {.is_aborted = MakeOpenConnection(), .is_direct = true},
                                   [done](const auto& started) mutable {
                                     proto::PlaybackClaims started_claims = started.value().claims;
                                     AddSegmentIndexes(started->files.presentation(), started_claims);
                                     done(started_claims);
                                   });
  });
  // The second request is a seek, for which a player without the loader also gets the next two units.
  for (const UnitIndex unit : {0, 20}) {
    EXPECT_TRUE(world_.Await<Playback::File>([&](auto done) { RequestSegment(gateway_, *claims, 0, unit, done); }));
    world_.RunFor(2s);
  }
  EXPECT_EQ(gateway_.CountFetches(), 2);
}

}  // namespace
}  // namespace stripecast
