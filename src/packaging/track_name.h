#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>

// The names of sequences of units, in unit requests and in the gateway's URLs. Within one title version, the bytes of
// a name and a unit index never change.
namespace stripecast {

// "RENDITION": the units of an interleaved rendition, as they are stored.
struct RenditionName {
  uint32_t rendition = 0;
  auto operator<=>(const RenditionName&) const = default;
};

// 16 hexadecimal digits: a stored track.
struct StoredTrackName {
  uint64_t track_id = 0;
  auto operator<=>(const StoredTrackName&) const = default;
};

// A change of the bytes that packaging yields needs a new value, because caches and players keep the earlier bytes.
enum class PackagingVersion : uint8_t {
  // With the decode times of 0.3.0, for the playbacks that it has started. No name states it.
  kSourceTimes = 0,
  kSourceTimescale = 1,
  kCommonTimescale = 2,  // Only for video; see media/timeline/common_timescale.h.
};

// "RENDITION.TRACK.VERSION": one track of an interleaved rendition, which is packaged when it is served.
struct PackagedTrackName {
  uint32_t rendition = 0;
  uint32_t track = 0;  // An index in MediaDescription.tracks.
  PackagingVersion version = PackagingVersion::kSourceTimescale;
  auto operator<=>(const PackagedTrackName&) const = default;
};

using TrackName = std::variant<RenditionName, StoredTrackName, PackagedTrackName>;

std::string FormatTrackName(const TrackName& name);
// Accepts only what FormatTrackName returns, so that one sequence has one cache key.
std::optional<TrackName> ParseTrackName(std::string_view text);

// Accepts only a decimal number without a sign or leading zeros.
std::optional<uint64_t> ParseCanonicalNumber(std::string_view text, uint64_t max_value = UINT32_MAX);

}  // namespace stripecast
