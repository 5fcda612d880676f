#pragma once

#include "auth/url_claims.pb.h"
#include "packaging/presentation.h"

// A segment's file name is its index in a list that the gateway computes, and another release may compute another list.
// So a playback's token carries a SegmentIndex of each rendition, as it was listed when the playback started. With it,
// a gateway detects that a name has changed its meaning.
namespace stripecast {

// Sets `segment_indexes`, `duration_s`, `video_timescale`, `exported_tracks` and `subtitle_tracks` of `claims`.
void AddSegmentIndexes(const Presentation& presentation, proto::PlaybackClaims& claims);

// Fails with kNotFound if a rendition of `presentation` may have other segments than the playback was given.
Result<> CheckSegmentIndexes(const Presentation& presentation, const proto::PlaybackClaims& claims);

}  // namespace stripecast
