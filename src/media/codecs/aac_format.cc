#include "media/codecs/aac_format.h"

#include "media/codecs/aac_upmix.h"
#include "media/mp4/movie.h"
#include "media/mpegts/elementary_stream.h"

extern "C" {
#include <libavcodec/bsf.h>
}

namespace stripecast {
namespace {

constexpr uint16_t kLowComplexityProfile = 1 << 14;

bool CanUpmix(const AacFormat& first, const AacFormat& second) {
  return first.GetAdtsFormat() && second.GetAdtsFormat() &&
         CanUpmixAacFormats(*first.GetAdtsFormat(), *second.GetAdtsFormat());
}

// A recording can start before the first PCE.
bool LacksPce(const AacFormat& format) { return format.GetAdtsFormat() && format.GetChannelConfiguration() == 0; }

// Returns AAC-LC with the sample rate of `format`, or else 48 kHz, and with at least its channels.
AacFormat FindEncodableFormat(const AacFormat& format) {
  constexpr int kDefaultFrequencyIndex = 3;
  const auto* rate = std::ranges::find(kAacSampleRates, format.GetSampleRate());
  const auto frequency_index = format.GetSampleRate() > 0 ? rate - kAacSampleRates.data() : kDefaultFrequencyIndex;
  const int channel_count = format.CountChannels();
  const int channel_configuration = channel_count <= 2 ? 2 : channel_count <= 6 ? 6 : 7;
  return AacFormat::FromAdtsFormat(kLowComplexityProfile | frequency_index << 10 | channel_configuration << 6);
}

// Returns the format that the ADTS `frame` defines, if it starts with a PCE.
std::optional<AacFormat> ReadPceFormat(ByteSpan frame) {
  if (!StartsWithPce(frame)) return std::nullopt;
  AVBSFContext* filter = nullptr;
  CheckAllocation(av_bsf_alloc(av_bsf_get_by_name("aac_adtstoasc"), &filter));
  const std::unique_ptr<AVBSFContext*, decltype(&av_bsf_free)> owner(&filter, av_bsf_free);
  filter->par_in->codec_id = AV_CODEC_ID_AAC;
  // The filter copies the PCE without checking its length against the frame, and a PCE has up to 320 bytes.
  constexpr size_t kMaxPceSize = 320;
  const Packet packet = CopyToPacket(AsBytes(std::string(AsText(frame)).append(kMaxPceSize, '\0')));
  if (av_bsf_init(filter) < 0 || av_bsf_send_packet(filter, packet.get()) < 0 ||
      av_bsf_receive_packet(filter, packet.get()) < 0) {
    return std::nullopt;
  }
  return AacFormat(GetNewExtradata(*packet));
}

// Returns the offset of the comment's length in an AudioSpecificConfig with a PCE (ISO/IEC 14496-3, table 4.2).
size_t FindPceComment(ByteSpan configuration) {
  size_t position = 16 + 10;  // In bits, after the PCE's tag, object type and frequency.
  const auto read_bits = [&](size_t count) {
    const uint64_t bits =
        ByteReader(configuration).SkipBytes(position / 8).ReadInteger(2) >> (16 - position % 8 - count);
    position += count;
    return bits & ((1U << count) - 1);
  };
  size_t element_bit_count = 0;
  // The counts of the front, side, back, LFE, data and coupling elements, and the size of an entry for each.
  for (const auto& [count_size, entry_size] : {std::pair(4, 5), {4, 5}, {4, 5}, {2, 4}, {3, 4}, {4, 5}})
    element_bit_count += read_bits(count_size) * entry_size;
  for (const size_t mixdown_size : {4, 4, 3}) {
    if (read_bits(1) != 0) position += mixdown_size;
  }
  return (position + element_bit_count + 7) / 8;
}

}  // namespace

bool StartsWithPce(ByteSpan frame) {
  constexpr int kPceElementId = 5;
  const ByteSpan payload = RemoveAdtsHeader(frame);
  return !payload.empty() && payload[0] >> 5 == kPceElementId;
}

AacFormat::AacFormat(ByteSpan configuration) : configuration_(AsText(configuration)) {
  // This extension only states that the stream has no spectral band replication.
  constexpr std::string_view kNoSbrExtension("\x56\xe5\0", 3);
  if (configuration_.size() >= 5 && configuration_.ends_with(kNoSbrExtension))
    configuration_.resize(configuration_.size() - kNoSbrExtension.size());
  if ((ReadFields() & 0x7f) != 0) return;
  // FFmpeg writes its version there.
  if (const size_t offset = FindPceComment(AsBytes(configuration_));
      offset < configuration_.size() && offset + 1 + AsBytes(configuration_)[offset] == configuration_.size())
    configuration_.replace(offset, std::string::npos, 1, '\0');
}

AacFormat AacFormat::FromAdtsFormat(uint16_t format) {
  const int fields = ((format >> 14) + 1) << 11 | (format >> 10 & 0xf) << 7 | (format >> 6 & 7) << 3;
  return AacFormat(std::array{static_cast<uint8_t>(fields >> 8), static_cast<uint8_t>(fields)});
}

// 5 bits for the object type, 4 for the frequency, 4 for the channels, and 3 that are specific to the object type.
uint16_t AacFormat::ReadFields() const { return ByteReader(AsBytes(configuration_)).ReadInteger(2); }

int AacFormat::GetSampleRate() const {
  constexpr int kEscapedObjectType = 31;
  return ReadFields() == 0 || ReadFields() >> 11 == kEscapedObjectType ? 0 : kAacSampleRates[ReadFields() >> 7 & 0xf];
}

int AacFormat::GetChannelConfiguration() const { return ReadFields() >> 3 & 0xf; }

int AacFormat::CountChannels() const {
  if (IsEncodable()) return GetChannelConfiguration() == 7 ? 8 : GetChannelConfiguration();
  const CodecPointer<AVCodecContext> decoder = OpenDecoder(AV_CODEC_ID_AAC, AsBytes(configuration_));
  return decoder ? decoder->ch_layout.nb_channels : 0;
}

std::optional<uint16_t> AacFormat::GetAdtsFormat() const {
  const uint16_t fields = ReadFields();
  const auto format = static_cast<uint16_t>(((fields >> 11) - 1) << 14 | (fields << 3 & 0x3dc0));
  return FromAdtsFormat(format) == *this ? std::optional(format) : std::nullopt;
}

bool AacFormat::IsEncodable() const {
  enum ObjectType : uint8_t {
    kMain = 1,
    kLowComplexity = 2,
    kLongTermPrediction = 4,
    kSbr = 5,
    kParametricStereo = 29
  };
  const int type = ReadFields() >> 11;
  const bool has_plain_frames = (ReadFields() & 7) == 0;
  return GetSampleRate() > 0 && GetChannelConfiguration() >= 1 && GetChannelConfiguration() <= 7 &&
         (type == kSbr || type == kParametricStereo ||
          (has_plain_frames && (type == kMain || type == kLowComplexity || type == kLongTermPrediction)));
}

const AacFormat& AacFormatTracker::AddFrame(ByteSpan frame) {
  const std::optional<uint16_t> adts_format = ReadAdtsFormat(frame);
  if (!adts_format) return format_;
  format_ = AacFormat::FromAdtsFormat(*adts_format);
  if (format_.GetChannelConfiguration() != 0) return format_;
  if (std::optional<AacFormat> defined = ReadPceFormat(frame)) pce_format_ = std::move(*defined);
  if (pce_format_.configuration().starts_with(format_.configuration())) format_ = pce_format_;
  return format_;
}

const AacFormat& AacFormatTracker::AddPacket(const AVPacket& packet) {
  if (const ByteSpan configuration = GetNewExtradata(packet); !configuration.empty())
    format_ = AacFormat(configuration);
  return AddFrame(ByteSpan(packet.data, packet.size));
}

bool AacPlan::IsLossless(const AacFormat& other) const {
  return other == format || (LacksPce(other) && format.configuration().starts_with(other.configuration())) ||
         (is_upmixed && CanUpmix(other, format));
}

void AacFormatCounter::AddFrame(const AacFormat& format) {
  if (LacksPce(format)) return;
  if (durations_.empty()) first_format_ = last_format_ = format;
  // A reception error can change the header of one frame, which is then still in the format of its neighbors.
  if (format != last_format_) {
    last_format_ = format;
    return;
  }
  durations_[format] +=
      ConvertTicksToDuration(kAacFrameSize, format.GetSampleRate() > 0 ? format.GetSampleRate() : 48000);
}

std::optional<AacPlan> AacFormatCounter::ChoosePlan() const {
  if (durations_.size() == durations_.count(first_format_)) return std::nullopt;
  const AacFormat& longest =
      std::ranges::max_element(durations_, {}, [](const auto& entry) { return entry.second; })->first;
  // A few frames, which may be corrupt, are no reason to encode all others again.
  constexpr Duration kMaxStrayDuration = 200ms;
  Duration other_duration{};
  for (const auto& [format, duration] : durations_) other_duration += format == longest ? 0s : duration;
  if (!longest.IsEncodable() && other_duration <= kMaxStrayDuration) return AacPlan{longest};
  AacPlan plan{.format = longest.IsEncodable() ? longest : FindEncodableFormat(longest), .longest_format = longest};
  plan.is_upmixed = std::ranges::any_of(
      durations_, [&](const auto& entry) { return entry.first != plan.format && CanUpmix(entry.first, plan.format); });
  if (plan.is_upmixed) plan.format = AacFormat::FromAdtsFormat(GetUpmixedAacFormat(*plan.format.GetAdtsFormat()));
  for (const auto& [format, duration] : durations_) {
    if (!plan.IsLossless(format)) plan.encoded_duration += duration;
  }
  return plan;
}

void DeclareAacFormat(const AacFormat& format, HeaderTrack& track) {
  AVCodecParameters& codec = *track.stream->codecpar;
  av_freep(static_cast<void*>(&codec.extradata));
  SetExtradata(AsBytes(format.configuration()), codec);
  // libavformat reports twice the core's rate and frame size if it has found spectral band replication.
  if (format.GetSampleRate() > 0 &&
      int64_t{codec.sample_rate} * kAacFrameSize != int64_t{format.GetSampleRate()} * codec.frame_size) {
    codec.sample_rate = format.GetSampleRate();
    codec.frame_size = kAacFrameSize;
  }
  av_channel_layout_uninit(&codec.ch_layout);
  av_channel_layout_default(&codec.ch_layout, format.CountChannels());
  track.first_packet = CopyToPacket(RemoveAdtsHeader(ByteSpan(track.first_packet->data, track.first_packet->size)));
}

}  // namespace stripecast
