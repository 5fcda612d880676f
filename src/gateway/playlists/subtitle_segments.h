#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "media/tracks/media_description.pb.h"

namespace stripecast {

// Returns all cues of `track` as one WebVTT file.
std::string WriteWebVtt(const proto::SubtitleTrack& track);

// Divides a subtitle track into the WebVTT segments of HLS. After a seek, VLC shows no picture for as long as the
// seek's target is into its subtitle segment. Segments end between cues if they can, since a cue is in each that it
// overlaps.
class SubtitleSegments {
 public:
  // `track` must outlive the object. The last segment also has any cues after `duration`.
  SubtitleSegments(const proto::SubtitleTrack& track, Duration duration);

  [[nodiscard]] size_t segment_count() const { return start_times_.size(); }
  [[nodiscard]] Duration GetDuration(size_t index) const;
  [[nodiscard]] std::string WriteSegment(size_t index) const;

  // Both are upper bounds.
  [[nodiscard]] uint64_t peak_bits_per_second() const { return peak_bits_per_second_; }
  [[nodiscard]] uint64_t mean_bits_per_second() const { return mean_bits_per_second_; }

 private:
  // Returns the indexes of the first and the last segment that have `cue`.
  [[nodiscard]] std::pair<size_t, size_t> FindSegments(const proto::SubtitleCue& cue) const;
  void EstimateBitrates();

  const proto::SubtitleTrack& track_;
  Duration duration_;
  std::vector<Duration> start_times_;
  uint64_t peak_bits_per_second_ = 0;
  uint64_t mean_bits_per_second_ = 0;
};

}  // namespace stripecast
