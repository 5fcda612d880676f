#include "tools/load/media/generated_samples.h"

#include <bit>
#include <boost/endian/conversion.hpp>
#include <cstring>

namespace stripecast {
namespace {

constexpr uint32_t kVideoFramesPerUnit = kGeneratedUnitDuration / kGeneratedFrameDuration;
constexpr uint32_t kKeyframeWeight = 8;  // Its length over that of another frame.
constexpr uint32_t kMinPayloadLength = 8;
constexpr uint32_t kAudioFramesPerUnit = 125;
constexpr uint32_t kAudioPayloadLength = 248;  // A frame has 8 more bytes, which gives 128 kbit/s.

// Writes an H.264 NAL unit. None of those below contains two zero bytes, so none needs emulation prevention.
class NalWriter {
 public:
  explicit NalWriter(uint8_t header) : bytes_(1, static_cast<char>(header)) {}

  NalWriter& WriteBits(uint32_t value, int bit_count) {
    for (int index = bit_count - 1; index >= 0; --index) {
      if (bit_index_ % 8 == 0) bytes_ += '\0';
      bytes_.back() = static_cast<char>(bytes_.back() | (((value >> index) & 1) << (7 - (bit_index_++ % 8))));
    }
    return *this;
  }
  NalWriter& WriteGolomb(uint32_t value) { return WriteBits(value + 1, (2 * std::bit_width(value + 1)) - 1); }
  std::string Finish() { return WriteBits(1, 1).bytes_; }

 private:
  std::string bytes_;
  uint32_t bit_index_ = 0;
};

// Frame 0 is an IDR picture of DC-predicted macroblocks. The later frames skip all macroblocks.
std::string WriteSlice(uint32_t frame, UnitIndex unit, uint32_t macroblock_count) {
  NalWriter slice(frame == 0 ? 0x65 : 0x41);
  // first_mb_in_slice, slice_type, pic_parameter_set_id, frame_num.
  slice.WriteGolomb(0).WriteGolomb(frame == 0 ? 2 : 0).WriteGolomb(0).WriteBits(frame, 8);
  // Three flags, slice_qp_delta, mb_skip_run.
  if (frame > 0) return slice.WriteBits(0, 3).WriteGolomb(0).WriteGolomb(macroblock_count).Finish();
  // idr_pic_id, two flags, slice_qp_delta.
  slice.WriteGolomb(unit % 2).WriteBits(0, 2).WriteGolomb(0);
  // mb_type I_16x16_2_0_0, intra_chroma_pred_mode, mb_qp_delta, and no coefficients.
  for (uint32_t index = 0; index < macroblock_count; ++index) slice.WriteGolomb(3).WriteBits(0b111, 3);
  return slice.Finish();
}

void AppendNalLength(size_t length, std::string& data) {
  std::array<uint8_t, 4> bytes{};
  boost::endian::store_big_u32(bytes.data(), length);
  data += AsText(bytes);
}

// Every second byte is odd, so the payload contains no start code.
void AppendPayload(uint64_t seed, size_t length, std::string& data) {
  const size_t offset = data.size();
  data.resize_and_overwrite(offset + length + sizeof(uint64_t), [=](char* bytes, size_t /*capacity*/) {
    for (size_t index = 0; index * sizeof(uint64_t) < length; ++index) {
      const uint64_t word = MixHash(seed, index) | 0x0001'0001'0001'0001;
      std::memcpy(bytes + offset + (index * sizeof(word)), &word, sizeof(word));
    }
    return offset + length;
  });
}

// Appends a frame of `length` bytes, or the shortest possible one.
void AppendVideoFrame(const std::string& slice, uint64_t seed, size_t length, std::string& data) {
  constexpr char kUnspecifiedNalType = 30;
  constexpr char kStopByte = '\x80';
  const size_t overhead = 4 + slice.size() + 4 + 2;
  const size_t payload_length = std::max(length, overhead + kMinPayloadLength) - overhead;
  AppendNalLength(slice.size(), data);
  data += slice;
  AppendNalLength(payload_length + 2, data);
  data += kUnspecifiedNalType;
  AppendPayload(seed, payload_length, data);
  data += kStopByte;
}

void AppendAudioFrame(uint64_t seed, std::string& data) {
  constexpr char kDataStreamElement = '\x81';
  constexpr std::string_view kSilentChannelAndEnd{"\x00\xc8\x00\x80\x23\x80", 6};
  data += {kDataStreamElement, static_cast<char>(kAudioPayloadLength)};
  AppendPayload(seed, kAudioPayloadLength, data);
  data += kSilentChannelAndEnd;
}

}  // namespace

SampleDigest GeneratedSamples::ComputeDigest() const {
  SampleDigest digest;
  for (const SampleProperties& sample : properties) {
    digest.AddSample(sample, ComputeChecksum(AsBytes(data).subspan(digest.length, sample.length)));
  }
  return digest;
}

GeneratedSamples GenerateSamples(const GeneratedTitle& title, GeneratedTrack track, UnitIndex unit) {
  const TrackLayout& layout = title.layout;
  const bool is_video = layout.IsVideo(track);
  const uint32_t frame_count = is_video ? kVideoFramesPerUnit : kAudioFramesPerUnit;
  const Duration duration = kGeneratedUnitDuration / frame_count;
  const uint64_t unit_seed = MixHash(MixHash(title.seed, unit), track);
  const auto video_length =
      static_cast<size_t>(is_video ? layout.rendition_shares[track] * title.ComputeUnitLength(unit) : 0);
  GeneratedSamples samples;
  samples.data.reserve(video_length + sizeof(uint64_t));
  for (uint32_t frame = 0; frame < frame_count; ++frame) {
    const size_t offset = samples.data.size();
    if (is_video) {
      const size_t end_offset = video_length * (kKeyframeWeight + frame) / (kKeyframeWeight + frame_count - 1);
      AppendVideoFrame(WriteSlice(frame, unit, layout.GetWidth(track) / kGeneratedHeight), MixHash(unit_seed, frame),
                       end_offset - std::min(end_offset, offset), samples.data);
    } else {
      AppendAudioFrame(MixHash(unit_seed, frame), samples.data);
    }
    samples.properties.push_back({.length = static_cast<uint32_t>(samples.data.size() - offset),
                                  .presentation_time = (unit * kGeneratedUnitDuration) + (frame * duration),
                                  .duration = duration,
                                  .is_keyframe = !is_video || frame == 0});
  }
  return samples;
}

std::string WriteAvcConfiguration(uint32_t width) {
  constexpr uint32_t kBaselineProfileAndLevel = 0x42c01e;
  constexpr std::string_view kPictureParameters = "\x68\xce\x38\x80";
  NalWriter writer(0x67);
  // seq_parameter_set_id, log2_max_frame_num_minus4, pic_order_cnt_type, max_num_ref_frames, no gaps.
  writer.WriteBits(kBaselineProfileAndLevel, 24).WriteGolomb(0).WriteGolomb(4).WriteGolomb(2).WriteGolomb(1);
  // The size in macroblocks, frame_mbs_only_flag, direct_8x8_inference_flag, no cropping and no VUI.
  writer.WriteBits(0, 1).WriteGolomb((width / kGeneratedHeight) - 1).WriteGolomb(0).WriteBits(0b1100, 4);
  const std::string sequence_parameters = writer.Finish();
  const auto prefix_length = [](std::string_view unit) {
    return std::string{'\0', static_cast<char>(unit.size())} + std::string(unit);
  };
  return "\x01" + sequence_parameters.substr(1, 3) + "\xff\xe1" + prefix_length(sequence_parameters) + "\x01" +
         prefix_length(kPictureParameters);
}

}  // namespace stripecast
