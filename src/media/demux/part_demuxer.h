#pragma once

#include "media/demux/edit_pre_roll.h"
#include "media/demux/media_input.h"
#include "media/timeline/timeline_joiner.h"

namespace stripecast {

// Reads one part of an input, and removes the discontinuities inside it. At the first, it reads the whole part once
// more, because an offset depends on the ends of all tracks.
class PartDemuxer {
 public:
  static Result<PartDemuxer> Open(const InputPart& part);

  [[nodiscard]] Demuxer& demuxer() const { return *demuxer_; }
  // As Demuxer::ReadPacket.
  Result<Packet> ReadPacket();
  // The times of the last packet in microseconds, if it is a video or audio frame that has or follows a timestamp.
  [[nodiscard]] const std::optional<FrameTimes>& frame_times() const { return frame_times_; }
  // Continues at a keyframe before `time`, or where it is if the format cannot seek.
  void SkipTo(Duration time);

 private:
  PartDemuxer(InputPart part, std::unique_ptr<Demuxer> demuxer);
  // Sets `frame_times_` and `sequence_`, but leaves the timestamps as they are.
  Result<Packet> ReadUnshiftedPacket();
  Result<> FindOffsets();

  InputPart part_;
  std::unique_ptr<Demuxer> demuxer_;
  EditPreRollReader reader_;
  TimelineJoiner joiner_;
  std::map<int, int64_t> next_decode_times_;  // By stream index.
  std::map<int, FrameTimes> latest_times_;    // Likewise, for video whose decode times are guessed.
  std::map<int, size_t> untimed_counts_;      // Likewise: the next packets whose times are guessed wrongly.
  std::optional<FrameTimes> frame_times_;
  size_t sequence_ = 0;
  std::optional<std::vector<int64_t>> offsets_;
};

// Returns the longest step of the timestamps in an MPEG-TS `part` that is a gap and not a discontinuity. A manifest
// marks its discontinuities, and its declared duration includes the gaps.
Duration GetMaxTsGap(const InputPart& part);

Result<std::unique_ptr<Demuxer>> OpenDemuxer(const InputPart& part);

}  // namespace stripecast
