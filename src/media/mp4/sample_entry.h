#pragma once

#include <algorithm>
#include <string>

#include "media/mp4/movie.h"

namespace stripecast {

// Returns the payload of the box `type` in the sample entry of `track`, or no bytes.
ByteSpan FindEntryBox(const MovieTrack& track, std::string_view type);

// What the payload of an `esds` box states.
struct Mpeg4Configuration {
  uint64_t object_type = 0;
  ByteSpan decoder_info;  // Continues to the end of the box.
};

Mpeg4Configuration ParseMpeg4Configuration(ByteSpan descriptor);

// Returns the type that `entry` has in init segments and codec strings.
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
