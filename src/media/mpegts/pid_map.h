#pragma once

#include <map>
#include <optional>

#include "media/media_description.pb.h"

namespace stripecast {

// Finds the track that a packet of an MPEG-TS rendition belongs to.
class PidMap {
 public:
  explicit PidMap(const proto::MediaDescription& description) {
    for (uint32_t index = 0; const proto::MediaTrack& track : description.tracks()) {
      if (track.pid_ranges().empty()) ranges_[{track.pid(), UINT64_MAX}] = {0, index};
      for (const auto& range : track.pid_ranges())
        ranges_[{range.pid(), range.end_offset()}] = {range.begin_offset(), index};
      ++index;
    }
  }

  // Returns an index in MediaDescription::tracks.
  [[nodiscard]] std::optional<uint32_t> FindTrack(uint32_t pid, uint64_t offset) const {
    const auto range = ranges_.upper_bound({pid, offset});
    if (range == ranges_.end() || range->first.first != pid || range->second.begin_offset > offset) return std::nullopt;
    return range->second.track;
  }

 private:
  struct Range {
    uint64_t begin_offset = 0;
    uint32_t track = 0;
  };

  std::map<std::pair<uint32_t, uint64_t>, Range> ranges_;  // By PID and end offset.
};

}  // namespace stripecast
