#pragma once

#include <set>

#include "media/demux/media_input.h"

namespace stripecast {

// The thumbnails of a package.
struct PackageTiles {
  std::string name;          // For messages.
  proto::ImageTiles layout;  // Without `content_type`.
  SharedRanges images;
};

// A title that is packaged as HLS or DASH.
struct Package {
  Result<> validity;                   // The first reason why it cannot be saved.
  std::vector<MediaInput> renditions;  // Complete only if it is valid.
  std::set<std::string> files;         // All that the manifest refers to, also if it is invalid; lexically normal.
  std::vector<std::string> warnings;   // What the renditions leave out.
  std::optional<PackageTiles> tiles;
};

// The rules of 0.2.0 serve only to compute the source hashes of its titles. It took every video as a rendition, joined
// periods by language and order, and ignored `endNumber` and empty periods' durations.
enum class MpdRules : uint8_t { kCurrent, kVersion02 };

// Returns nullopt unless `manifest_path` is an MPD, or an HLS playlist rather than a list of films. A package that
// refers to a URL, or to a file outside the manifest's directory, is invalid.
std::optional<Package> ReadPackage(const std::filesystem::path& manifest_path, MpdRules rules = MpdRules::kCurrent);

}  // namespace stripecast
