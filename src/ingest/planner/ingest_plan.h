#pragma once

#include "ingest/planner/ingest_sources.h"

namespace stripecast {

enum class TitleLayout : uint8_t {
  kDefault,  // Tracks, except for one file that can be stored unchanged, or one backup of an interleaved title.
  kTracks,
  kInterleaved,
};

struct PlannedTitle {
  // Returns the sources as a request, without options.
  [[nodiscard]] IngestRequest MakeRequest() const;

  std::string name;
  std::vector<std::filesystem::path> files;  // Videos, manifests and backups.
  std::vector<IngestSource> sources;
  // These seven are as in IngestRequest.
  std::vector<UnitSourceFactory> renditions;
  std::vector<TrackSplitterFactory> splitters;
  std::function<bool()> stays_interleaved;
  std::optional<StoredTracks> stored_tracks;
  std::vector<std::string> master_sha256s;
  std::optional<proto::TitleIdentity> identity;
  std::function<Result<>()> check_sources;
  // For each rendition; null for one from a backup. Once one of these or a factory has been called, they hold the
  // title's segment lists until all are destroyed.
  std::vector<std::function<Result<MediaInput>()>> inputs;
  bool has_unhashed_sources = false;  // Subtitle files or manifests, which the title's source hashes do not cover.
  std::optional<std::filesystem::path> first_backup;  // Set if the first rendition comes from a backup.
  std::vector<std::string> warnings;
  uint64_t source_bytes = 0;
  Result<> validity;  // An error if a source is invalid, or the name is invalid or belongs to an earlier title.
};

struct IngestPlan {
  std::vector<PlannedTitle> titles;
  std::vector<SkippedFile> skipped_files;
  std::vector<std::filesystem::path> backups;  // The valid ones, with or without a title. Each may have revocations.
};

// `sources` give the renditions of the title. Without `name`, the first one names it.
PlannedTitle PlanTitle(std::span<const IngestSource> sources, const std::optional<std::string>& name,
                       TitleLayout layout);

// Maps the arguments of `ingest` to titles. With `title_name`, all sources give the renditions of one title; otherwise
// each is a title. `option_files` have another use, such as chapters, so they are neither sidecars nor skipped.
IngestPlan PlanIngest(const std::vector<std::string>& paths, const std::optional<std::string>& title_name,
                      TitleLayout layout, const std::vector<std::string>& option_files = {});

}  // namespace stripecast
