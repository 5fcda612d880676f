#pragma once

#include <filesystem>

#include "erasure/unit_source.h"
#include "media/demux/package/package.h"

// The content of the tracks that are not played; see docs/formats/tracks.md.
namespace stripecast {

struct AuxiliaryTrack {
  // Returns a track that is all in `description`. Its one unit is a placeholder, because a manifest needs one.
  static AuxiliaryTrack FromDescription(proto::MediaDescription description, Duration title_duration);
  // `units` last for `interval` each, but for the last, which ends with the title. Drops those that follow that end.
  static AuxiliaryTrack FromUnits(proto::MediaDescription description, const std::vector<Buffer>& units,
                                  Duration interval, Duration title_duration);

  [[nodiscard]] std::unique_ptr<UnitSource> OpenUnits() const;

  proto::MediaDescription description;
  std::vector<SourceUnit> units;
  std::string init_segment;
};

constexpr uint64_t kMaxImageSize = 2 << 20;
constexpr uint64_t kMaxMetadataSize = 64 << 10;
constexpr size_t kMaxChapterCount = 1000;

// Reads a JPEG, PNG or WebP image.
Result<proto::MediaDescription> ReadPoster(const std::filesystem::path& path);
// Reads a JSON object, and keeps its text.
Result<proto::MediaDescription> ReadMetadata(const std::filesystem::path& path);
// Reads the chapter list of a video file, or the cues of a subtitle file.
Result<proto::MediaDescription> ReadChapters(const std::filesystem::path& path);
// Makes the last chapter end within the title. Fails if it starts after that end.
Result<> FitChapters(Duration title_duration, proto::ChapterList& list);
// Reads all images of `tiles`.
Result<AuxiliaryTrack> ReadPackageTiles(const PackageTiles& tiles, Duration title_duration);

}  // namespace stripecast
