#include "media/codecs/aac_format.h"

#include <utility>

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

// Returns AAC-LC with the sample rate to which `format` decodes with `extension`, or else 48 kHz, and with at least its
// channels.
AacFormat FindEncodableFormat(const AacFormat& format, AacExtension extension) {
  constexpr int kDefaultFrequencyIndex = 3;
  const int sample_rate = (extension == AacExtension::kNone ? 1 : 2) * format.GetSampleRate();
  const auto* rate = std::ranges::find(kAacSampleRates, sample_rate);
  const auto frequency_index =
      sample_rate > 0 && rate != kAacSampleRates.end() ? rate - kAacSampleRates.data() : kDefaultFrequencyIndex;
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

AacFormat AacFormat::GetCore() const { return AacFormat(AsBytes(SplitAacConfiguration(AsBytes(configuration_)).core)); }

AacFormat AacFormat::AddExtension(AacExtension extension) const {
  return AacFormat(AsBytes(AddAacExtension(AsBytes(GetCore().configuration_), std::max(extension, GetExtension()))));
}

// 5 bits for the object type, 4 for the frequency, 4 for the channels, and 3 that are specific to the object type.
uint16_t AacFormat::ReadFields() const { return ByteReader(AsBytes(configuration_)).ReadInteger(2); }

int AacFormat::GetSampleRate() const {
  constexpr int kEscapedObjectType = 31;
  return ReadFields() == 0 || ReadFields() >> 11 == kEscapedObjectType ? 0 : kAacSampleRates[ReadFields() >> 7 & 0xf];
}

int AacFormat::GetChannelConfiguration() const { return ReadFields() >> 3 & 0xf; }

int AacFormat::CountChannels() const {
  if (GetExtension() == AacExtension::kParametricStereo && GetChannelConfiguration() == 1) return 2;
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
  const AacFormat core = other.GetCore();
  return core == format.GetCore() || (LacksPce(core) && format.configuration().starts_with(core.configuration())) ||
         (is_upmixed && CanUpmix(core, format.GetCore()) && !parametric_stereo_cores.contains(core));
}

void AacExtensionDetector::AddFrame(ByteSpan frame, const AacFormat& format) {
  extension_ = std::max(extension_, format.GetExtension());
  const bool is_mono = format.GetChannelConfiguration() == 1;
  if (extension_ >= (is_mono ? AacExtension::kParametricStereo : AacExtension::kSbr)) return;
  // Any one frame shows SBR, but parametric stereo is parsed only after a frame with an SBR header. Few encoders apply
  // SBR to a core above 24 kHz, so ordinary AAC-LC is hardly decoded.
  const size_t interval = extension_ == AacExtension::kSbr ? 1 : format.GetSampleRate() <= kMaxUsualCoreRate ? 8 : 512;
  if (frame_count_++ % interval != 0) return;
  // With implicit signalling, libavcodec looks for SBR only in the first frame, and reports any mono core with it as
  // version 2. With explicit signalling, its profile is that of the last frame.
  if (frame_count_ == 1)
    decoder_ = OpenDecoder(AV_CODEC_ID_AAC, AsBytes(format.AddExtension(AacExtension::kSbr).configuration()));
  const CodecPointer<AVFrame> decoded(CheckAllocation(av_frame_alloc()));
  const ByteSpan payload = RemoveAdtsHeader(frame);
  if (!decoder_ || payload.empty() || avcodec_send_packet(decoder_.get(), CopyToPacket(payload).get()) < 0) return;
  while (avcodec_receive_frame(decoder_.get(), decoded.get()) >= 0) {
    if (decoder_->profile == FF_PROFILE_AAC_HE) extension_ = std::max(extension_, AacExtension::kSbr);
    if (decoder_->profile == FF_PROFILE_AAC_HE_V2) extension_ = AacExtension::kParametricStereo;
  }
}

void AacFormatCounter::AddFrame(ByteSpan frame, const AacFormat& format) {
  if (LacksPce(format)) return;
  const AacFormat core = format.GetCore();
  if (cores_.empty()) {
    first_format_ = format;
    last_core_ = core;
  }
  // A reception error can change the header of one frame, which is then still in the format of its neighbors.
  if (std::exchange(last_core_, core) != core) return;
  CoreUsage& usage = cores_[core];
  usage.duration += ConvertTicksToDuration(kAacFrameSize, core.GetSampleRate() > 0 ? core.GetSampleRate() : 48000);
  // Each decoder holds about 1 MB, and a corrupt stream can have any number of formats.
  constexpr size_t kMaxDecodedCoreCount = 32;
  if (cores_.size() <= kMaxDecodedCoreCount) usage.detector.AddFrame(frame, format);
}

// Returns the plan for a track that has `core`, or 5.1 at its rate.
AacPlan AacFormatCounter::PlanAround(const AacFormat& core, const AacFormat& longest_format) const {
  AacPlan plan{.format = core, .longest_format = longest_format};
  for (const auto& [other, usage] : cores_) {
    if (usage.detector.extension() == AacExtension::kParametricStereo) {
      plan.parametric_stereo_cores.insert(other);
    } else {
      plan.is_upmixed |= other != core && CanUpmix(other, core);
    }
  }
  plan.is_upmixed &= !plan.parametric_stereo_cores.contains(core);
  if (plan.is_upmixed) plan.format = AacFormat::FromAdtsFormat(GetUpmixedAacFormat(*core.GetAdtsFormat()));
  for (const auto& [other, usage] : cores_) {
    if (plan.IsLossless(other)) {
      plan.format = plan.format.AddExtension(usage.detector.extension());
    } else {
      plan.encoded_duration += usage.duration;
    }
  }
  return plan;
}

std::optional<AacPlan> AacFormatCounter::ChoosePlan(Duration max_encoded_duration) const {
  if (cores_.empty()) return std::nullopt;
  const auto& [core, usage] =
      *std::ranges::max_element(cores_, {}, [](const auto& entry) { return entry.second.duration; });
  const AacFormat longest = core.AddExtension(usage.detector.extension());
  if (cores_.size() == 1)
    return longest.GetExtension() > first_format_.GetExtension() ? std::optional(AacPlan{longest}) : std::nullopt;
  Duration total_duration{};
  for (const auto& entry : cores_) total_duration += entry.second.duration;
  // A few frames, which may be corrupt, are no reason to encode all others again.
  constexpr Duration kMaxStrayDuration = 200ms;
  if (!core.IsEncodable()) {
    return total_duration - usage.duration <= kMaxStrayDuration
               ? AacPlan{longest}
               : PlanAround(FindEncodableFormat(core, usage.detector.extension()), longest);
  }
  const AacPlan plan = PlanAround(core, longest);
  constexpr int kMaxBandLimitedPercent = 5;
  const bool keeps_format =
      plan.format.GetExtension() == AacExtension::kNone || total_duration > max_encoded_duration ||
      plan.encoded_duration <= std::max(kMaxStrayDuration, total_duration / 100 * kMaxBandLimitedPercent);
  return keeps_format ? plan : PlanAround(FindEncodableFormat(plan.format, plan.format.GetExtension()), longest);
}

void DeclareAacFormat(const AacFormat& format, HeaderTrack& track) {
  AVCodecParameters& codec = *track.stream->codecpar;
  av_freep(static_cast<void*>(&codec.extradata));
  SetExtradata(AsBytes(format.configuration()), codec);
  if (format.GetSampleRate() > 0) {
    const int factor = format.GetCore() == format ? 1 : 2;
    codec.sample_rate = factor * format.GetSampleRate();
    codec.frame_size = factor * kAacFrameSize;
  }
  av_channel_layout_uninit(&codec.ch_layout);
  av_channel_layout_default(&codec.ch_layout, format.CountChannels());
  track.first_packet = CopyToPacket(RemoveAdtsHeader(ByteSpan(track.first_packet->data, track.first_packet->size)));
}

}  // namespace stripecast
