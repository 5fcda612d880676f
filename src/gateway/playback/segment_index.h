#pragma once

#include <optional>
#include <string_view>

#include "auth/url_claims.pb.h"
#include "packaging/segmenter/rendition.h"

// A segment's file name is its index in a list that the gateway computes, and another release may compute another list.
// So a playback's token carries a SegmentIndex of each rendition, as it was listed when the playback started. With it,
// a gateway detects that a name has changed its meaning, and knows which files exist without loading the title.
namespace stripecast {

// Sets `segment_indexes`, `subtitle_count` and `video_timescale` of `claims`.
void AddSegmentIndexes(const Presentation& presentation, proto::PlaybackClaims& claims);

// Fails with kNotFound if a rendition of `presentation` may have other segments than the playback was given.
Result<> CheckSegmentIndexes(const Presentation& presentation, const proto::PlaybackClaims& claims);

// Returns the number of segments of a track, which is 0 if the playback has no such track. Returns nothing if the token
// was issued before 0.4, and so does not state it.
std::optional<uint32_t> FindSegmentCount(const proto::PlaybackClaims& claims, TrackLocation location);

}  // namespace stripecast
