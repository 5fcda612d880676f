#pragma once

#include <deque>
#include <map>

#include "media/input/demuxer.h"
#include "media/mp4/fragment.h"
#include "media/mp4/movie.h"

namespace stripecast {

// A packet in the form of an MP4 sample. Times are in the track's timescale.
struct Frame {
  Packet packet;
  int64_t decode_time = 0;
  Sample sample;
};

// Converts the packets of one stream to frames with complete, increasing timestamps. A frame leaves the queue when the
// next one has given its duration.
class FrameQueue {
 public:
  // `stream` must outlive the queue.
  FrameQueue(const AVStream& stream, uint32_t timescale);

  // Fails if the codec configuration changes, except for H.264 and HEVC.
  Result<> AddPacket(Packet packet);
  // Ends the stream, and drops the final frames that its edit list hides.
  void FinishStream();

  [[nodiscard]] bool has_frame() const;
  [[nodiscard]] uint32_t timescale() const { return timescale_; }
  [[nodiscard]] size_t memory_size() const { return memory_size_; }
  // The decode time of the first frame, or 0 if that is later or not yet known.
  [[nodiscard]] int64_t min_decode_time() const { return min_decode_time_; }

  // Both require has_frame(). The time increases in decode order, and is about the presentation time for a keyframe.
  [[nodiscard]] Duration GetNextTime() const;
  Frame TakeFrame();

 private:
  Result<> UpdateConfiguration(const AVPacket& packet);
  void AppendFrame(Packet packet);
  void ConvertBitstream(AVPacket& packet) const;
  [[nodiscard]] int64_t RescaleTime(int64_t time) const;
  [[nodiscard]] int64_t GetNominalDuration(const AVPacket& packet) const;
  int64_t ChooseDecodeTime(const AVPacket& packet, int64_t duration);
  void AddUnorderedFrame(Frame& frame);
  void DelayReferenceFrame(Frame& frame);
  void PresentFirstUnorderedFrame(int64_t presentation_time);

  const AVStream& stream_;
  AVCodecID codec_id_ = stream_.codecpar->codec_id;
  std::optional<uint16_t> adts_format_;
  uint32_t timescale_;
  std::deque<Frame> frames_;
  std::vector<Packet> hidden_packets_;
  std::string parameter_sets_;  // Once they have changed, they precede each keyframe.
  size_t memory_size_ = 0;
  bool is_finished_ = false;
  int64_t min_decode_time_ = 0;
  int64_t first_composition_offset_ = 0;
  int64_t discontinuity_offset_ = 0;

  // AVI, MPEG-PS and raw streams lack presentation times. These derive them as a decoder does.
  std::optional<FrameParser> order_parser_;
  int order_reset_count_ = 0;
  std::multimap<std::pair<int, int>, Frame*> unordered_frames_;
};

}  // namespace stripecast
