#pragma once

#include <vector>

#include "media/media_description.pb.h"
#include "media/mp4/fragment.h"

// An HLS player places a segment by the difference between its first decode time and its time in the playlist, and
// moves the cues with it. So these functions make a segment's first decode time the presentation time of its first
// frame, which is also the time at which it is listed. They change no time of a shown frame.
//
// With B-frames and a constant frame rate, the two times differ by a constant, which the edit list removes. Around a
// still picture they differ by its duration, so such a track has `segment_times`, and gets new decode times.
namespace stripecast {

// In segments, the video frames that an edit list hides start this long before time 0. They share the first half of it,
// so that no player's rounding shows one.
constexpr Duration kVideoPreRoll = 20ms;

// The video frames of one unit.
struct UnitFrames {
  std::optional<int64_t> min_composition_time;  // Absent if the unit has no frame.
  bool starts_with_keyframe = false;
};

// What FillSegmentTimes needs of a video track's frames. Times are in the track's timescale.
struct VideoFrames {
  std::vector<UnitFrames> units;
  int64_t max_composition_time = INT64_MIN;
  uint32_t last_duration = 0;  // Of the last frame in decode order.
};

// Sets `segment_times` of the otherwise complete video `track` if it needs them. Adding `shift` to a composition time
// of `frames` gives its presentation time.
void FillSegmentTimes(const VideoFrames& frames, int64_t shift, uint32_t timescale, proto::MediaTrack& track);

// Returns the presentation time of a segment that starts with `unit`, or the end of `track` if that is the unit count.
// It is negative for pre-roll.
int64_t GetSegmentTime(const proto::MediaTrack& track, int unit);

// Returns by how much segments shorten the pre-roll that an edit list hides before time 0, which no playlist can list.
// What remains is too short to notice as a shift.
int64_t GetExcessPreRoll(const proto::MediaTrack& track, uint32_t timescale);

// Returns the composition time of presentation time 0 in the track's segments, for the edit list.
int64_t GetSegmentEditTime(const proto::MediaTrack& track, uint32_t timescale);

// Gives the samples of `unit` the decode times of a segment. `fragments` have those of the description. Hidden
// audio is removed, so no fragment may remain.
void RetimeFragments(const proto::MediaTrack& track, uint32_t timescale, int unit,
                     std::vector<TrackFragment>& fragments);

// The first segment is listed from time 0, so if `unit` starts a track later, it gets a fragment without samples there.
// Audio that starts a second late or more gets none, because hls.js would then omit a segment.
void PrependLeadingGap(const proto::MediaTrack& track, uint32_t timescale, int unit,
                       std::vector<TrackFragment>& fragments);

}  // namespace stripecast
