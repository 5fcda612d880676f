#pragma once

#include <deque>
#include <map>

#include "media/codecs/aac_packet_converter.h"
#include "media/demux/cut_filter.h"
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
  // `stream` must outlive the queue. `aac_plan` is for AAC that changes its format.
  FrameQueue(const AVStream& stream, uint32_t timescale, std::optional<AacPlan> aac_plan);

  // Fails if the codec configuration changes, except for H.264, HEVC and AAC. Drops a packet with
  // AV_PKT_FLAG_DISCARD unless it is pre-roll or a later frame needs it.
  Result<> AddPacket(Packet packet);
  // Ends the stream, and drops the final frames that its edit list hides.
  void FinishStream();

  [[nodiscard]] bool has_frame() const;
  [[nodiscard]] uint32_t timescale() const { return timescale_; }
  [[nodiscard]] size_t memory_size() const { return memory_size_; }
  // How long before time 0 the first frames start, if they have no timestamps. They are no pre-roll.
  [[nodiscard]] Duration untimed_lead() const { return untimed_lead_; }
  // The frames that the source hides before a cut, but that the frames after it need.
  [[nodiscard]] size_t unhidden_frame_count() const { return unhidden_frame_count_; }
  // Returns a warning if AAC has been encoded again.
  [[nodiscard]] std::optional<std::string> DescribeAacChanges() const;
  // The decode time of the first frame, or 0 if that is later or not yet known.
  [[nodiscard]] int64_t min_decode_time() const { return min_decode_time_; }

  // Both require has_frame(). The time increases in decode order, and is about the presentation time for a keyframe.
  [[nodiscard]] Duration GetNextTime() const;
  Frame TakeFrame();

 private:
  // A hidden frame that a shown one needs.
  struct HiddenFrame {
    Frame* frame = nullptr;
    size_t gop_index = 0;
    int64_t pts = 0;
  };

  Result<> UpdateConfiguration(const AVPacket& packet);
  void QueuePacket(Packet packet);
  void AppendHiddenFrames(const AVPacket& next_packet);
  void PlaceHiddenFrames();
  void AppendFrame(Packet packet);
  void AnchorFirstFrames(const AVPacket& packet);
  void ConvertBitstream(AVPacket& packet) const;
  [[nodiscard]] int64_t RescaleTime(int64_t time) const;
  [[nodiscard]] int64_t GetNominalDuration(const AVPacket& packet) const;
  int64_t ChooseDecodeTime(const AVPacket& packet, int64_t duration);
  void AddUnorderedFrame(Frame& frame);
  void DelayReferenceFrame(Frame& frame);
  void PresentFirstUnorderedFrame(int64_t presentation_time);

  const AVStream& stream_;
  AVCodecID codec_id_ = stream_.codecpar->codec_id;
  std::optional<AacPacketConverter> aac_converter_;
  std::optional<CutFilter> cut_filter_;
  uint32_t timescale_;
  std::deque<Frame> frames_;
  std::vector<std::pair<Packet, size_t>> hidden_packets_;  // With their GOP indexes.
  std::string parameter_sets_;                             // Once they have changed, they precede each keyframe.
  size_t memory_size_ = 0;
  bool is_finished_ = false;
  int64_t min_decode_time_ = 0;
  int64_t first_composition_offset_ = 0;
  Duration untimed_lead_{};
  bool is_awaiting_time_ = false;  // No packet so far has a decode time.

  std::optional<size_t> first_shown_gop_index_;
  size_t gop_index_ = 0;
  std::optional<int64_t> gop_start_pts_;      // The lowest of its shown frames so far.
  std::vector<HiddenFrame> unplaced_frames_;  // In decode order.
  size_t unhidden_frame_count_ = 0;

  // AVI, MPEG-PS and raw streams lack presentation times. These derive them as a decoder does.
  std::optional<FrameParser> order_parser_;
  int order_reset_count_ = 0;
  std::multimap<std::pair<int, int>, Frame*> unordered_frames_;
};

}  // namespace stripecast
