#include "media/mpegts/ts_video_scanner.h"

#include "erasure/manifest.h"
#include "media/mp4/box.h"
#include "media/mpegts/elementary_stream.h"

namespace stripecast {
namespace {

// A unit that starts with a PES packet also decodes by itself, but the description must repeat the bytes of that packet
// that end the previous unit's frame. If they are more, the unit starts inside the PES packet.
constexpr uint64_t kMaxCutDistance = 512;

// Returns the last of `entries` that starts at or before `stream_offset`, or null.
template <typename Entries>
auto* FindContaining(Entries& entries, uint64_t stream_offset) {
  const auto next = std::ranges::upper_bound(entries, stream_offset, {}, &Entries::value_type::stream_offset);
  return next == entries.begin() ? nullptr : &next[-1];
}

void EraseBefore(uint64_t stream_offset, auto& entries) {
  while (entries.size() > 1 && entries[1].stream_offset <= stream_offset) entries.pop_front();
}

}  // namespace

TsVideoScanner::TsVideoScanner(std::string codec_name) : codec_name_(std::move(codec_name)) {
  if (HasNalUnits(codec_name_) || codec_name_.starts_with("mpeg")) {
    parser_.emplace(avcodec_descriptor_get_by_name(codec_name_.c_str())->id);
  }
}

Result<> TsVideoScanner::AddPacket(const TsPacket& packet, uint64_t cut_offset, uint64_t end_offset) {
  if (packet.starts_payload) next_pes_ = {.cut_offset = cut_offset, .is_random_access = packet.is_random_access};
  const auto [header, payload] = reader_.AddPacket(packet);
  if (header) {
    if (!parser_ && header->dts) AddFrame(AsBytes(std::exchange(buffer_, "")));
    // A PES packet without a payload has no frame.
    if (!pes_starts_.empty() && pes_starts_.back().stream_offset == stream_size_) pes_starts_.pop_back();
    pes_starts_.push_back({stream_size_, next_pes_.cut_offset, *header, next_pes_.is_random_access});
  }
  if (payload.empty()) return {};
  packets_.push_back({stream_size_, cut_offset, end_offset});
  stream_size_ += payload.size();
  if (stream_size_ - packets_.front().stream_offset > 2 * uint64_t{kMaxUnitLength}) {
    return MakeError(ErrorCode::kInvalidArgument, "the frame near byte {} is larger than the unit limit of {} MiB",
                     packets_.front().cut_offset, kMaxUnitLength >> 20);
  }
  if (!parser_) {
    buffer_ += AsText(payload);
    return {};
  }
  buffer_.assign(AsText(payload)).append(AV_INPUT_BUFFER_PADDING_SIZE, '\0');
  for (ByteSpan input = AsBytes(buffer_).first(payload.size()); !input.empty();) AddFrame(parser_->ParseFrame(input));
  return {};
}

std::string TsVideoScanner::GetInitPayload() const {
  if (!needs_init_packet_) return "";
  // The unit may start with the end of another frame, which an access unit delimiter keeps out of the parameter sets.
  const std::string_view delimiter = codec_name_ == "h264" ? "\x09\xf0" : "\x46\x01\x50";
  return HasNalUnits(codec_name_) ? first_headers_ + std::string("\0\0\1", 3) + std::string(delimiter) : first_headers_;
}

void TsVideoScanner::FinishStream() {
  ByteSpan no_input;
  AddFrame(parser_ ? parser_->ParseFrame(no_input) : AsBytes(buffer_));
  if (frames_.empty()) return;
  frames_.back().end_offset = packets_.back().end_offset;
  frames_.back().is_whole_pes &= pes_starts_.size() == 1;
  if (last_reference_index_) frames_[*last_reference_index_].display_order = 2 * std::ssize(frames_);
}

// Returns the stream offset of the frame `bytes`, which the parser has found at `offset`. It prefers the start of a PES
// packet if only zeros, or parameter sets at the end of the previous packet, separate them.
uint64_t TsVideoScanner::FindFrameStart(ByteSpan bytes, uint64_t offset) const {
  if (!parser_) return offset;
  const size_t prefix_size = bytes.size() - SkipStartCode(bytes).size() - 3;
  const size_t junk_size = AsText(bytes).substr(0, prefix_size).find_last_not_of('\0') + 1;
  const uint64_t zeros_offset = junk_size > 0 ? offset + junk_size : offset - trailing_zero_count_;
  // A frame's first start code has a further zero. But if PES packets are aligned, one before their start is padding.
  const bool has_zero_byte = HasNalUnits(codec_name_) && has_unaligned_frame_ && zeros_offset < offset + prefix_size;
  const uint64_t code_offset = offset + prefix_size - (has_zero_byte ? 1 : 0);
  const PesStart* pes = FindContaining(pes_starts_, code_offset);
  if (pes != nullptr && pes->stream_offset >= zeros_offset) {
    return pes->stream_offset;
  }
  if (pes != nullptr && pes->header.dts) return code_offset;
  const auto next = std::ranges::upper_bound(pes_starts_, code_offset, {}, &PesStart::stream_offset);
  if (next == pes_starts_.end() || !next->header.dts || next->stream_offset >= offset + bytes.size())
    return code_offset;
  const uint8_t first_byte = SkipStartCode(bytes).front();
  const bool starts_with_delimiter =
      codec_name_ == "h264" ? (first_byte & 0x1f) == 9 : codec_name_ == "hevc" && first_byte >> 1 == 35;
  if (starts_with_delimiter) return code_offset;
  const size_t header_size = next->stream_offset - offset;
  const bool has_only_headers = !DetectKeyframe(codec_name_, bytes.first(header_size), false) &&
                                ByteReader(bytes.subspan(header_size)).ReadInteger(3) <= 1;  // A start code.
  return has_only_headers ? next->stream_offset : code_offset;
}

void TsVideoScanner::AddFrame(ByteSpan bytes) {
  if (bytes.empty()) return;
  const uint64_t offset = std::exchange(parsed_size_, parsed_size_ + bytes.size());
  const bool has_picture = DetectKeyframe(codec_name_, bytes, false).has_value();
  TsVideoFrame frame{.stream_offset = has_picture ? FindFrameStart(bytes, offset) : offset};
  trailing_zero_count_ = bytes.size() - (AsText(bytes).find_last_not_of('\0') + 1);
  if (!has_picture) return;

  PesStart* pes = FindContaining(pes_starts_, frame.stream_offset);
  if (pes != nullptr && pes->header.dts) {
    // Some muxers repeat a timestamp in the packets that continue its frame.
    const std::pair timestamp(*std::exchange(pes->header.dts, std::nullopt), pes->header.composition_offset);
    frame.has_timestamp = std::exchange(last_timestamp_, timestamp) != timestamp;
    std::tie(frame.decode_time, frame.composition_offset) = timestamp;
  }
  const AVPictureStructure structure =
      parser_ && codec_name_ == "h264" ? parser_->state().picture_structure : AV_PICTURE_STRUCTURE_FRAME;
  const bool is_field = structure == AV_PICTURE_STRUCTURE_TOP_FIELD || structure == AV_PICTURE_STRUCTURE_BOTTOM_FIELD;
  const bool is_second_field = std::exchange(is_first_field_, is_field && !is_first_field_) && is_field;
  if (is_second_field && !frame.has_timestamp) return;

  ClassifyFrame(bytes, pes != nullptr && pes->is_random_access, frame);
  LocateFrame(pes, frame);
  frames_.push_back(frame);
}

void TsVideoScanner::LocateFrame(const PesStart* pes, TsVideoFrame& frame) {
  const bool is_aligned = pes != nullptr && pes->stream_offset == frame.stream_offset;
  has_unaligned_frame_ |= !is_aligned && !frames_.empty();
  frame.is_whole_pes = is_aligned && frame.has_timestamp;
  if (pes != nullptr && frame.stream_offset - pes->stream_offset <= kMaxCutDistance) {
    frame.cut_offset = pes->cut_offset;
    frame.cut_distance = frame.stream_offset - pes->stream_offset;
  } else {
    const PacketPosition& packet = *FindContaining(packets_, frame.stream_offset);
    needs_init_packet_ |= frame.is_keyframe;
    frame.cut_offset = packet.cut_offset;
    frame.cut_distance = frame.stream_offset - packet.stream_offset;
  }
  if (!frames_.empty()) {
    TsVideoFrame& previous = frames_.back();
    previous.end_offset =
        FindContaining(packets_, std::max(frame.stream_offset - 1, previous.stream_offset))->end_offset;
    previous.is_whole_pes &= is_aligned && pes_starts_.size() > 1 && pes == &pes_starts_[1];
  }
  // The frames that precede the first keyframe at an offset go to the previous unit.
  const auto others = std::ranges::subrange(
      std::ranges::lower_bound(frames_, frame.cut_offset, {}, &TsVideoFrame::cut_offset), frames_.end());
  frame.is_cut_point = others.empty() || (frame.is_keyframe && frame.cut_offset > 0 && !others.front().is_keyframe);
  for (TsVideoFrame& other : frame.is_cut_point ? others : decltype(others)()) {
    other.is_cut_point = false;
    --other.cut_offset;
  }
  EraseBefore(frame.stream_offset, packets_);
  EraseBefore(frame.stream_offset, pes_starts_);
}

void TsVideoScanner::ClassifyFrame(ByteSpan bytes, bool is_random_access, TsVideoFrame& frame) {
  frame.is_keyframe = DetectKeyframe(codec_name_, bytes, is_random_access).value_or(false);
  frame.display_order = 2 * std::ssize(frames_);
  if (!parser_) return;
  if (HasNalUnits(codec_name_)) {
    const int picture_order = parser_->state().output_picture_number;
    if (picture_order == 0) order_base_ += int64_t{1} << 33;
    frame.display_order = order_base_ + picture_order;
  } else if (parser_->state().pict_type != AV_PICTURE_TYPE_B) {
    // A reference frame is presented when the next one is decoded.
    if (last_reference_index_) frames_[*last_reference_index_].display_order = frame.display_order - 1;
    last_reference_index_ = frames_.size();
  }
  if (!frame.is_keyframe && !frames_.empty()) return;
  const std::string headers = ExtractSequenceHeaders(codec_name_, bytes);
  if (first_headers_.empty()) first_headers_ = headers;
  if (!headers.empty()) have_headers_changed_ = headers != first_headers_;
  // Parameter sets that end the previous PES packet are not in the frame's unit.
  const bool is_bare = headers.empty() || frame.stream_offset > parsed_size_ - bytes.size() + 4;
  needs_init_packet_ |= is_bare && frame.is_keyframe;
  if (headers.empty() && have_headers_changed_) frame.is_keyframe = false;
}

}  // namespace stripecast
