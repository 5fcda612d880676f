#include "ingest/planner/ingest_plan.h"

#include <map>
#include <mutex>
#include <set>

#include "base/exceptions.h"
#include "ingest/backup/title_backup.h"
#include "ingest/planner/source_check.h"
#include "media/tracks/track_splitter.h"
#include "protocol/title_identity.h"
#include "protocol/title_name.h"
#include "protocol/title_tracks.h"

namespace stripecast {
namespace {

Result<std::shared_ptr<TrackSplitter>> SplitBackupRendition(const std::filesystem::path& path, int index,
                                                            UnitIndex unit_count) {
  Result<std::unique_ptr<UnitSource>> source = OpenBackupPart(path, index);
  if (!source) return ForwardError(source);
  const std::string description = (*source)->GetSummary().media_description;
  return TrackSplitter::OpenStoredUnits(std::move(*source), description, unit_count);
}

Result<> AddBackup(const std::filesystem::path& path, bool is_only_source, PlannedTitle& title) {
  const Result<proto::TitleInfo> stored = ReadBackupTitle(path);
  if (!stored) return ForwardError(stored);
  title.name = stored->name();
  if (title.renditions.empty()) title.first_backup = path;
  if (HasTracks(*stored) && !is_only_source) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "a backup of tracks cannot be combined with other files; restore it, then run `stripecast tracks add`");
  }
  if (HasTracks(*stored)) title.stored_tracks = {*stored};
  if (is_only_source) title.identity = GetTitleIdentity(*stored);
  for (int index = 0; const uint32_t part : ListCurrentParts(*stored)) {
    const proto::RenditionInfo& info = GetStorageInfo(*stored, part);
    const UnitSourceFactory open_part = std::bind_front(OpenBackupPart, path, index);
    (title.stored_tracks ? title.stored_tracks->tracks : title.renditions).push_back(open_part);
    if (!title.stored_tracks)
      title.splitters.emplace_back(std::bind_front(SplitBackupRendition, path, index, info.unit_count()));
    title.inputs.emplace_back();
    title.source_bytes += info.data_bytes();
    ++index;
  }
  return {};
}

// Reads the manifests of a title when its ingest starts. Thread-safe.
class TimelineLoader {
 public:
  explicit TimelineLoader(std::span<const IngestSource> sources) : sources_(sources.begin(), sources.end()) {}

  Result<std::shared_ptr<TitleTimeline>> GetTimeline() {
    std::call_once(load_flag_, [this] { timeline_ = LoadTimeline(); });
    return timeline_;
  }

 private:
  // Every rendition gets all subtitle files, because a playback of an interleaved title may have only some.
  [[nodiscard]] Result<std::shared_ptr<TitleTimeline>> LoadTimeline() const {
    std::vector<std::vector<MediaInput>> inputs;
    for (const IngestSource& source : sources_) {
      if (source.is_backup) continue;
      Result<std::vector<MediaInput>> renditions = ReadRenditions(source);
      if (!renditions) return ForwardError(renditions);
      for (MediaInput& input : *renditions) {
        for (const IngestSource& other : sources_)
          std::ranges::copy(other.sidecars, std::back_inserter(input.subtitles));
      }
      inputs.push_back(std::move(*renditions));
    }
    return std::make_shared<TitleTimeline>(std::move(inputs));
  }

  std::vector<IngestSource> sources_;
  std::once_flag load_flag_;
  Result<std::shared_ptr<TitleTimeline>> timeline_;
};

Result<> AddRenditions(const IngestSource& source, const std::shared_ptr<TimelineLoader>& loader, PlannedTitle& title) {
  if (!source.validity) return source.validity;
  std::ranges::copy(source.warnings, std::back_inserter(title.warnings));
  title.source_bytes += source.size;
  title.has_unhashed_sources |= source.is_package || !source.sidecars.empty();
  const size_t first_index = std::ranges::count_if(title.inputs, [](const auto& input) { return input != nullptr; });
  for (size_t index = first_index; index < first_index + source.rendition_count; ++index) {
    title.renditions.emplace_back([loader, index] {
      const auto timeline = loader->GetTimeline();
      return timeline ? OpenMediaInput(*timeline, index) : ForwardError(timeline);
    });
    title.splitters.emplace_back([loader, index] {
      const auto timeline = loader->GetTimeline();
      return timeline ? TrackSplitter::OpenInput(*timeline, index) : ForwardError(timeline);
    });
    title.inputs.emplace_back([loader, index]() -> Result<MediaInput> {
      const auto timeline = loader->GetTimeline();
      if (!timeline) return ForwardError(timeline);
      return (*timeline)->GetInput(index);
    });
  }
  return {};
}

IngestSources FindSources(const std::vector<std::string>& paths, const std::optional<std::string>& title_name) {
  IngestSources found;
  std::vector<std::filesystem::path> files;
  for (const std::string& path : paths) {
    if (!std::filesystem::is_directory(path)) {
      files.emplace_back(path);
      continue;
    }
    const size_t source_count = found.sources.size();
    const size_t skipped_count = found.skipped_files.size();
    found.AddDirectory(path);
    if (title_name && found.sources.size() != source_count + 1) {
      ThrowError("--title needs files, but {} is a directory with {} titles", path,
                 found.sources.size() - source_count);
    }
    if (found.sources.size() > source_count) continue;
    if (found.skipped_files.size() == skipped_count) ThrowError("the directory {} has no video file", path);
    ThrowError("the directory {} has no video file, only {} skipped ones, such as {}: {}", path,
               found.skipped_files.size() - skipped_count, found.skipped_files[skipped_count].path.string(),
               found.skipped_files[skipped_count].reason);
  }
  found.AddFiles(files, title_name);
  return found;
}

}  // namespace

IngestRequest PlannedTitle::MakeRequest() const {
  return {.name = name,
          .renditions = renditions,
          .splitters = splitters,
          .stays_interleaved = stays_interleaved,
          .stored_tracks = stored_tracks,
          .master_sha256s = master_sha256s,
          .identity = identity,
          .check_sources = check_sources};
}

PlannedTitle PlanTitle(std::span<const IngestSource> sources, const std::optional<std::string>& name,
                       TitleLayout layout) {
  PlannedTitle title{.name = sources.front().title_name, .sources = {sources.begin(), sources.end()}};
  title.check_sources = MakeSourceCheck(sources);
  const auto loader = std::make_shared<TimelineLoader>(sources);
  for (const IngestSource& source : sources) {
    title.files.push_back(source.path);
    if (title.validity)
      title.validity =
          source.is_backup ? AddBackup(source.path, sources.size() == 1, title) : AddRenditions(source, loader, title);
  }
  const IngestSource& first = sources.front();
  if (layout == TitleLayout::kDefault && sources.size() == 1 && !first.is_package)
    title.stays_interleaved = [path = first.path, is_backup = first.is_backup] {
      return is_backup || CanStoreUnchanged(path);
    };
  if (layout == TitleLayout::kInterleaved) title.stays_interleaved = [] { return true; };
  if (title.identity && name && NormalizeTitleName(*name) != NormalizeTitleName(title.name))
    ClearTitleId(*title.identity);
  title.name = name.value_or(title.name);
  if (title.validity) title.validity = ValidateTitleName(title.name);
  return title;
}

IngestPlan PlanIngest(const std::vector<std::string>& paths, const std::optional<std::string>& title_name,
                      TitleLayout layout, const std::vector<std::string>& option_files) {
  IngestSources found = FindSources(paths, title_name);
  for (const std::string& file : option_files) found.ExcludeFile(file);
  IngestPlan plan{.skipped_files = found.skipped_files};
  std::set<std::filesystem::path> titleless_backups;
  for (const IngestSource& source : found.sources) {
    if (!source.is_backup) continue;
    const Result<proto::TitleInfo> title = ReadBackupTitle(source.path);
    if (title) plan.backups.push_back(source.path);
    if (title && title->renditions().empty()) titleless_backups.insert(source.path);
  }
  std::erase_if(found.sources, [&](const IngestSource& source) { return titleless_backups.contains(source.path); });
  if (title_name && (titleless_backups.empty() || !found.sources.empty())) {
    plan.titles.push_back(PlanTitle(found.sources, title_name, layout));
    return plan;
  }
  std::map<std::string, std::filesystem::path> first_file_by_name;
  for (const IngestSource& source : found.sources) {
    PlannedTitle& title = plan.titles.emplace_back(PlanTitle({&source, 1}, std::nullopt, layout));
    if (!title.validity) continue;
    if (const auto [first, is_new] = first_file_by_name.emplace(NormalizeTitleName(title.name), source.path); !is_new) {
      title.validity =
          MakeError(ErrorCode::kAlreadyExists, "{} has the same title name; ingest this file with --title NAME",
                    first->second.string());
    }
  }
  return plan;
}

}  // namespace stripecast
