#include "media/mpegts/ts_audio_splitter.h"

#include <utility>

extern "C" {
#include <libavcodec/ac3_parser.h>
}

namespace stripecast {
namespace {

bool HasOnlyWholeAc3Frames(ByteSpan payload) {
  uint8_t bitstream_id = 0;
  for (uint16_t size = 0; !payload.empty(); payload = payload.subspan(size)) {
    if (av_ac3_parse_header(payload.data(), payload.size(), &bitstream_id, &size) < 0 || size > payload.size())
      return false;
  }
  return true;
}

}  // namespace

TsAudioSplitter::TsAudioSplitter(const proto::MediaTrack& track, uint32_t format_version, FrameHandler on_frame)
    : on_frame_(std::move(on_frame)),
      parser_(avcodec_descriptor_get_by_name(track.codec_name().c_str())->id),
      flushes_parser_(format_version > 1 && track.codec_name().ends_with("ac3")) {}

void TsAudioSplitter::AddPacket(const TsPacket& packet) {
  if (packet.starts_payload) {
    FinishPes();
  } else if (pes_.empty()) {
    return;
  }
  pes_ += AsText(packet.payload);
  const std::optional<PesHeader> header = ParsePesHeader(AsBytes(pes_));
  if (header && header->packet_size != 0 && pes_.size() >= header->packet_size) FinishPes();
}

void TsAudioSplitter::FinishPes() {
  if (const std::optional<PesHeader> header = ParsePesHeader(AsBytes(pes_))) {
    const size_t payload_size = pes_.size() - header->header_size;
    pes_.append(AV_INPUT_BUFFER_PADDING_SIZE, '\0');
    ByteSpan payload = AsBytes(pes_).subspan(header->header_size, payload_size);
    int64_t timestamp = header->dts.value_or(AV_NOPTS_VALUE);
    const bool needs_flush = flushes_parser_ && !payload.empty() && HasOnlyWholeAc3Frames(payload);
    for (bool is_flush_due = needs_flush; !payload.empty() || std::exchange(is_flush_due, false);) {
      YieldFrame(parser_.ParseFrame(payload, std::exchange(timestamp, AV_NOPTS_VALUE)));
    }
    if (needs_flush) parser_ = FrameParser(parser_.codec().codec_id);
  }
  pes_.clear();
}

void TsAudioSplitter::FinishStream() {
  FinishPes();
  // A parser also returns the start of an incomplete frame.
  ByteSpan no_input;
  const ByteSpan frame = parser_.ParseFrame(no_input);
  const AVCodecID codec_id = parser_.codec().codec_id;
  if (frame.size() >= last_frame_size_ && (codec_id == AV_CODEC_ID_DTS || flushes_parser_)) YieldFrame(frame);
}

void TsAudioSplitter::YieldFrame(ByteSpan frame) {
  if (frame.empty()) return;
  last_frame_size_ = frame.size();
  const int64_t timestamp = parser_.state().pts;
  on_frame_(frame, timestamp == AV_NOPTS_VALUE ? std::nullopt : std::optional(timestamp));
}

}  // namespace stripecast
