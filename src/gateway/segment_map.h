#pragma once

#include "client/viewer/stream_grant.h"
#include "gateway/playback/presentation_files.h"

namespace stripecast {

constexpr std::string_view kSegmentMapFileName = "map.json";

// Returns the JSON that tells a loader the units of each segment of `track`, and which nodes send them. It lists nodes
// only if the ticket of `grant` is for direct delivery. Fails with kNotFound unless `track` names video or audio of
// `files`. docs/loader-protocol.md has the format.
Result<std::string> WriteSegmentMap(PresentationFiles& files, std::string_view track, const StreamGrant& grant);

}  // namespace stripecast
