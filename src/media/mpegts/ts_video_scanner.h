#pragma once

#include <deque>
#include <string>

#include "base/result.h"
#include "media/codecs/frame_parser.h"
#include "media/mpegts/ts_packet.h"

namespace stripecast {

// A video frame of an MPEG-TS file. Stream offsets count the payload bytes of its track's PES packets.
struct TsVideoFrame {
  uint64_t cut_offset = 0;  // In the file. The frame belongs to the unit that has this byte.
  uint64_t end_offset = 0;  // In the file.
  uint64_t stream_offset = 0;
  int64_t decode_time = 0;
  int64_t display_order = 0;  // Ascends in the order of presentation.
  int64_t composition_offset = 0;
  uint16_t cut_distance = 0;   // The stream bytes between `cut_offset` and the frame.
  bool has_timestamp = false;  // Without one, both times are unset.
  bool is_whole_pes = false;   // The frame is exactly one PES packet, and has its timestamp.
  bool is_keyframe = false;    // A decoder can start here, with the init segment.
  bool is_cut_point = true;    // Of several frames at one offset, only one is.
};

// Finds the frames of a video track, which need not be aligned with its PES packets.
class TsVideoScanner {
 public:
  explicit TsVideoScanner(std::string codec_name);

  // `cut_offset` is that of the packet or of the tables just before it, and `end_offset` that of its end. Fails if a
  // frame is too large for a unit.
  Result<> AddPacket(const TsPacket& packet, uint64_t cut_offset, uint64_t end_offset);
  void FinishStream();

  // Decode times have 33 bits.
  [[nodiscard]] std::deque<TsVideoFrame>& frames() { return frames_; }
  [[nodiscard]] uint64_t stream_size() const { return stream_size_; }
  // Returns the payload of a PES packet for the init segment, with the first parameter sets or sequence header. It is
  // empty unless some keyframe lacks those, or its unit starts inside a PES packet, which a demuxer would skip.
  [[nodiscard]] std::string GetInitPayload() const;

 private:
  struct PacketPosition {
    uint64_t stream_offset = 0;
    uint64_t cut_offset = 0;
    uint64_t end_offset = 0;
  };

  struct PesStart {
    uint64_t stream_offset = 0;
    uint64_t cut_offset = 0;
    PesHeader header;  // Its timestamp is cleared when a frame takes it.
    bool is_random_access = false;
  };

  void AddFrame(ByteSpan bytes);
  [[nodiscard]] uint64_t FindFrameStart(ByteSpan bytes, uint64_t offset) const;
  void LocateFrame(const PesStart* pes, TsVideoFrame& frame);
  void ClassifyFrame(ByteSpan bytes, bool is_random_access, TsVideoFrame& frame);

  std::string codec_name_;
  std::optional<FrameParser> parser_;  // Without it, a frame starts with each PES packet that has a timestamp.
  PesReader reader_;
  PesStart next_pes_;
  std::string buffer_;
  std::deque<PacketPosition> packets_;  // From the one in which the last frame starts.
  std::deque<PesStart> pes_starts_;     // Likewise.
  uint64_t stream_size_ = 0;
  uint64_t parsed_size_ = 0;
  size_t trailing_zero_count_ = 0;  // Of the parsed bytes.
  std::deque<TsVideoFrame> frames_;

  std::optional<std::pair<int64_t, int32_t>> last_timestamp_;
  bool has_unaligned_frame_ = false;
  bool is_first_field_ = false;
  int64_t order_base_ = 0;
  std::optional<size_t> last_reference_index_;
  std::string first_headers_;
  bool have_headers_changed_ = false;
  bool needs_init_packet_ = false;
};

}  // namespace stripecast
