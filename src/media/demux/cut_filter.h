#pragma once

#include <deque>

#include "media/demux/demuxer.h"

namespace stripecast {

// After a splice, an H.264 decoder keeps the references and the picture order of the earlier part until an IDR picture.
// This many frames replace both: H.264 has up to 16 references, and FFmpeg drops up to 16 frames that seem to go back.
constexpr size_t kSpliceRecoveryFrameCount = 32;

// Returns whether `packet` is an H.264 keyframe without an IDR slice. With start codes, it may be a false positive.
bool IsRecoveryPoint(const AVCodecParameters& codec, const AVPacket& packet);

// Drops the video packets with AV_PKT_FLAG_DISCARD that no shown frame needs. Those up to time 0 before the first shown
// frame all stay, since an edit list hides them.
class CutFilter {
 public:
  // `codec` must outlive the filter.
  explicit CutFilter(const AVCodecParameters& codec) : codec_(codec) {}

  // Both return the packets that are now known to stay, in their order.
  std::vector<Packet> AddPacket(Packet packet);
  std::vector<Packet> FinishStream();

 private:
  void ReleaseKeyframe(std::vector<Packet>& output);
  void PassPacket(Packet packet, std::vector<Packet>& output);

  const AVCodecParameters& codec_;
  std::deque<Packet> hidden_packets_;  // Since the last shown frame, and consecutive in the source.
  // A keyframe at a cut, and its leading frames: those that follow it but are shown before it.
  std::vector<Packet> held_packets_;
  std::optional<int64_t> last_dts_;
  bool has_shown_frame_ = false;
  bool has_gap_ = false;  // The next packet that stays does not follow the last one in the source.
};

}  // namespace stripecast
