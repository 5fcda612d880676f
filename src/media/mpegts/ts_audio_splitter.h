#pragma once

#include <functional>
#include <string>

#include "media/codecs/frame_parser.h"
#include "media/media_description.pb.h"
#include "media/mpegts/ts_packet.h"

namespace stripecast {

// Divides the packets of one MPEG-TS audio track into frames. The packet that yields a frame decides its unit, so
// stored sample counts depend on this class.
class TsAudioSplitter {
 public:
  // `timestamp` has 33 bits. It is present for the first frame that starts in a PES packet with one.
  using FrameHandler = std::function<void(ByteSpan frame, std::optional<int64_t> timestamp)>;

  TsAudioSplitter(const proto::MediaTrack& track, uint32_t format_version, FrameHandler on_frame);

  void AddPacket(const TsPacket& packet);
  // Yields the frames that only a further packet would end.
  void FinishStream();

 private:
  void FinishPes();
  void YieldFrame(ByteSpan frame);

  FrameHandler on_frame_;
  FrameParser parser_;
  // The AC-3 parser holds a frame until the next sync word. The sample counts of format version 1 depend on that.
  bool flushes_parser_;
  std::string pes_;
  size_t last_frame_size_ = 0;
};

}  // namespace stripecast
