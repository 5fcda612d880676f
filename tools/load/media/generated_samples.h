#pragma once

#include "tools/load/library.h"
#include "tools/load/media/sample_digest.h"

namespace stripecast {

// The samples of MP4 titles are decodable: gray H.264 frames and silent AAC frames, each with a pseudo-random payload
// that decoders ignore.

constexpr uint32_t kGeneratedHeight = 16;
constexpr Duration kGeneratedFrameDuration = 40ms;
// At this rate a unit is a whole number of AAC frames, so all tracks have the same segment boundaries.
constexpr uint32_t kGeneratedSampleRate = 64'000;

// The samples of one unit of one track.
struct GeneratedSamples {
  std::vector<SampleProperties> properties;
  std::string data;

  [[nodiscard]] SampleDigest ComputeDigest() const;
};

GeneratedSamples GenerateSamples(const GeneratedTitle& title, GeneratedTrack track, UnitIndex unit);

// Returns the payload of the `avcC` box of a rendition.
std::string WriteAvcConfiguration(uint32_t width);

}  // namespace stripecast
