#include "media/timeline/timeline_joiner.h"

#include <algorithm>
#include <cstdlib>

namespace stripecast {
namespace {

// How far the times of two tracks may differ at one byte.
constexpr int64_t kMaxLeadMs = 10'000;
// A smaller step back is an inexact timestamp.
constexpr int64_t kMaxJitterMs = 200;
// Once another track has crossed a discontinuity, a track follows it at a gap or after an absence. A gap may be longer
// if its time does not fit the new sequence.
constexpr int64_t kMaxLateGapMs = 20;
constexpr int64_t kMaxUnrelatedGapMs = 500;
constexpr int64_t kMaxAbsenceMs = 3000;
// The tracks of a file cross a discontinuity within this time.
constexpr int64_t kMaxInterleaveMs = 1500;

int64_t FindStart(const TrackExtents& extents) {
  int64_t start = INT64_MAX;
  for (const auto& [track, extent] : extents) start = std::min(start, extent.decode_start);
  return start;
}

}  // namespace

TrackExtent TrackExtent::ForFrame(const FrameTimes& frame) {
  return {frame.decode_time, frame.presentation_time, frame.decode_time + frame.duration,
          frame.presentation_time + frame.duration};
}

void AddExtent(size_t track, const TrackExtent& extent, int64_t offset, TrackExtents& extents) {
  TrackExtent& sum = extents.try_emplace(track, TrackExtent{INT64_MAX, INT64_MAX, INT64_MIN, INT64_MIN}).first->second;
  sum = {std::min(sum.decode_start, extent.decode_start + offset),
         std::min(sum.presentation_start, extent.presentation_start + offset),
         std::max(sum.decode_end, extent.decode_end + offset),
         std::max(sum.presentation_end, extent.presentation_end + offset)};
}

std::optional<int64_t> ComputeJoinOffset(const TrackExtents& previous, const TrackExtents& next) {
  // Bounds the sums of offsets, whatever the timestamps are.
  constexpr int64_t kMaxOffset = int64_t{1} << 59;
  std::optional<int64_t> offset;
  for (const auto& [track, extent] : next) {
    const auto earlier = previous.find(track);
    if (earlier == previous.end()) continue;
    offset =
        std::min(kMaxOffset, std::max({offset.value_or(-kMaxOffset), earlier->second.decode_end - extent.decode_start,
                                       earlier->second.presentation_end - extent.presentation_start}));
  }
  return offset;
}

TimelineJoiner::TimelineJoiner(int64_t timescale, int64_t max_gap) : timescale_(timescale), max_gap_(max_gap) {}

bool TimelineJoiner::IsContinuous(const Track& track, int64_t time) const {
  const auto to_ticks = [this](int64_t time_ms) { return time_ms * timescale_ / 1000; };
  const int64_t step = time - track.last_time;
  const Sequence& latest = sequences_.back();
  if (track.sequence + 1 < sequences_.size() && latest.concurrent_sequence != track.sequence) {
    const bool fits_latest = std::abs(time - latest.last_time) <= to_ticks(kMaxInterleaveMs);
    return step >= 0 &&
           std::abs(step - track.last_duration) <= to_ticks(fits_latest ? kMaxLateGapMs : kMaxUnrelatedGapMs) &&
           elapsed_time_ - track.elapsed_time <= to_ticks(kMaxAbsenceMs);
  }
  return step >= -to_ticks(kMaxJitterMs) &&
         (step <= max_gap_ || time - sequences_[track.sequence].last_time <= max_gap_);
}

size_t TimelineJoiner::AddFrame(size_t track, const FrameTimes& frame) {
  const auto [entry, is_first] = tracks_.try_emplace(track);
  Track& state = entry->second;
  const int64_t time = frame.decode_time;
  if (is_first || !IsContinuous(state, time)) {
    const int64_t last_time = sequences_.empty() ? time : sequences_.back().last_time;
    const bool is_near = std::abs(time - last_time) <= (is_first ? max_gap_ : kMaxLeadMs * timescale_ / 1000);
    if (sequences_.empty() || !is_near || sequences_.back().extents.contains(track) ||
        (!is_first && sequences_.back().concurrent_sequence)) {
      sequences_.push_back({.previous_time = last_time, .start_elapsed_time = elapsed_time_});
    }
    sequences_.back().goes_back |= !is_first && time < state.last_time;
    state.sequence = sequences_.size() - 1;
  } else if (Sequence& latest = sequences_.back();
             state.sequence + 1 < sequences_.size() &&
             elapsed_time_ - latest.start_elapsed_time > kMaxInterleaveMs * timescale_ / 1000) {
    latest.concurrent_sequence = state.sequence;
  }
  state.last_time = time;
  state.last_duration = frame.duration;
  if (track == tracks_.begin()->first) elapsed_time_ += std::clamp<int64_t>(frame.duration, 0, timescale_);
  state.elapsed_time = elapsed_time_;
  Sequence& sequence = sequences_[state.sequence];
  sequence.last_time = time;
  AddExtent(track, TrackExtent::ForFrame(frame), 0, sequence.extents);
  return state.sequence;
}

// A muxer may write the frames after one track's gap long before the frames of the others that fill it.
bool TimelineJoiner::IsJumpCovered(size_t index, const TrackExtents& joined, int64_t offset) const {
  constexpr size_t kMaxLookAheadCount = 256;
  const int64_t start = FindStart(sequences_[index].extents);
  const auto covers_gap = [&](const auto& entry) {
    return entry.second.decode_start < start - max_gap_ && entry.second.decode_end >= start - max_gap_;
  };
  if (sequences_[index].goes_back) return false;
  for (size_t later = index + 1;
       later < std::min(sequences_.size(), index + kMaxLookAheadCount) && !sequences_[later].goes_back; ++later) {
    if (std::ranges::any_of(sequences_[later].extents, covers_gap)) return true;
  }
  const bool has_overlap =
      ComputeJoinOffset(joined, sequences_[index].extents) > offset + kMaxJitterMs * timescale_ / 1000;
  return !has_overlap && std::ranges::any_of(joined, [&](const auto& entry) {
    return entry.second.decode_end - offset >= start - max_gap_;
  });
}

std::vector<int64_t> TimelineJoiner::ComputeOffsets() const {
  std::vector<int64_t> offsets;
  TrackExtents joined;
  for (const Sequence& sequence : sequences_) {
    const size_t index = offsets.size();
    int64_t offset = index == 0 ? 0
                                : ComputeJoinOffset(joined, sequence.extents)
                                      .value_or(offsets.back() + sequence.previous_time - FindStart(sequence.extents));
    if (index > 0 && IsJumpCovered(index, joined, offsets.back())) offset = offsets.back();
    // After a corrupt timestamp or an overlap, a track still has the clock that the others have never left.
    if (const std::optional<size_t> other = sequence.concurrent_sequence;
        other && std::abs(offset - offsets[*other]) <= kMaxLeadMs * timescale_ / 1000) {
      offset = offsets[*other];
    }
    offsets.push_back(offset);
    for (const auto& [track, extent] : sequence.extents) AddExtent(track, extent, offset, joined);
  }
  return offsets;
}

}  // namespace stripecast
