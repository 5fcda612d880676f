#pragma once

#include "gateway/playback/playback_starter.h"
#include "gateway/playback/segment_index.h"
#include "packaging/segmenter/test_movie_header.h"
#include "tests/simulation/system/simulated_cluster.h"
#include "tests/simulation/system/synthetic_title.h"

namespace stripecast {

// A gateway without its HTTP server, on a host of its own.
struct SimulatedGateway {
  SimulatedGateway(SimulatedCluster& cluster, const std::string& name, double link_mbit)
      : process(cluster.world(), name),
        options{.headends = cluster.headend_urls(), .link_mbit = link_mbit},
        capacity({.link_mbit = link_mbit}, /*takeover_reserve_mbit=*/0),
        cache(process.runtime().metrics, size_t{64} << 20),
        playbacks(process.runtime(), cluster.keys(), options, capacity, cache),
        starter(process.loop(), playbacks) {
    process.host().link_mbit = link_mbit;
  }
  SimulatedGateway(const SimulatedGateway&) = delete;
  SimulatedGateway& operator=(const SimulatedGateway&) = delete;
  ~SimulatedGateway() { process.Kill(); }

  [[nodiscard]] double CountFetches() {
    return GetCounter(process.runtime().metrics, "gateway_unit_fetches_total", "").Value();
  }

  SimulatedProcess process;
  GatewayOptions options;
  GatewayCapacity capacity;
  UnitCache cache;
  PlaybackTable playbacks;
  PlaybackStarter starter;
};

inline AbortFlag MakeOpenConnection() { return std::make_shared<std::atomic<bool>>(false); }

// Requests a video segment of the playback with `claims`, on the gateway's loop.
inline void RequestSegment(SimulatedGateway& gateway, const proto::PlaybackClaims& claims, RenditionIndex rendition,
                           UnitIndex segment, Completion<Playback::File> done) {
  gateway.process.loop().Post([=, &gateway, done = std::move(done)]() mutable {
    gateway.playbacks.GetPlayback(claims).ReadFile(fmt::format("{}/0/{}.m4s", rendition, segment), claims, std::nullopt,
                                                   MakeOpenConnection(), std::move(done));
  });
}

// The units have no samples, which a gateway does not notice.
inline SyntheticTitle CreateRendition(size_t unit_length, int64_t unit_count) {
  proto::MediaDescription description;
  description.set_format_version(kMediaDescriptionVersion);
  description.set_movie_header(WriteMovieHeader());
  proto::MediaTrack& track = *description.add_tracks();
  track.set_track_id(1);
  track.set_end_decode_time(2 * unit_count);
  for (int64_t unit = 0; unit < unit_count; ++unit) {
    description.add_unit_offsets(unit * unit_length);
    track.add_decode_times(2 * unit);
    track.add_sample_counts(1);
    track.add_byte_counts(unit_length);
  }
  return {.units = std::vector<SourceUnit>(unit_count, {Buffer::AllocateZeroed(unit_length), 2s}),
          .media_description = description.SerializeAsString()};
}

}  // namespace stripecast
