#include "tools/hls_load/hls_viewer.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "erasure/timeline.h"

namespace stripecast {
namespace {

constexpr Duration kRequestTimeout = 10s;
constexpr Duration kRetryDelay = 1s;
constexpr int kTrackCount = 2;

}  // namespace

HlsViewer::HlsViewer(Runtime runtime, Options options, LoadTally& tally)
    : loop_(runtime.loop),
      options_(std::move(options)),
      tally_(tally),
      client_(HttpClient::Create(runtime)),
      timer_(loop_.CreateTimer([this] { std::exchange(timer_task_, nullptr)(); })),
      start_time_(loop_.Now() + options_.start_delay) {
  ScheduleTask(start_time_, [this] {
    SendRequest({.target = options_.master_path}, std::bind_front(&HlsViewer::HandleMasterPlaylist, this));
  });
}

void HlsViewer::ScheduleTask(TimePoint time, Callback<> task) {
  timer_task_ = std::move(task);
  timer_->StartAt(time);
}

void HlsViewer::SendRequest(const HttpRequest& request, std::function<void(ByteSpan)> handle_body) {
  client_->Send(options_.server, request, kRequestTimeout, [=, this](const Result<HttpResponse>& response) {
    if (response && response->status == 200) return handle_body(response->body.span());
    ++tally_.failed_request_count;
    ScheduleTask(loop_.Now() + kRetryDelay, [=, this] { SendRequest(request, handle_body); });
  });
}

void HlsViewer::HandleMasterPlaylist(ByteSpan playlist) {
  constexpr std::string_view kPrefix = "/playbacks/";
  const std::string_view path = AsText(playlist).substr(AsText(playlist).find(kPrefix));
  playback_path_ = path.substr(0, path.find('/', kPrefix.size()) + 1);
  SendRequest({.target = playback_path_ + "0/0/playlist.m3u8"}, std::bind_front(&HlsViewer::HandleMediaPlaylist, this));
}

void HlsViewer::HandleMediaPlaylist(ByteSpan playlist) {
  constexpr std::string_view kTag = "#EXTINF:";
  const std::vector<std::string> lines = absl::StrSplit(std::string(AsText(playlist)), '\n');
  for (const std::string& line : lines) {
    if (!line.starts_with(kTag)) continue;
    segment_times_.push_back(segment_times_.back() + FromSeconds(std::stod(line.substr(kTag.size()))));
  }
  const Duration latest_start = segment_times_.back() - options_.play_duration;
  const size_t choice_count = std::ranges::upper_bound(segment_times_, latest_start) - segment_times_.begin();
  first_segment_ = next_segment_ = loop_.GenerateRandom() % std::max<size_t>(choice_count, 1);
  FetchSegment(0);
}

void HlsViewer::FetchSegment(int track) {
  const std::string name = fmt::format("0/{}/{}.m4s", track, next_segment_);
  SendRequest({.target = playback_path_ + name}, [this, name, track](ByteSpan body) {
    const Checksum checksum = ComputeChecksum(body);
    if (tally_.segment_checksums.try_emplace(options_.title + name, checksum).first->second != checksum) {
      ++tally_.mismatched_segment_count;
    }
    tally_.byte_count += body.size();
    if (track + 1 < kTrackCount) return FetchSegment(track + 1);
    BufferSegment();
  });
}

void HlsViewer::CheckBuffer() {
  if (underrun_time_ && *underrun_time_ < loop_.Now()) ++tally_.stall_count;
}

void HlsViewer::BufferSegment() {
  const TimePoint now = loop_.Now();
  if (!underrun_time_) {
    ++tally_.started_viewer_count;
    tally_.max_start_wait = std::max(tally_.max_start_wait, now - start_time_);
  } else if (next_segment_ >= first_segment_ + 2) {
    tally_.min_slack = std::min(tally_.min_slack, {*underrun_time_ - now, now});
  }
  CheckBuffer();
  ++next_segment_;
  const Duration buffered_end = segment_times_[next_segment_];
  underrun_time_ = std::max(now, underrun_time_.value_or(now)) + (buffered_end - segment_times_[next_segment_ - 1]);
  if (options_.is_greedy) {
    if (next_segment_ + 1 == segment_times_.size()) first_segment_ = next_segment_ = 0;
    return FetchSegment(0);
  }

  const Duration position = buffered_end - (*underrun_time_ - now);
  const HttpRequest report{.method = "POST",
                           .target = playback_path_ + "position",
                           .body = fmt::format("{{\"position_s\": {}}}", ToSeconds(position))};
  client_->Send(options_.server, report, kRequestTimeout, [this](const Result<HttpResponse>& response) {
    if (!response || response->status != 200) ++tally_.failed_request_count;
  });
  if (next_segment_ + 1 == segment_times_.size()) return;
  ScheduleTask(now + (segment_times_[next_segment_ + 1] - kViewerBuffer - position), [this] { FetchSegment(0); });
}

}  // namespace stripecast
