#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/checksum.h"
#include "io/http/http.h"

namespace stripecast {

// What the viewers of one process have observed.
struct LoadTally {
  uint64_t started_viewer_count = 0;
  uint64_t stall_count = 0;
  uint64_t failed_request_count = 0;
  uint64_t mismatched_segment_count = 0;  // Segments that differ from an earlier download of the same one.
  uint64_t byte_count = 0;
  std::pair<Duration, TimePoint> min_slack{Duration::max(),
                                           {}};  // With its time; excludes a viewer's first two segments.
  Duration max_start_wait{};
  std::map<std::string, Checksum> segment_checksums;
};

// Plays one HLS URL in real time from a random segment, as hls.js does with a 6 s buffer: it fetches the video and the
// first audio track, retries a failed request, and reports its position after each segment.
class HlsViewer {
 public:
  struct Options {
    std::string server;
    std::string title;
    std::string master_path;
    Duration start_delay{};
    Duration play_duration{};  // The title must be longer.
    // Downloads the title in a loop, as fast as it can, and reports no position.
    bool is_greedy = false;
  };

  // `tally` must outlive the viewer.
  HlsViewer(Runtime runtime, Options options, LoadTally& tally);

  // Counts a stall if the buffer is empty now.
  void CheckBuffer();

 private:
  void SendRequest(const HttpRequest& request, std::function<void(ByteSpan)> handle_body);
  void ScheduleTask(TimePoint time, Callback<> task);
  void HandleMasterPlaylist(ByteSpan playlist);
  void HandleMediaPlaylist(ByteSpan playlist);
  void FetchSegment(int track);
  void BufferSegment();

  EventLoop& loop_;
  Options options_;
  LoadTally& tally_;
  std::unique_ptr<HttpClient> client_;
  std::unique_ptr<Timer> timer_;
  Callback<> timer_task_;
  TimePoint start_time_;
  std::string playback_path_;
  std::vector<Duration> segment_times_{Duration::zero()};
  size_t first_segment_ = 0;
  size_t next_segment_ = 0;
  std::optional<TimePoint> underrun_time_;
};

}  // namespace stripecast
