#include "protocol/viewing_meter.h"

#include <algorithm>
#include <ranges>

namespace stripecast {
namespace {

using Sample = proto::ViewingSample;

// The position may be ahead of the elapsed time by this much in total, because reports arrive with jitter.
constexpr int64_t kMaxLeadMs = 2000;
// A node gets a report of a playing viewer at least this often. It bounds an interval that has only one known end.
constexpr int64_t kMaxReportIntervalMs = 10'000;
// A segment that starts later than this after the fetched video is a seek. Players may fetch segments in parallel.
constexpr int64_t kMaxSegmentGapMs = 4000;
// A player that plays on needs its next authorization at most this long after the end of the previous one.
constexpr int64_t kMaxAuthorizationGapMs = 12'000;
// Covers kPositionRetention, with a replacement of the title on each day.
constexpr int kMaxDayCount = 64;

bool IsReport(Sample::Kind kind) { return kind <= Sample::SEEKING; }

uint32_t GetViewerTag(const proto::StreamRecord& record) { return static_cast<uint32_t>(record.viewer_epoch()); }

bool HasSampleOfViewer(const proto::StreamRecord& record) {
  return !record.viewing().days().empty() && record.viewing().viewer_tag() == GetViewerTag(record);
}

void AddWatchedTime(int64_t reported_ms, int64_t estimated_ms, proto::Viewing& viewing) {
  proto::ViewingDay& day = *viewing.mutable_days()->rbegin();
  day.set_reported_ms(day.reported_ms() + reported_ms);
  day.set_estimated_ms(day.estimated_ms() + estimated_ms);
  viewing.set_watched_ms(viewing.watched_ms() + reported_ms + estimated_ms);
}

// Makes the entry of `title_version` and the day of `unix_ms` the last one.
void SelectDay(int64_t unix_ms, uint64_t title_version, proto::Viewing& viewing) {
  const auto index = static_cast<uint32_t>(unix_ms * 1ms / 24h);
  auto& days = *viewing.mutable_days();
  for (int position = days.size() - 1; position >= 0; --position) {
    if (days[position].day() == index && days[position].title_version() == title_version)
      return days.SwapElements(position, days.size() - 1);
  }
  if (days.size() == kMaxDayCount) days.erase(std::ranges::min_element(days, {}, &proto::ViewingDay::day));
  proto::ViewingDay& day = *days.Add();
  day.set_day(index);
  day.set_title_version(title_version);
}

void AddReport(const Sample& sample, proto::Viewing& viewing) {
  const int64_t advance_ms = sample.media_time_ms() - viewing.media_time_ms();
  // The previous sample may be from a clock that is ahead.
  if (viewing.sample_unix_ms() > sample.unix_ms() + kMaxLeadMs) viewing.set_sample_unix_ms(sample.unix_ms());
  const int64_t elapsed_ms = sample.unix_ms() - viewing.sample_unix_ms();
  const bool is_continuous =
      sample.kind() != Sample::SEEKING && advance_ms >= 0 && advance_ms <= elapsed_ms + kMaxLeadMs;
  int64_t played_ms = 0;
  if (viewing.kind() == Sample::PLAYING) {
    played_ms = is_continuous ? advance_ms : std::clamp<int64_t>(elapsed_ms, 0, kMaxReportIntervalMs);
  } else if (sample.kind() == Sample::PLAYING && is_continuous) {
    played_ms = std::min(advance_ms, kMaxReportIntervalMs);
  }
  AddWatchedTime(played_ms, 0, viewing);
  viewing.set_kind(sample.kind());
  viewing.set_media_time_ms(sample.media_time_ms());
  viewing.set_sample_unix_ms(std::max(sample.unix_ms(), viewing.sample_unix_ms() + played_ms));
}

// Assumes that the player has played in real time for as long as it had media.
void AddDownload(const Sample& sample, proto::Viewing& viewing) {
  const int64_t played_ms = std::clamp<int64_t>(sample.unix_ms() - viewing.sample_unix_ms(), 0, viewing.buffered_ms());
  const int64_t unsettled_ms = viewing.provisional_ms() + played_ms;
  if (viewing.has_provisional_ms() && unsettled_ms < kMaxReportIntervalMs) {
    viewing.set_provisional_ms(unsettled_ms);
  } else {
    viewing.clear_provisional_ms();
    AddWatchedTime(0, unsettled_ms, viewing);
  }
  viewing.set_sample_unix_ms(sample.unix_ms());
  viewing.set_buffered_ms(viewing.buffered_ms() - played_ms);

  const int64_t advance_ms = sample.media_time_ms() - viewing.media_time_ms();
  const bool is_seek = advance_ms > sample.duration_ms() + kMaxSegmentGapMs || -advance_ms > viewing.buffered_ms();
  const bool replaces_buffer = is_seek || sample.kind() == Sample::AUTHORIZATION || IsReport(viewing.kind());
  if (!replaces_buffer && advance_ms <= 0) return;
  const int64_t gap_ms = sample.kind() == Sample::AUTHORIZATION ? kMaxAuthorizationGapMs : 0;
  viewing.set_buffered_ms(replaces_buffer ? sample.duration_ms() + gap_ms : viewing.buffered_ms() + advance_ms);
  viewing.set_kind(sample.kind());
  viewing.set_media_time_ms(sample.media_time_ms());
}

}  // namespace

Sample MakeViewingSample(Sample::Kind kind, WallTime time, Duration media_time, Duration duration) {
  Sample sample;
  sample.set_kind(kind);
  sample.set_unix_ms(time.time_since_epoch() / 1ms);
  sample.set_media_time_ms(media_time / 1ms);
  sample.set_duration_ms(duration / 1ms);
  return sample;
}

bool AddViewingSample(const Sample& sample, Duration start_position, proto::StreamRecord& record) {
  // A copy that has missed the owner's write does not know where and when its viewer began. The others count the time.
  if (record.viewer().has_ticket_epoch()) return false;
  proto::Viewing& viewing = *record.mutable_viewing();
  const bool is_new_viewer = !HasSampleOfViewer(record);
  if (!is_new_viewer && IsReport(viewing.kind())) {
    const bool is_repetition = sample.kind() == viewing.kind() && sample.media_time_ms() == viewing.media_time_ms();
    if (!IsReport(sample.kind()) || (is_repetition && sample.kind() != Sample::PLAYING)) return false;
  }
  if (viewing.days().empty()) viewing.set_start_unix_s(sample.unix_ms() / 1000);
  if (is_new_viewer) {
    SettleEstimate(WallTime(sample.unix_ms() * 1ms), viewing);
    viewing.set_viewer_tag(GetViewerTag(record));
    viewing.set_kind(Sample::SEEKING);
    viewing.set_provisional_ms(0);
  }
  SelectDay(sample.unix_ms(), record.ticket().title_version(), viewing);
  if (!IsReport(sample.kind())) {
    AddDownload(sample, viewing);
    return true;
  }
  if (viewing.has_provisional_ms()) {
    // The viewer's first report counts from the position and the time of its grant.
    viewing.set_kind(Sample::SEEKING);
    viewing.set_media_time_ms(start_position / 1ms);
    viewing.set_sample_unix_ms(static_cast<int64_t>(record.viewer().start_epoch() / 1000));
  } else if (!IsReport(viewing.kind())) {
    AddDownload(MakeViewingSample(Sample::AUTHORIZATION, WallTime(sample.unix_ms() * 1ms), {}), viewing);
    viewing.set_media_time_ms(sample.media_time_ms());
  }
  viewing.clear_provisional_ms();
  viewing.clear_buffered_ms();
  AddReport(sample, viewing);
  return true;
}

void AssumePlaybackSinceGrant(proto::StreamRecord& record) {
  const uint64_t start_epoch = record.viewer().start_epoch();
  if (start_epoch == 0 || (HasSampleOfViewer(record) && !record.viewing().has_provisional_ms())) return;
  const Duration position(record.position_us());
  AddViewingSample(MakeViewingSample(Sample::PLAYING, WallTime(Duration(start_epoch)), position), position, record);
}

bool HasLaterViewing(const proto::StreamRecord& source, const proto::StreamRecord& target) {
  if (!source.has_viewing()) return false;
  const auto get_version = [](const proto::Viewing& viewing) {
    // The others only break ties.
    return std::tuple(viewing.watched_ms(), viewing.sample_unix_ms(), viewing.media_time_ms(), viewing.kind(),
                      viewing.provisional_ms(), viewing.buffered_ms(), -viewing.start_unix_s(), viewing.viewer_tag());
  };
  return get_version(source.viewing()) > get_version(target.viewing());
}

void SettleEstimate(WallTime now, proto::Viewing& viewing) {
  if (viewing.days().empty()) return;
  // A player that has stopped its downloads before the end has probably left. One behind a CDN has left at an unknown
  // time before its next authorization.
  const int64_t remaining_ms = viewing.kind() == Sample::LAST_SEGMENT ? viewing.buffered_ms()
                               : viewing.kind() == Sample::AUTHORIZATION
                                   ? std::max<int64_t>(viewing.buffered_ms() - kMaxAuthorizationGapMs, 0) / 2
                                   : 0;
  const int64_t played_ms =
      std::clamp<int64_t>((now.time_since_epoch() / 1ms) - viewing.sample_unix_ms(), 0, remaining_ms);
  AddWatchedTime(0, viewing.provisional_ms() + played_ms, viewing);
  viewing.set_sample_unix_ms(viewing.sample_unix_ms() + played_ms);
  viewing.clear_provisional_ms();
  viewing.clear_buffered_ms();
}

}  // namespace stripecast
