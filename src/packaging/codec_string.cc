#include "packaging/codec_string.h"

#include <absl/strings/ascii.h>

#include "media/codecs/aac_extension.h"
#include "media/mp4/sample_entry.h"

namespace stripecast {
namespace {

std::string FormatDolbyVision(std::string_view type, const DolbyVisionConfiguration& configuration) {
  return fmt::format("{}.{:02}.{:02}", type, configuration.profile, configuration.level);
}

// The short forms of VP9's and AV1's strings mean BT.709.
bool NeedsColorFields(const proto::ColorDescription& color) { return color.transfer() > 2 || color.primaries() > 2; }

std::string FormatColorFields(const proto::ColorDescription& color) {
  return fmt::format("{:02}.{:02}.{:02}", color.primaries(), color.transfer(), color.matrix());
}

// ISO/IEC 14496-15, annex E.3.
std::string FormatHevcParameters(ByteReader record, std::string_view max_profile) {
  const std::string fields = CombineHevcProfiles(AsText(record.SkipBytes(1).ReadBytes(kHevcProfileSize)), max_profile);
  ByteReader config(AsBytes(fields));
  const uint64_t profile = config.ReadInteger(1);
  const uint32_t compatibility = config.ReadUint32();
  uint32_t reversed_compatibility = 0;
  for (int bit = 0; bit < 32; ++bit) reversed_compatibility |= (compatibility >> bit & 1) << (31 - bit);
  ByteSpan constraints = config.ReadBytes(6);
  while (!constraints.empty() && constraints.back() == 0) constraints = constraints.first(constraints.size() - 1);
  constexpr std::string_view kProfileSpaces[] = {"", "A", "B", "C"};
  std::string text = fmt::format(".{}{}.{:X}.{}{}", kProfileSpaces[profile >> 6], profile & 0x1f,
                                 reversed_compatibility, (profile & 0x20) != 0 ? 'H' : 'L', config.ReadInteger(1));
  for (const uint8_t byte : constraints) text += fmt::format(".{:02X}", byte);
  return text;
}

std::string FormatVpParameters(ByteReader config, const proto::ColorDescription& color) {
  const uint64_t fields = config.SkipBytes(4).ReadInteger(3);
  std::string text = fmt::format(".{:02}.{:02}.{:02}", fields >> 16, fields >> 8 & 0xff, fields >> 4 & 0xf);
  if (!NeedsColorFields(color)) return text;
  return fmt::format("{}.{:02}.{}.{:02d}", text, fields >> 1 & 7, FormatColorFields(color), color.is_full_range());
}

std::string FormatAv1Parameters(ByteReader config, const proto::ColorDescription& color) {
  const uint64_t profile_and_level = config.SkipBytes(1).ReadInteger(1);
  const uint64_t flags = config.ReadInteger(1);
  const int bit_depth = (flags & 0x40) == 0 ? 8 : (flags & 0x20) == 0 ? 10 : 12;
  std::string text = fmt::format(".{}.{:02}{}.{:02}", profile_and_level >> 5, profile_and_level & 0x1f,
                                 (flags & 0x80) != 0 ? 'H' : 'M', bit_depth);
  if (!NeedsColorFields(color)) return text;
  return fmt::format("{}.{}.{}{}{}.{}.{:d}", text, flags >> 4 & 1, flags >> 3 & 1, flags >> 2 & 1, flags & 3,
                     FormatColorFields(color), color.is_full_range());
}

std::string FormatMpeg4Parameters(ByteSpan payload) {
  constexpr uint64_t kMpeg4Video = 0x20;
  constexpr uint32_t kSequenceStartCode = 0x1b0;
  constexpr uint64_t kMpeg4Audio = 0x40;
  const auto [object_type, decoder_info] = ParseMpeg4Configuration(payload);
  ByteReader descriptor(decoder_info);
  if (object_type == kMpeg4Video && descriptor.ReadUint32() == kSequenceStartCode) {
    return fmt::format(".20.{}", descriptor.ReadInteger(1));
  }
  if (object_type != kMpeg4Audio) return fmt::format(".{:02X}", object_type);
  if (const AacExtension extension = SplitAacConfiguration(decoder_info).extension; extension != AacExtension::kNone)
    return extension == AacExtension::kSbr ? ".40.5" : ".40.29";
  const uint64_t audio_config = descriptor.ReadInteger(2);
  const uint64_t audio_object_type = audio_config >> 11;
  return fmt::format(".40.{}", audio_object_type == 31 ? 32 + (audio_config >> 5 & 0x3f) : audio_object_type);
}

std::string FormatAvcParameters(ByteReader config, uint32_t max_profile_and_level) {
  const uint32_t first = config.SkipBytes(1).ReadInteger(3);
  return fmt::format(".{:06x}", CombineAvcProfiles(first, max_profile_and_level));
}

std::string FormatParameters(const MovieTrack& movie_track, const proto::MediaTrack& track) {
  for (const std::string_view type : {"avcC", "hvcC", "vpcC", "av1C", "esds"}) {
    const ByteReader reader(FindEntryBox(movie_track, type));
    if (reader.remainder().empty()) continue;
    if (type == "avcC") return FormatAvcParameters(reader, track.frame_properties().max_profile_and_level());
    if (type == "hvcC") return FormatHevcParameters(reader, track.frame_properties().max_hevc_profile());
    if (type == "vpcC") return FormatVpParameters(reader, track.color());
    if (type == "av1C") return FormatAv1Parameters(reader, track.color());
    return FormatMpeg4Parameters(reader.remainder());
  }
  return "";
}

std::string GetClearEntryType(const MovieTrack& track) {
  std::string type(track.is_encrypted() ? AsText(FindBox(FindEntryBox(track, "sinf"), {"frma"}))
                                        : GetPreferredEntryType(track.sample_entry));
  std::erase_if(type, [](char character) { return !absl::ascii_isalnum(character) && character != '-'; });
  return type;
}

}  // namespace

std::string GetCodecString(const RenditionMedia& media, TrackIndex track) {
  const MovieTrack& movie_track = media.GetMovieTrack(track);
  const std::string type = GetClearEntryType(movie_track);
  const auto dolby_vision = FindDolbyVision(movie_track.sample_entry);
  if (dolby_vision && GetDolbyVisionType(type).empty()) return FormatDolbyVision(type, *dolby_vision);
  // The clear type of an encrypted track is as its source states it.
  if (dolby_vision && dolby_vision->compatibility_id == 0)
    return FormatDolbyVision(GetDolbyVisionType(type), *dolby_vision);
  return type + FormatParameters(movie_track, media.GetTrack(track));
}

std::optional<SupplementalCodec> GetSupplementalCodec(const RenditionMedia& media) {
  static const std::map<uint64_t, std::string_view> kBrands = {{1, "db1p"}, {2, "db2g"}, {4, "db4h"}};
  const MovieTrack& track = media.GetMovieTrack(kVideoTrack);
  const auto dolby_vision = FindDolbyVision(track.sample_entry);
  const std::string type(GetDolbyVisionType(GetClearEntryType(track)));
  if (!dolby_vision || type.empty() || !kBrands.contains(dolby_vision->compatibility_id)) return std::nullopt;
  return SupplementalCodec{FormatDolbyVision(type, *dolby_vision), kBrands.at(dolby_vision->compatibility_id)};
}

std::string_view GetVideoRange(const RenditionMedia& media) {
  constexpr uint32_t kPqTransfer = 16;
  constexpr uint32_t kHlgTransfer = 18;
  if (const auto dolby_vision = FindDolbyVision(media.GetMovieTrack(kVideoTrack).sample_entry)) {
    return dolby_vision->compatibility_id == 2 ? "SDR" : dolby_vision->compatibility_id == 4 ? "HLG" : "PQ";
  }
  const uint32_t transfer = media.GetTrack(kVideoTrack).color().transfer();
  return transfer == kPqTransfer ? "PQ" : transfer == kHlgTransfer ? "HLG" : "SDR";
}

}  // namespace stripecast
