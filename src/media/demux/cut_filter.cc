#include "media/demux/cut_filter.h"

#include "media/mp4/sample_entry.h"

namespace stripecast {
namespace {

constexpr size_t kMaxLeadingFrameCount = 64;

bool IsKeyframe(const Packet& packet) { return (packet->flags & AV_PKT_FLAG_KEY) != 0; }
bool IsDiscarded(const Packet& packet) { return (packet->flags & AV_PKT_FLAG_DISCARD) != 0; }

// `packet` has H.264 or HEVC in the form of MP4.
std::vector<ByteSpan> ListNalUnits(const AVCodecParameters& codec, const AVPacket& packet) {
  const size_t length_size =
      GetNalLengthSize(ByteSpan(codec.extradata, codec.extradata_size), codec.codec_id == AV_CODEC_ID_HEVC);
  std::vector<ByteSpan> units;
  for (ByteReader reader(ByteSpan(packet.data, packet.size)); !reader.remainder().empty() && !reader.has_failed();) {
    if (const ByteSpan unit = reader.ReadBytes(reader.ReadInteger(length_size)); !unit.empty()) units.push_back(unit);
  }
  return units;
}

// HEVC defines this change for splices: a broken link access picture resets the references and the picture order.
void MarkBrokenLink(const AVCodecParameters& codec, AVPacket& packet) {
  constexpr int kBrokenLinkType = 16;
  constexpr int kCleanRandomAccessType = 21;
  if (codec.codec_id != AV_CODEC_ID_HEVC || !HasNalLengths(codec)) return;
  CheckAllocation(av_packet_make_writable(&packet));
  for (const ByteSpan unit : ListNalUnits(codec, packet)) {
    if (unit[0] >> 1 == kCleanRandomAccessType)
      packet.data[unit.data() - packet.data] = kBrokenLinkType << 1 | (unit[0] & 1);
  }
}

}  // namespace

bool IsRecoveryPoint(const AVCodecParameters& codec, const AVPacket& packet) {
  constexpr int kIdrSliceType = 5;
  return codec.codec_id == AV_CODEC_ID_H264 && (packet.flags & AV_PKT_FLAG_KEY) != 0 &&
         std::ranges::none_of(ListNalUnits(codec, packet),
                              [](ByteSpan unit) { return (unit[0] & 0x1f) == kIdrSliceType; });
}

std::vector<Packet> CutFilter::AddPacket(Packet packet) {
  std::vector<Packet> output;
  // The hidden frames on the two sides of a cut overlap in time.
  const bool follows_splice = packet->dts != AV_NOPTS_VALUE && packet->dts <= std::exchange(last_dts_, packet->dts);
  const bool is_leading = !held_packets_.empty() && held_packets_.size() <= kMaxLeadingFrameCount &&
                          !IsKeyframe(packet) && packet->pts != AV_NOPTS_VALUE && packet->pts < held_packets_[0]->pts;
  if (!is_leading) ReleaseKeyframe(output);
  if (IsKeyframe(packet) && follows_splice) {
    hidden_packets_.clear();
    has_gap_ = true;
  }
  if (is_leading || (IsKeyframe(packet) && (IsDiscarded(packet) || !hidden_packets_.empty()))) {
    held_packets_.push_back(std::move(packet));
  } else {
    PassPacket(std::move(packet), output);
  }
  return output;
}

std::vector<Packet> CutFilter::FinishStream() {
  std::vector<Packet> output;
  ReleaseKeyframe(output);
  hidden_packets_.clear();
  return output;
}

// The leading frames of an open GOP refer to the previous one.
void CutFilter::ReleaseKeyframe(std::vector<Packet>& output) {
  if (held_packets_.empty()) return;
  const bool is_recovery_point = IsRecoveryPoint(codec_, *held_packets_.front());
  const bool shows_leading_frame = !std::all_of(held_packets_.begin() + 1, held_packets_.end(), IsDiscarded);
  const size_t hidden_count = hidden_packets_.size();
  if (shows_leading_frame || (is_recovery_point && has_shown_frame_)) {
    const size_t min_count = is_recovery_point ? kSpliceRecoveryFrameCount : 1;
    const auto keyframe = std::find_if(hidden_packets_.rbegin() + std::min(min_count - 1, hidden_packets_.size()),
                                       hidden_packets_.rend(), IsKeyframe);
    if (keyframe != hidden_packets_.rend()) hidden_packets_.erase(hidden_packets_.begin(), keyframe.base() - 1);
  } else {
    hidden_packets_.clear();
    // They would be corrupt now. Only in H.264 does the numbering of the later frames depend on them.
    if (has_shown_frame_ && codec_.codec_id != AV_CODEC_ID_H264) held_packets_.resize(1);
  }
  has_gap_ |= hidden_packets_.size() < hidden_count;
  for (Packet& packet : std::exchange(held_packets_, {})) PassPacket(std::move(packet), output);
}

void CutFilter::PassPacket(Packet packet, std::vector<Packet>& output) {
  if (IsDiscarded(packet) && (packet->pts > 0 || has_shown_frame_)) return hidden_packets_.push_back(std::move(packet));
  if (std::exchange(has_gap_, false) && has_shown_frame_)
    MarkBrokenLink(codec_, hidden_packets_.empty() ? *packet : *hidden_packets_.front());
  has_shown_frame_ |= !IsDiscarded(packet);
  std::ranges::move(hidden_packets_, std::back_inserter(output));
  hidden_packets_.clear();
  output.push_back(std::move(packet));
}

}  // namespace stripecast
