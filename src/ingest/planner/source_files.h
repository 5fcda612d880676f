#pragma once

#include <filesystem>

// What ingest concludes from the name of a file.
namespace stripecast {

bool HasVideoExtension(const std::filesystem::path& path);
// Includes formats that cannot be converted, so that ingest names those files too.
bool HasSubtitleExtension(const std::filesystem::path& path);
bool HasAudioExtension(const std::filesystem::path& path);
// Posters, checksums and the like, which cannot hold a track.
bool HasMetadataExtension(const std::filesystem::path& path);
bool HasManifestExtension(const std::filesystem::path& path);
// `extensions` are in lower case, with their periods, and separated by spaces.
bool HasExtension(const std::filesystem::path& path, std::string_view extensions);

}  // namespace stripecast
