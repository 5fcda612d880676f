#pragma once

#include <string>

#include "media/mp4/movie.h"

namespace stripecast {

// Returns the RFC 6381 codec string of `track`, such as "avc1.64001f". For an encrypted track it names the clear codec.
std::string GetCodecString(const MovieTrack& track);

// Returns the type that `entry` has in init segments and codec strings.
std::string_view GetPreferredEntryType(const Box& entry);

// Returns the parameter sets in the payload of an `avcC` or `hvcC` box, in the form that they have inside a sample.
std::string ExtractParameterSets(ByteSpan configuration, bool is_hevc);

// Common Encryption signalling.
struct TrackProtection {
  std::string_view scheme;  // Such as "cenc" or "cbcs".
  ByteSpan default_key_id;
};

// Both fields are empty for a clear track.
TrackProtection GetProtection(const MovieTrack& track);

}  // namespace stripecast
