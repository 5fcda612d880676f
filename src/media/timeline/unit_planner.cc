#include "media/timeline/unit_planner.h"

#include <algorithm>

#include "erasure/manifest.h"
#include "media/mp4/fragment.h"

namespace stripecast {
namespace {

using Kind = CutPoint::Kind;

// Leaves room for the header that a remuxer adds to unit 0.
constexpr uint64_t kMaxPlannedLength = kMaxUnitLength - (256 << 10);
// How far audio may precede video of the same time in a file.
constexpr Duration kMaxAudioLead = 4s;
// Audio that outlasts the video by less, as its last frame usually does, does not lengthen the last unit.
constexpr Duration kIgnoredAudioTail = 100ms;
// Covers times that were rounded to a 1 ms time base.
constexpr Duration kRoundingError = 1ms;

}  // namespace

void UnitPlanner::AddPoint(const CutPoint& point) {
  const bool is_first_video = point.kind != Kind::kAudio && video_end_time_ == Duration::min();
  end_time_ = std::max(end_time_, point.time + point.duration);
  if (point.kind != Kind::kAudio) video_end_time_ = point.time + point.duration;
  if (point.kind != Kind::kAudio) last_frame_time_ = std::max(last_frame_time_, point.time + point.presentation_delay);
  // Unit 0 includes the header, and starts with the first video frame unless the audio starts much earlier.
  if (is_first_video && !points_.empty() && points_.front().offset == 0 && point.time < points_.front().time + 1s) {
    points_.clear();
  }
  if (!points_.empty() && points_.back().offset == point.offset) return;
  points_.push_back(points_.empty() ? CutPoint{.time = point.time} : point);
}

void UnitPlanner::FinishInput(uint64_t length) {
  is_finished_ = true;
  if (points_.empty()) return;
  // With B-frames, the decode times of a variable frame rate can end long before its presentation.
  if (video_end_time_ != Duration::min() && last_frame_time_ >= video_end_time_)
    video_end_time_ = last_frame_time_ + kDelayedFrameDuration;
  points_.push_back(
      {length, Kind::kKeyframe, end_time_ - kIgnoredAudioTail < video_end_time_ ? video_end_time_ : end_time_});
}

bool UnitPlanner::needs_point() const {
  if (is_finished_ || points_.empty()) return !is_finished_;
  const Duration look_ahead = kMaxUnitDuration + (points_.back().kind == Kind::kAudio ? kMaxAudioLead : kRoundingError);
  return points_.back().time - points_.front().time <= look_ahead &&
         points_.back().offset - points_.front().offset <= kMaxPlannedLength;
}

size_t UnitPlanner::ChooseEndIndex() const {
  const CutPoint& start = points_.front();
  size_t last_video_index = 0;
  for (size_t index = 0; index < points_.size() - (is_finished_ ? 1 : 0); ++index) {
    if (points_[index].kind != Kind::kAudio) last_video_index = index;
  }
  size_t best_index = 0;
  std::pair<int, Duration> best_cost;
  for (size_t index = 1; index < points_.size(); ++index) {
    const CutPoint& point = points_[index];
    const Duration duration = point.time - start.time;
    if (point.offset - start.offset > kMaxPlannedLength) break;
    if (duration <= Duration::zero() && index + 1 < points_.size()) continue;
    std::pair<int, Duration> cost(3, std::chrono::abs(duration - kTargetUnitDuration));
    if (duration > kMaxUnitDuration + kRoundingError) {
      cost = {point.kind == Kind::kAudio && index < last_video_index ? 5 : 4, duration};
    } else if (point.kind == Kind::kKeyframe) {
      if (start.kind != Kind::kKeyframe) return index;
      cost.first = 0;
    } else if (index > last_video_index) {
      cost.first = 1;
    } else if (point.kind == Kind::kVideoFrame) {
      cost.first = 2;
    }
    if (best_index == 0 || cost < best_cost) {
      best_index = index;
      best_cost = cost;
    }
  }
  return best_index;
}

Result<std::optional<PlannedUnit>> UnitPlanner::TakeUnit() {
  if (points_.size() < 2) return std::nullopt;
  const CutPoint start = points_.front();
  const size_t end_index = ChooseEndIndex();
  if (end_index == 0) {
    return MakeError(ErrorCode::kInvalidArgument, "the frame near byte {} is larger than the unit limit of {} MiB",
                     start.offset, kMaxUnitLength >> 20);
  }
  // Audio after the end of the video needs no pre-roll.
  const bool is_audio_tail = start.kind == Kind::kAudio && start.time + kIgnoredAudioTail >= video_end_time_;
  points_.erase(points_.begin(), points_.begin() + static_cast<ptrdiff_t>(end_index));
  const CutPoint& end = points_.front();
  return PlannedUnit{start.offset, end.offset, std::max(end.time - start.time, kRoundingError),
                     start.kind == Kind::kKeyframe || is_audio_tail};
}

}  // namespace stripecast
