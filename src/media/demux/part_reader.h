#pragma once

#include <set>

#include "media/demux/part_demuxer.h"

namespace stripecast {

// Reads the parts of an input as one file with the streams of the first part. It adds each part's time offset, and
// marks the frames outside its window with AV_PKT_FLAG_DISCARD.
class PartReader {
 public:
  static Result<PartReader> Open(TrackInput input);

  // Describes the streams.
  [[nodiscard]] const Demuxer& first_demuxer() const { return first_part_.demuxer(); }
  // As Demuxer::ReadPacket. Fails at a part whose tracks differ from those of the first.
  Result<Packet> ReadPacket();

 private:
  PartReader(TrackInput input, PartDemuxer first_part);
  PartDemuxer& GetCurrentPart() { return later_part_ ? *later_part_ : first_part_; }
  void SkipToWindow();
  Result<> OpenNextPart();
  // Returns false if the packet is of no use.
  Result<bool> ConvertToFirstPart(AVPacket& packet);
  // Returns false if the rest of the part is after its window.
  bool ApplyWindow(AVPacket& packet);
  Result<> FinishPart();
  [[nodiscard]] std::unexpected<Error> MakeMismatchError(std::string_view difference) const;

  TrackInput input_;
  PartDemuxer first_part_;
  std::optional<PartDemuxer> later_part_;
  size_t part_index_ = 0;
  std::map<int, const AVStream*> counterparts_;  // In the first part, by stream index in the later one.
  std::set<int> configured_streams_;             // Those of the later part that have had a packet.
  // The video and audio streams of the first part that have had a frame in it, and in the current part.
  std::set<int> first_streams_;
  std::set<int> current_streams_;
};

}  // namespace stripecast
