#include <numeric>

#include "media/mpegts/ts_index.h"
#include "media/timeline/timeline_joiner.h"

namespace stripecast {
namespace {

using VideoFrames = std::deque<TsVideoFrame>;

// Calls `visit` with the track index and the index in that track of each video frame and audio run, in file order.
void VisitInFileOrder(const TsIndex& index, auto visit) {
  std::vector<size_t> positions(index.audio_runs.size() + 1);
  while (true) {
    size_t first_track = 0;
    uint64_t first_offset =
        positions[0] < index.video_frames.size() ? index.video_frames[positions[0]].cut_offset : UINT64_MAX;
    for (size_t track = 1; track < positions.size(); ++track) {
      const std::deque<TsAudioRun>& runs = index.audio_runs[track - 1];
      if (positions[track] == runs.size() || runs[positions[track]].offset >= first_offset) continue;
      first_track = track;
      first_offset = runs[positions[track]].offset;
    }
    if (first_offset == UINT64_MAX) return;
    visit(first_track, positions[first_track]++);
  }
}

// Also gives a time to each audio run that lacks one: the end of the previous run, or else the time of its
// surroundings.
void RemoveWraps(const proto::MediaDescription& description, int64_t first_timestamp, TsIndex& index) {
  int64_t last_time = first_timestamp;
  const auto unwrap = [&](int64_t& time) { last_time = time = last_time + SubtractTimestamps(time, last_time); };
  VisitInFileOrder(index, [&](size_t track, size_t position) {
    if (track == 0) {
      if (TsVideoFrame& frame = index.video_frames[position]; frame.has_timestamp) unwrap(frame.decode_time);
    } else if (TsAudioRun& run = index.audio_runs[track - 1][position]; run.has_timestamp) {
      unwrap(run.time);
    } else {
      run.time = last_time;
    }
  });
  for (int track = 1; track < description.tracks_size(); ++track) {
    const proto::MediaTrack& audio = description.tracks(track);
    std::deque<TsAudioRun>& runs = index.audio_runs[track - 1];
    if (runs.empty()) continue;
    auto anchor = std::ranges::find_if(runs, &TsAudioRun::has_timestamp);
    if (anchor == runs.end()) anchor = runs.begin();
    int64_t frame_count = 0;  // From the anchor to the current run.
    for (auto run = runs.begin(); run != anchor; ++run) frame_count -= run->frame_count;
    for (auto run = runs.begin(); run != runs.end(); frame_count += run++->frame_count) {
      if (run->has_timestamp) std::tie(anchor, frame_count) = std::pair(run, 0);
      run->time = anchor->time + av_rescale(frame_count * audio.frame_duration(), kTsTimescale, audio.sample_rate());
    }
  }
}

// Returns the median frame interval.
int64_t FindTypicalStep(const VideoFrames& frames, std::span<const ptrdiff_t> timed_indexes) {
  std::vector<int64_t> steps;
  for (size_t index = 1; index < timed_indexes.size(); ++index) {
    const int64_t step = (frames[timed_indexes[index]].decode_time - frames[timed_indexes[index - 1]].decode_time) /
                         (timed_indexes[index] - timed_indexes[index - 1]);
    if (step > 0 && step <= kMaxTsStep) steps.push_back(step);
  }
  std::ranges::sort(steps);
  return steps.empty() ? kDefaultTsStep : steps[steps.size() / 2];
}

// Interpolates between two timestamps, unless a gap or a discontinuity separates them.
void CompleteDecodeTimes(std::span<const ptrdiff_t> timed_indexes, int64_t step, VideoFrames& frames) {
  for (ptrdiff_t index = 0; index < std::ssize(frames); ++index) {
    if (frames[index].has_timestamp) continue;
    const auto next = std::ranges::upper_bound(timed_indexes, index);
    const ptrdiff_t anchor = next == timed_indexes.begin() ? *next : next[-1];
    const int64_t count = next == timed_indexes.end() ? 0 : *next - anchor;
    const int64_t span = count == 0 ? 0 : frames[*next].decode_time - frames[anchor].decode_time;
    const bool is_plausible = count > 0 && span > count * step / 2 && span < count * step * 3 / 2;
    frames[index].decode_time =
        frames[anchor].decode_time + (is_plausible ? (index - anchor) * span / count : (index - anchor) * step);
  }
}

// The n-th frame in display order is presented a constant delay after the n-th frame is decoded.
void CompleteCompositionOffsets(VideoFrames& frames) {
  std::vector<size_t> indexes(frames.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, {}, [&](size_t index) { return frames[index].display_order; });
  const auto compute_delay = [&](size_t rank) {
    const TsVideoFrame& frame = frames[indexes[rank]];
    return frame.decode_time + frame.composition_offset - frames[rank].decode_time;
  };
  int64_t delay = compute_delay(
      std::ranges::find_if(indexes, [&](size_t index) { return frames[index].has_timestamp; }) - indexes.begin());
  for (size_t rank = 0; rank < indexes.size(); ++rank) {
    TsVideoFrame& frame = frames[indexes[rank]];
    if (frame.has_timestamp) delay = compute_delay(rank);
    frame.composition_offset = frames[rank].decode_time + delay - frame.decode_time;
  }
}

void JoinSequences(const proto::MediaDescription& description, int64_t max_gap, int64_t step, TsIndex& index) {
  TimelineJoiner joiner(kTsTimescale, max_gap);
  std::vector<std::vector<uint32_t>> sequences(index.audio_runs.size() + 1);
  VisitInFileOrder(index, [&](size_t track, size_t position) {
    FrameTimes times;
    if (track == 0) {
      const TsVideoFrame& frame = index.video_frames[position];
      const auto get_step = [&](size_t end) {
        return index.video_frames[end].decode_time - index.video_frames[end - 1].decode_time;
      };
      // The shorter of two steps is no gap.
      if (position >= 2 && get_step(position) > 0 && get_step(position - 1) > 0) {
        step = std::min({get_step(position), get_step(position - 1), kMaxTsStep});
      }
      times = {frame.decode_time, frame.decode_time + frame.composition_offset, step};
    } else {
      const TsAudioRun& run = index.audio_runs[track - 1][position];
      const proto::MediaTrack& audio = description.tracks(static_cast<int>(track));
      times = {run.time, run.time,
               av_rescale(int64_t{run.frame_count} * audio.frame_duration(), kTsTimescale, audio.sample_rate())};
    }
    sequences[track].push_back(joiner.AddFrame(track, times));
  });
  const std::vector<int64_t> offsets = joiner.ComputeOffsets();
  for (size_t position = 0; position < index.video_frames.size(); ++position) {
    TsVideoFrame& frame = index.video_frames[position];
    const int64_t time = frame.decode_time + offsets[sequences[0][position]];
    frame.decode_time = position == 0 ? time : std::max(time, index.video_frames[position - 1].decode_time + 1);
    frame.composition_offset -= frame.decode_time - time;
    // The gateway cannot derive these times from the timestamps.
    if (frame.decode_time != time || (position > 0 && sequences[0][position] != sequences[0][position - 1]))
      frame.is_whole_pes = false;
  }
  for (size_t track = 1; track < sequences.size(); ++track) {
    for (auto sequence = sequences[track].begin(); TsAudioRun & run : index.audio_runs[track - 1])
      run.time += offsets[*sequence++];
  }
}

}  // namespace

Result<> AssignTsTimes(const proto::MediaDescription& description, int64_t max_gap, TsIndex& index) {
  VideoFrames& frames = index.video_frames;
  DropCorruptTimestamps(description, max_gap, index);
  std::vector<ptrdiff_t> timed_indexes;
  for (ptrdiff_t position = 0; position < std::ssize(frames); ++position) {
    if (frames[position].has_timestamp) timed_indexes.push_back(position);
  }
  if (timed_indexes.empty()) return MakeError(ErrorCode::kInvalidArgument, "the file has no frames with timestamps");
  RemoveWraps(description, frames[timed_indexes.front()].decode_time, index);
  const int64_t step = FindTypicalStep(frames, timed_indexes);
  if (timed_indexes.size() < frames.size()) {
    CompleteDecodeTimes(timed_indexes, step, frames);
    CompleteCompositionOffsets(frames);
  }
  JoinSequences(description, max_gap, step, index);
  return {};
}

}  // namespace stripecast
