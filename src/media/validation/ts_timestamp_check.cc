#include <cstdlib>

#include "media/mpegts/ts_index.h"

namespace stripecast {
namespace {

constexpr int64_t kMaxTimestampError = kTsTimescale / 5;
constexpr size_t kMaxBurstCount = 4;
constexpr size_t kMaxReorderCount = 32;

struct Timestamp {
  bool* is_valid = nullptr;
  int64_t time = 0;
  int64_t earlier_duration = 0;  // Of the track's earlier frames, or 0 if that is unknown.
};

// By track.
using Timestamps = std::vector<std::vector<Timestamp>>;

// Returns how much later `second` is than the frames since `first` explain.
int64_t ComputeGap(const Timestamp& first, const Timestamp& second) {
  return SubtractTimestamps(second.time - second.earlier_duration, first.time - first.earlier_duration);
}

std::vector<TsVideoFrame*> ListTimedFrames(TsIndex& index) {
  std::vector<TsVideoFrame*> frames;
  for (TsVideoFrame& frame : index.video_frames) {
    if (frame.has_timestamp) frames.push_back(&frame);
  }
  return frames;
}

Timestamps ListTimestamps(const proto::MediaDescription& description, TsIndex& index) {
  Timestamps tracks(description.tracks_size());
  for (TsVideoFrame* frame : ListTimedFrames(index)) tracks[0].push_back({&frame->has_timestamp, frame->decode_time});
  for (int track = 1; track < description.tracks_size(); ++track) {
    const proto::MediaTrack& audio = description.tracks(track);
    for (int64_t frame_count = 0; TsAudioRun & run : index.audio_runs[track - 1]) {
      const int64_t duration = av_rescale(frame_count * audio.frame_duration(), kTsTimescale, audio.sample_rate());
      if (run.has_timestamp) tracks[track].push_back({&run.has_timestamp, run.time, duration});
      frame_count += run.frame_count;
    }
  }
  return tracks;
}

class TimestampChecker {
 public:
  TimestampChecker(const proto::MediaDescription& description, int64_t max_gap, TsIndex& index)
      : max_gap_(max_gap), tracks_(ListTimestamps(description, index)) {}

  // Drops the decode times that contradict their two neighbors, which agree.
  void CheckDecodeTimes(size_t track) const {
    const std::vector<Timestamp>& timestamps = tracks_[track];
    if (timestamps.size() < 3) return;
    const auto are_consistent = [track](const Timestamp& first, const Timestamp& second) {
      const int64_t gap = ComputeGap(first, second);
      return *first.is_valid && *second.is_valid &&
             (track == 0 ? gap > 0 && gap <= kMaxTsStep : std::abs(gap) <= kMaxTimestampError);
    };
    for (size_t count = 1; count <= kMaxBurstCount; ++count) {
      for (size_t index = 1; index + count < timestamps.size(); ++index) {
        const Timestamp& previous = timestamps[index - 1];
        const Timestamp& next = timestamps[index + count];
        const auto is_outside = [&](const Timestamp& timestamp) {
          const auto [min_gap, max_gap] = std::minmax({ComputeGap(previous, timestamp), ComputeGap(timestamp, next)});
          return min_gap < -kMaxTimestampError && (track == 0 || max_gap > kMaxTimestampError);
        };
        const std::span burst(&timestamps[index], count);
        if (!are_consistent(previous, next) || !std::ranges::all_of(burst, is_outside)) continue;
        for (const Timestamp& timestamp : burst) *timestamp.is_valid = false;
      }
    }
    const auto check_edge = [&](const Timestamp& edge, int64_t gap) {
      if (gap < -kMaxTimestampError || IsIsolated(track, edge.time, gap)) *edge.is_valid = false;
    };
    if (are_consistent(timestamps[1], timestamps[2]))
      check_edge(timestamps[0], ComputeGap(timestamps[0], timestamps[1]));
    const auto end = timestamps.end();
    if (are_consistent(end[-3], end[-2])) check_edge(end[-1], ComputeGap(end[-2], end[-1]));
  }

  // With a variable frame rate, a frame can be presented long after it is decoded, but only in its display order.
  void CheckPresentationTime(std::span<TsVideoFrame* const> frames, size_t index) const {
    TsVideoFrame& frame = *frames[index];
    const bool is_last = index + 1 == frames.size();
    if (!is_last && std::abs(frame.composition_offset) <= kMaxTimestampError) return;
    const auto get_time = [](const TsVideoFrame& other) { return other.decode_time + other.composition_offset; };
    int64_t min_offset = 0;
    int64_t max_offset = 0;
    const TsVideoFrame* successor = nullptr;
    const size_t end = std::min(frames.size(), index + kMaxReorderCount + 1);
    for (size_t position = index - std::min(index, kMaxReorderCount); position < end; ++position) {
      const TsVideoFrame& other = *frames[position];
      if (position == index || !other.has_timestamp) continue;
      min_offset = std::min(min_offset, other.composition_offset);
      max_offset = std::max(max_offset, other.composition_offset);
      if (other.display_order > frame.display_order &&
          (successor == nullptr || other.display_order < successor->display_order))
        successor = &other;
    }
    const int64_t excess = frame.composition_offset - max_offset;
    const int64_t overlap = successor == nullptr ? 0 : SubtractTimestamps(get_time(frame), get_time(*successor));
    const int64_t window_duration = std::abs(SubtractTimestamps(frames[end - 1]->decode_time, frame.decode_time));
    if (frame.composition_offset < min_offset - kMaxTimestampError || (is_last && overlap > kMaxTimestampError) ||
        (end < frames.size() && frame.composition_offset > window_duration + kMaxTsStep) ||
        (excess > kMaxTimestampError &&
         (index == 0 || overlap > 0 || (successor == nullptr && IsIsolated(0, get_time(frame), excess))))) {
      frame.has_timestamp = false;
    }
  }

 private:
  // Returns whether `time`, which a `gap` separates from the rest of `track`, is far from all other tracks too.
  [[nodiscard]] bool IsIsolated(size_t track, int64_t time, int64_t gap) const {
    const auto is_near = [&](const Timestamp& other) {
      return std::abs(SubtractTimestamps(other.time, time)) <= max_gap_;
    };
    return gap > max_gap_ && std::ranges::none_of(tracks_, [&](const std::vector<Timestamp>& timestamps) {
             return &timestamps != &tracks_[track] && std::ranges::any_of(timestamps, is_near);
           });
  }

  int64_t max_gap_;
  Timestamps tracks_;
};

}  // namespace

void DropCorruptTimestamps(const proto::MediaDescription& description, int64_t max_gap, TsIndex& index) {
  const TimestampChecker checker(description, max_gap, index);
  for (int track = 0; track < description.tracks_size(); ++track) checker.CheckDecodeTimes(track);
  const std::vector<TsVideoFrame*> frames = ListTimedFrames(index);
  for (size_t position = 0; frames.size() >= 3 && position < frames.size(); ++position)
    checker.CheckPresentationTime(frames, position);
  for (TsVideoFrame& frame : index.video_frames) frame.is_whole_pes &= frame.has_timestamp;
}

}  // namespace stripecast
