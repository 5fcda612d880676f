#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

// The rule for every discontinuity, in every container and package: all tracks after it get one offset, which is the
// smallest at which none of them overlaps its own earlier frames. They stay synchronized, and no frame is dropped.
namespace stripecast {

// In ticks of a clock that all tracks share.
struct FrameTimes {
  int64_t decode_time = 0;
  int64_t presentation_time = 0;
  int64_t duration = 0;
};

// The times that the frames of one track span.
struct TrackExtent {
  static TrackExtent ForFrame(const FrameTimes& frame);

  int64_t decode_start = 0;
  int64_t presentation_start = 0;
  int64_t decode_end = 0;
  int64_t presentation_end = 0;
};

// By track.
using TrackExtents = std::map<size_t, TrackExtent>;

// Widens the extent of `track` to include `extent` plus `offset`.
void AddExtent(size_t track, const TrackExtent& extent, int64_t offset, TrackExtents& extents);

// Returns the offset for `next` by the rule above, or nullopt if `previous` has none of its tracks.
std::optional<int64_t> ComputeJoinOffset(const TrackExtents& previous, const TrackExtents& next);

// Finds the discontinuities of a file that does not mark them. They divide it into sequences.
//
// A track starts a sequence if its time goes back, or jumps ahead of all tracks. The others follow when their times
// jump too, so the tracks need not cross a discontinuity at the same byte.
class TimelineJoiner {
 public:
  // A jump ahead is a gap unless all tracks skip more than `max_gap` ticks.
  TimelineJoiner(int64_t timescale, int64_t max_gap);

  // Returns the index of the frame's sequence. Call it for each frame, in the order of the file.
  size_t AddFrame(size_t track, const FrameTimes& frame);
  // Returns what to add to the times of each sequence so far. The first offset is 0.
  [[nodiscard]] std::vector<int64_t> ComputeOffsets() const;

 private:
  struct Sequence {
    TrackExtents extents;
    int64_t last_time = 0;
    int64_t previous_time = 0;  // The last time of the previous sequence when this one started.
    int64_t start_elapsed_time = 0;
    bool goes_back = false;                     // For some track.
    std::optional<size_t> concurrent_sequence;  // An earlier one that some track has not left.
  };

  struct Track {
    size_t sequence = 0;
    int64_t last_time = 0;
    int64_t last_duration = 0;
    int64_t elapsed_time = 0;  // That of the joiner at its last frame.
  };

  [[nodiscard]] bool IsContinuous(const Track& track, int64_t time) const;
  // `joined` has the sequences before `index`, the last of which has `offset`.
  [[nodiscard]] bool IsJumpCovered(size_t index, const TrackExtents& joined, int64_t offset) const;

  int64_t timescale_;
  int64_t max_gap_;
  std::vector<Sequence> sequences_;
  std::map<size_t, Track> tracks_;
  int64_t elapsed_time_ = 0;  // The sum of the first track's durations.
};

}  // namespace stripecast
