#include "media/validation/last_frame_check.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/checksum.h"
#include "media/demux/demuxer.h"
#include "media/mpegts/elementary_stream.h"

extern "C" {
#include <libavutil/imgutils.h>
}

namespace stripecast {
namespace {

constexpr int64_t kTailSize = 32 << 20;
constexpr int kMaxDelimiterSize = 16;  // An end code or an access unit delimiter may follow the last frame.
constexpr int kSuffixSize = 256;

// The last packets of a stream, from the keyframe that precedes the last one.
struct StreamTail {
  std::vector<Packet> packets;
  ptrdiff_t last_keyframe_index = 0;
};

struct DecodedFrames {
  bool has_error = false;
  std::vector<Checksum> checksums;
};

Result<std::map<int, StreamTail>> ReadStreamTails(Demuxer& demuxer, int64_t file_size) {
  if (file_size > kTailSize) av_seek_frame(&demuxer.context(), -1, file_size - kTailSize, AVSEEK_FLAG_BYTE);
  std::map<int, StreamTail> tails;
  while (true) {
    Result<Packet> packet = demuxer.ReadPacket();
    if (!packet) return ForwardError(packet);
    if (*packet == nullptr) return tails;
    const bool is_keyframe = ((*packet)->flags & AV_PKT_FLAG_KEY) != 0;
    if (!is_keyframe && !tails.contains((*packet)->stream_index)) continue;
    auto& [packets, last_keyframe_index] = tails[(*packet)->stream_index];
    if (is_keyframe) {
      packets.erase(packets.begin(), packets.begin() + last_keyframe_index);
      last_keyframe_index = std::ssize(packets);
    }
    packets.push_back(std::move(*packet));
  }
}

// Fills a new picture with a value that differs between strict and lenient decoding, which exposes undecoded areas.
int AllocatePicture(AVCodecContext* decoder, AVFrame* frame, int flags) {
  const int status = avcodec_default_get_buffer2(decoder, frame, flags);
  if (status >= 0) std::fill_n(frame->buf[0]->data, frame->buf[0]->size, decoder->err_recognition != 0 ? 0xff : 0);
  return status;
}

// A null `packet` ends the stream.
void DecodePacket(AVCodecContext& decoder, const AVPacket* packet, DecodedFrames& frames) {
  frames.has_error |= avcodec_send_packet(&decoder, packet) < 0;
  const CodecPointer<AVFrame> frame(CheckAllocation(av_frame_alloc()));
  while (avcodec_receive_frame(&decoder, frame.get()) >= 0) {
    const auto format = static_cast<AVPixelFormat>(frame->format);
    std::vector<uint8_t> pixels(std::max(0, av_image_get_buffer_size(format, frame->width, frame->height, 1)));
    av_image_copy_to_buffer(pixels.data(), static_cast<int>(pixels.size()), frame->data, frame->linesize, format,
                            frame->width, frame->height, 1);
    frames.checksums.push_back(ComputeChecksum(pixels));
    frames.has_error |= frame->reordered_opaque == 1 && frame->decode_error_flags != 0;
  }
}

// Returns the frames that the last of `packets` completes, and whether that packet has an error.
DecodedFrames DecodeLastPacket(const AVCodecParameters& codec, std::span<const Packet> packets, bool is_strict) {
  const CodecPointer<AVCodecContext> decoder(
      CheckAllocation(avcodec_alloc_context3(avcodec_find_decoder(codec.codec_id))));
  decoder->get_buffer2 = AllocatePicture;
  if (avcodec_parameters_to_context(decoder.get(), &codec) < 0 || avcodec_open2(decoder.get(), nullptr, nullptr) < 0) {
    return {};
  }
  DecodedFrames frames;
  for (const Packet& packet : packets.first(packets.size() - 1)) DecodePacket(*decoder, packet.get(), frames);
  frames = {};
  decoder->err_recognition = is_strict ? AV_EF_EXPLODE : 0;
  decoder->error_concealment = is_strict ? FF_EC_DEBLOCK : 0;
  decoder->reordered_opaque = 1;
  DecodePacket(*decoder, packets.back().get(), frames);
  DecodePacket(*decoder, nullptr, frames);
  return frames;
}

// An arithmetic decoder often reads past the end of a truncated frame without an error. Its picture then depends on
// the bytes that follow, which that of a complete frame does not.
bool IsLastVideoFrameComplete(const AVCodecParameters& codec, const StreamTail& tail) {
  AVPacket& last_packet = *tail.packets.back();
  const bool has_slice =
      DetectKeyframe(avcodec_get_name(codec.codec_id), ByteSpan(last_packet.data, last_packet.size), false).has_value();
  if (!has_slice) return last_packet.size <= kMaxDelimiterSize;
  const int64_t keyframe_pts = tail.packets[tail.last_keyframe_index]->pts;
  const bool needs_previous_gop = keyframe_pts == AV_NOPTS_VALUE || last_packet.pts < keyframe_pts;
  const auto packets = std::span(tail.packets).subspan(needs_previous_gop ? 0 : tail.last_keyframe_index);
  const DecodedFrames original = DecodeLastPacket(codec, packets, /*is_strict=*/true);
  if (original.has_error || av_grow_packet(&last_packet, kSuffixSize) < 0) return false;
  std::ranges::fill(std::span(last_packet.data, last_packet.size).last(kSuffixSize), 0xa7);
  return DecodeLastPacket(codec, packets, /*is_strict=*/false).checksums == original.checksums;
}

// Some parsers end a frame only at the next sync word, which a repetition of the frame supplies.
bool IsAudioFrameComplete(AVCodecID codec_id, ByteSpan frame) {
  FrameParser parser(codec_id);
  for (ByteSpan input : {frame, frame}) {
    if (const ByteSpan parsed = parser.ParseFrame(input); !parsed.empty()) return parsed.size() <= frame.size();
  }
  return false;
}

// Only MPEG-PS divides audio into packets without regard to its frames.
bool IsLastFrameComplete(const Demuxer& demuxer, const AVCodecParameters& codec, const StreamTail& tail) {
  if (HasNalLengths(codec)) return true;  // Its container declares the size of each frame.
  if (codec.codec_type == AVMEDIA_TYPE_VIDEO) return IsLastVideoFrameComplete(codec, tail);
  return !demuxer.HasFormat("mpeg") || !IsSelfFramingAudio(avcodec_get_name(codec.codec_id)) ||
         IsAudioFrameComplete(codec.codec_id, ByteSpan(tail.packets.back()->data, tail.packets.back()->size));
}

// NUT declares the size of each frame, but libavformat shortens a frame that the file ends in without an error. Such a
// frame is longer if more bytes follow.
bool IsLastNutFrameComplete(const InputFile& file, const AVPacket& last_packet) {
  constexpr uint64_t kPaddingSize = 64;
  if (std::cmp_less(last_packet.pos + last_packet.size, file.size())) return true;
  const Result<std::unique_ptr<Demuxer>> demuxer = Demuxer::OpenHeader(file.AppendZeros(kPaddingSize));
  if (!demuxer) return true;
  for (auto packet = (*demuxer)->ReadPacket(); packet && *packet != nullptr; packet = (*demuxer)->ReadPacket()) {
    if ((*packet)->pos == last_packet.pos) return (*packet)->size == last_packet.size;
  }
  return true;
}

}  // namespace

Result<> CheckLastFrames(const InputFile& file) {
  const Result<std::unique_ptr<Demuxer>> demuxer = Demuxer::Open(file);
  if (!demuxer) return ForwardError(demuxer);
  const auto tails = ReadStreamTails(**demuxer, static_cast<int64_t>(file.size()));
  if (!tails) return ForwardError(tails);
  for (const auto& [index, tail] : *tails) {
    const AVStream& stream = *(*demuxer)->streams()[index];
    const bool is_cut = (*demuxer)->HasFormat("nut") && !IsLastNutFrameComplete(file, *tail.packets.back());
    if (!is_cut && IsLastFrameComplete(**demuxer, *stream.codecpar, tail)) continue;
    return MakeError(ErrorCode::kInvalidArgument, "the file is truncated: the last frame of {} is incomplete",
                     DescribeStream(stream));
  }
  return {};
}

}  // namespace stripecast
