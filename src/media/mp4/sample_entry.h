#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>

#include "media/mp4/movie.h"

namespace stripecast {

// Returns the payload of the box `type` in the sample entry of `track`, or no bytes.
ByteSpan FindEntryBox(const MovieTrack& track, std::string_view type);

// Box payloads by type.
using EntryBoxes = std::map<std::string_view, std::string>;

// Returns the sample entry of `track` with `boxes`, which replace any of their types.
std::string WriteSampleEntry(const MovieTrack& track, EntryBoxes boxes);

// What the payload of an `esds` box states.
struct Mpeg4Configuration {
  uint64_t object_type = 0;
  ByteSpan decoder_info;
};

Mpeg4Configuration ParseMpeg4Configuration(ByteSpan descriptor);

// Returns the payload of an `esds` box for AAC with the AudioSpecificConfig `configuration` of at most 100 bytes.
std::string WriteAacDescriptor(ByteSpan configuration);

// The payload of a `dvcC`, `dvvC` or `dvwC` box.
struct DolbyVisionConfiguration {
  uint64_t profile = 0;
  uint64_t level = 0;
  uint64_t compatibility_id = 0;  // What other decoders show: 0 is nothing, 1 and 6 are HDR10, 2 is SDR, 4 is HLG.
};

// `entry` is a sample entry for video.
std::optional<DolbyVisionConfiguration> FindDolbyVision(const Box& entry);
// Returns the Dolby Vision entry type that extends `base_type`, or an empty string if there is none.
std::string_view GetDolbyVisionType(std::string_view base_type);

// Returns the type that `entry` has in init segments and codec strings. HEVC whose entry holds its parameter sets is
// `hvc1` or `dvh1`, which Apple's players require. Dolby Vision that no other decoder can show has its own type.
std::string_view GetPreferredEntryType(const Box& entry);

// `configuration` is the payload of an `avcC` or `hvcC` box.
size_t GetNalLengthSize(ByteSpan configuration, bool is_hevc);

// Returns the parameter sets in the payload of an `avcC` or `hvcC` box, in the form that they have inside a sample.
std::string ExtractParameterSets(ByteSpan configuration, bool is_hevc);

// Both arguments and the result hold H.264's profile, constraint and level bytes. Returns the higher profile with the
// higher level.
constexpr uint32_t CombineAvcProfiles(uint32_t first, uint32_t second) {
  return (std::max(first, second) & ~0xffU) | std::max(first & 0xff, second & 0xff);
}

constexpr size_t kHevcProfileSize = 12;

// Likewise for the bytes of HEVC's general profile, tier and level. Returns `first` unless both have that size.
std::string CombineHevcProfiles(std::string_view first, std::string_view second);

// Common Encryption signalling.
struct TrackProtection {
  std::string_view scheme;  // Such as "cenc" or "cbcs".
  ByteSpan default_key_id;
  size_t vector_size = 0;  // Of each sample's initialization vector.
};

// The fields are empty for a clear track.
TrackProtection GetProtection(const MovieTrack& track);

}  // namespace stripecast
