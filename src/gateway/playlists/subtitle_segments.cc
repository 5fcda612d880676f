#include "gateway/playlists/subtitle_segments.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace stripecast {
namespace {

constexpr Duration kMinSegmentDuration = 4s;
constexpr Duration kMaxSegmentDuration = 20s;
constexpr std::string_view kFileHeader = "WEBVTT\n";
constexpr size_t kMaxCueHeaderSize = 34;

std::string FormatCueTime(int64_t time_us) {
  const int64_t time_ms = time_us / 1000;
  return fmt::format("{:02}:{:02}:{:02}.{:03}", time_ms / 3'600'000, time_ms / 60'000 % 60, time_ms / 1000 % 60,
                     time_ms % 1000);
}

void AppendCue(const proto::SubtitleCue& cue, std::string& text) {
  if (cue.end_us() / 1000 <= cue.start_us() / 1000) return;  // WebVTT forbids it.
  text += fmt::format("\n{} --> {}{}{}\n{}\n", FormatCueTime(cue.start_us()), FormatCueTime(cue.end_us()),
                      cue.settings().empty() ? "" : " ", cue.settings(), cue.text());
}

uint64_t ComputeBitrate(int64_t size, Duration duration) {
  return static_cast<uint64_t>(std::ceil(8.0 * static_cast<double>(size) / ToSeconds(std::max(duration, 1us))));
}

}  // namespace

std::string WriteWebVtt(const proto::SubtitleTrack& track) {
  std::string text(kFileHeader);
  for (const proto::SubtitleCue& cue : track.cues()) AppendCue(cue, text);
  return text;
}

SubtitleSegments::SubtitleSegments(const proto::SubtitleTrack& track, Duration duration)
    : track_(track), duration_(duration) {
  std::vector<std::pair<Duration, Duration>> cues;
  for (const proto::SubtitleCue& cue : track.cues()) cues.emplace_back(cue.start_us(), cue.end_us());
  std::ranges::sort(cues);
  auto cue = cues.begin();
  for (Duration start_time{}; start_times_.empty() || start_time + kMinSegmentDuration <= duration;) {
    start_times_.push_back(start_time);
    Duration end_time = start_time + kMinSegmentDuration;
    for (; cue != cues.end() && cue->first < end_time; ++cue) {
      if (cue->second <= start_time + kMaxSegmentDuration) end_time = std::max(end_time, cue->second);
    }
    start_time = end_time;
  }
  EstimateBitrates();
}

Duration SubtitleSegments::GetDuration(size_t index) const {
  return (index + 1 < segment_count() ? start_times_[index + 1] : duration_) - start_times_[index];
}

std::pair<size_t, size_t> SubtitleSegments::FindSegments(const proto::SubtitleCue& cue) const {
  const auto find_segment = [this](int64_t time_us) -> size_t {
    return std::upper_bound(start_times_.begin() + 1, start_times_.end(), Duration(time_us)) - start_times_.begin() - 1;
  };
  return {find_segment(cue.start_us()), find_segment(std::max(cue.start_us(), cue.end_us() - 1))};
}

std::string SubtitleSegments::WriteSegment(size_t index) const {
  std::string text(kFileHeader);
  const Duration start_time = start_times_[index];
  const Duration end_time = index + 1 < segment_count() ? start_times_[index + 1] : Duration::max();
  for (const proto::SubtitleCue& cue : track_.cues()) {
    if (Duration(cue.end_us()) > start_time && Duration(cue.start_us()) < end_time) AppendCue(cue, text);
  }
  return text + "\n";  // The empty line ends the last cue also for a player that joins the segments.
}

void SubtitleSegments::EstimateBitrates() {
  std::vector<int64_t> size_changes(segment_count() + 1);
  for (const proto::SubtitleCue& cue : track_.cues()) {
    const auto [first, last] = FindSegments(cue);
    const auto size = static_cast<int64_t>(kMaxCueHeaderSize + cue.settings().size() + cue.text().size());
    size_changes[first] += size;
    size_changes[last + 1] -= size;
  }
  int64_t size = std::ssize(kFileHeader) + 1;
  int64_t total_size = 0;
  for (size_t index = 0; index < segment_count(); ++index) {
    size += size_changes[index];
    total_size += size;
    peak_bits_per_second_ = std::max(peak_bits_per_second_, ComputeBitrate(size, GetDuration(index)));
  }
  mean_bits_per_second_ = ComputeBitrate(total_size, duration_);
}

}  // namespace stripecast
