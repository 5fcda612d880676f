#pragma once

#include "base/time.h"

// What a playback costs a gateway. Admission and `stripecast size` share these figures.
namespace stripecast {

// The share of a gateway's scarcest resource that new playbacks may reserve. Packet headers take 4% of a link, and the
// remainder covers variable bitrates.
constexpr double kNewPlaybackShare = 0.85;
// The share of its bitrate that a playback reserves if its player fetches from the nodes.
constexpr double kDirectPlaybackShare = 0.02;
// The media that the cache needs for each playback: the prefetched segment, and part of the served one.
constexpr Duration kCachedMediaPerPlayback = 2500ms;
// Connections for video, audio and reports, and one that is being replaced.
constexpr int kDescriptorsPerPlayback = 4;
// One for reports, and one for a map or a last resort. Those of its start are closed when descriptors are short.
constexpr int kDescriptorsPerDirectPlayback = 2;
// The share of its cores that a gateway counts on. Unlike a link, they also serve handshakes and playlists.
constexpr double kGatewayCpuShare = 0.85;

}  // namespace stripecast
