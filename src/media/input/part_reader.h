#pragma once

#include <set>

#include "media/input/demuxer.h"
#include "media/input/media_input.h"

namespace stripecast {

// Reads the parts of an input as one file, with the streams of the first part and with continuous timestamps.
class PartReader {
 public:
  static Result<PartReader> Open(TrackInput input);

  // Describes the streams.
  [[nodiscard]] const Demuxer& first_demuxer() const { return *first_demuxer_; }
  // As Demuxer::ReadPacket. Fails at a part that has a stream for which the first part has no counterpart.
  Result<Packet> ReadPacket();

 private:
  Result<> OpenNextPart();
  Result<> ConvertToFirstPart(AVPacket& packet);

  TrackInput input_;
  std::unique_ptr<Demuxer> first_demuxer_;
  std::unique_ptr<Demuxer> later_demuxer_;
  size_t part_index_ = 0;
  Duration time_offset_{};
  std::set<int> started_streams_;  // Those that have had a packet in the current part.
};

Result<std::unique_ptr<Demuxer>> OpenDemuxer(const InputPart& part);

}  // namespace stripecast
