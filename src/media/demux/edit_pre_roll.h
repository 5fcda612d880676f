#pragma once

#include <deque>
#include <map>

#include "media/demux/demuxer.h"

namespace stripecast {

// libavformat continues each edit of an MP4 file at a keyframe. If that is an H.264 recovery point, this adds the
// frames that precede it in the file, so that a decoder has recovered from the splice when it gets there.
class EditPreRollReader {
 public:
  // `demuxer` must outlive the reader.
  explicit EditPreRollReader(Demuxer& demuxer) : demuxer_(&demuxer) {}

  // As Demuxer::ReadPacket. The added packets have AV_PKT_FLAG_DISCARD.
  Result<Packet> ReadPacket();

 private:
  struct StreamState {
    int64_t last_offset = 0;
    bool was_discarded = false;
    bool has_shown_frame = false;
  };

  Result<> QueuePreRoll(const AVPacket& keyframe, int64_t previous_offset);

  Demuxer* demuxer_;
  std::unique_ptr<Demuxer> unedited_demuxer_;  // Null until the first cut.
  std::map<int, StreamState> states_;          // By stream index.
  std::deque<Packet> packets_;
};

}  // namespace stripecast
