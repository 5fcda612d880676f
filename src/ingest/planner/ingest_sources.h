#pragma once

#include <filesystem>

#include "ingest/title_client.h"
#include "media/demux/package/package.h"

namespace stripecast {

// A video file, an HLS or DASH package, or a backup.
struct IngestSource {
  std::filesystem::path path;
  std::string title_name;
  bool is_backup = false;
  bool is_package = false;
  bool has_tiles = false;  // The package has thumbnails.
  // The segment lists of a package are not kept, because those of a library would not fit in memory.
  Result<> validity;
  std::vector<std::string> warnings;
  size_t rendition_count = 1;
  uint64_t size = 0;  // The sum over the renditions; 0 for a backup.
  std::vector<TrackInput> sidecars;
  std::vector<std::filesystem::path> other_manifests;  // For the same segments. They may signal further DRM systems.
};

// Reads the renditions of `source`, which is valid and no backup.
Result<std::vector<MediaInput>> ReadRenditions(const IngestSource& source);

struct SkippedFile {
  std::filesystem::path path;
  std::string reason;
};

// Every file that was given or found is part of a source, or is skipped.
struct IngestSources {
  // A source is named by its relative path.
  void AddDirectory(const std::filesystem::path& directory);
  // A source is named by its stem. With `title_name`, a subtitle file need not be named after a video.
  void AddFiles(const std::vector<std::filesystem::path>& files, const std::optional<std::string>& title_name);
  // Removes `file` from the sidecars and the skipped files.
  void ExcludeFile(const std::filesystem::path& file);

  std::vector<IngestSource> sources;
  std::vector<SkippedFile> skipped_files;
};

}  // namespace stripecast
