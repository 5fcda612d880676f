#pragma once

#include <optional>
#include <string>

#include "media/rendition_media.h"

// What a player must be able to decode and display.
namespace stripecast {

// Returns the RFC 6381 codec string of `track`, such as "avc1.64001f". For an encrypted track it names the clear codec.
std::string GetCodecString(const RenditionMedia& media, TrackIndex track);

// A Dolby Vision extension of video that also plays without it.
struct SupplementalCodec {
  std::string codec;
  std::string_view brand;
};

std::optional<SupplementalCodec> GetSupplementalCodec(const RenditionMedia& media);
// Returns "SDR", "PQ" or "HLG".
std::string_view GetVideoRange(const RenditionMedia& media);

}  // namespace stripecast
