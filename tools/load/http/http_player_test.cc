#include <gtest/gtest.h>

#include <set>

#include "tools/load/http/node_health.h"
#include "tools/load/http/quality_selector.h"
#include "tools/load/http/server_selector.h"

namespace stripecast {
namespace {

TEST(PlaylistReaderTest, MasterPlaylistIsReadInAnyOrderWithAnyNames) {
  constexpr std::string_view kText =
      "#EXTM3U\r\n"
      "#EXT-X-STREAM-INF:CODECS=\"avc1,BANDWIDTH=1\",AVERAGE-BANDWIDTH=2,BANDWIDTH=300,RESOLUTION=16x16\r\n"
      "../low.m3u8?key=a\r\n"
      "#EXT-X-MEDIA:URI=\"/audio/a,b\",TYPE=AUDIO,LANGUAGE=\"qaa\"\r\n"
      "#EXT-X-STREAM-INF:RESOLUTION=32x16,BANDWIDTH=600\r\n"
      "middle/index\r\n";
  const MasterPlaylist playlist = ParseMasterPlaylist(kText, "/a/b/master.m3u8", {true, {1, 0.5, 0.2}, 1}).value();
  const auto describe_track = [](const ListedTrack& listed) {
    return std::tuple(listed.track, listed.playlist_target, listed.bandwidth);
  };
  ASSERT_EQ(playlist.variants.size(), 2);
  EXPECT_EQ(describe_track(playlist.variants[0]), std::tuple(1, "/a/b/middle/index", 600));
  EXPECT_EQ(describe_track(playlist.variants[1]), std::tuple(2, "/a/low.m3u8?key=a", 300));
  EXPECT_EQ(describe_track(playlist.audio_tracks.at(0)), std::tuple(3, "/audio/a,b", 0));
  EXPECT_FALSE(ParseMasterPlaylist(kText, "/", {true, {1, 0.5, 0.2}, 2})) << "an audio track is missing";
}

TEST(PlaylistReaderTest, MediaPlaylistMustHaveEveryUnit) {
  const auto write_playlist = [](std::string_view duration) {
    return fmt::format("#EXT-X-MAP:URI=\"i\"\n#EXTINF:2.000,\nx\n#EXTINF:{},\ny\n#EXT-X-ENDLIST\n", duration);
  };
  EXPECT_EQ(ParseMediaPlaylist(write_playlist("2"), 2).value().segment_uris, (std::vector<std::string>{"x", "y"}));
  EXPECT_FALSE(ParseMediaPlaylist(write_playlist("2"), 3));
  EXPECT_FALSE(ParseMediaPlaylist(write_playlist("4"), 2));
}

TEST(PlaylistReaderTest, UriWithAHostIsRejected) {
  EXPECT_FALSE(ResolveTarget("/a", "https://node.invalid/b"));
  EXPECT_FALSE(ResolveTarget("/a", "//node.invalid/b"));
}

TEST(QualitySelectorTest, LastThreeSegmentsDecideWhileTheBufferIsLessThanHalfFull) {
  const std::vector<ListedTrack> variants = {{.bandwidth = 4000}, {.bandwidth = 2000}, {.bandwidth = 1000}};
  QualitySelector selector;
  EXPECT_EQ(selector.SelectVariant(variants, 0), 0);
  // The mean throughputs are 800, 2000, 4000, 4000 and 3200 bit/s.
  for (const auto& [byte_count, expected] : {std::pair(100, 2), {400, 1}, {1000, 0}, {100, 0}, {100, 1}}) {
    selector.RecordSegment(byte_count, 1s);
    EXPECT_EQ(selector.SelectVariant(variants, 0.49), expected) << byte_count;
    EXPECT_EQ(selector.SelectVariant(variants, 0.5), 0);
  }
}

TEST(GatewayOrderTest, SeedsGiveEveryOrderAndConcurrentFailuresAdvanceItOnce) {
  const std::vector<ServerHandle> gateways = CreateServers({"a", "b", "c"}, /*is_gateway=*/true);
  std::set<std::string> orders;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    GatewayOrder order(gateways, seed);
    std::string names;
    for (int index = 0; index < 4; ++index) {
      const ServerHandle gateway = order.ListServers({}).front();
      names += gateway->address;
      order.AvoidServer(gateway);
      order.AvoidServer(gateway);
    }
    orders.insert(names);
  }
  EXPECT_EQ(orders, (std::set<std::string>{"abca", "acba", "bacb", "bcab", "cabc", "cbac"}));
}

TEST(NodeHealthTest, OneSilenceCountsOnceForAllUnitsThatWaitedThroughIt) {
  const ServerHandle node = CreateServers({"http://127.0.0.1:1"}, /*is_gateway=*/false).front();
  NodeHealth health;
  EXPECT_TRUE(health.SuspectNode(node, TimePoint(0ms), TimePoint(750ms)));
  EXPECT_TRUE(health.StartProbe(node, TimePoint(750ms)));
  health.FinishProbe(node, /*is_answered=*/true, TimePoint(760ms));
  EXPECT_FALSE(health.SuspectNode(node, TimePoint(70ms), TimePoint(820ms)));
  EXPECT_FALSE(health.IsSuspected(node));
  EXPECT_TRUE(health.SuspectNode(node, TimePoint(830ms), TimePoint(1580ms)));
  EXPECT_FALSE(health.StartProbe(node, TimePoint(1580ms)));
}

}  // namespace
}  // namespace stripecast
