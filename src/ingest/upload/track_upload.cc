#include "ingest/upload/track_upload.h"

#include <ranges>
#include <set>

#include "ingest/upload/track_info.h"
#include "ingest/upload/unit_pipeline.h"
#include "media/rendition_media.h"
#include "protocol/title_tracks.h"

namespace stripecast {
namespace {

bool IsAudio(const proto::MediaDescription& description) {
  return !description.tracks().empty() && description.tracks(0).sample_rate() > 0;
}

bool IsChosenDefault(const proto::MediaDescription& description) {
  if (IsAudio(description)) return description.tracks(0).label().is_chosen_default();
  return !description.subtitles().empty() && description.subtitles(0).label().is_chosen_default();
}

// Returns whether the two tracks give the same bytes to an export.
bool HaveSameUnits(const Manifest& first, const Manifest& second) {
  return first.timeline.init_segment() == second.timeline.init_segment() &&
         first.unit_checksums == second.unit_checksums &&
         std::ranges::all_of(std::views::iota(UnitIndex{0}, first.unit_count()), [&](UnitIndex unit) {
           return first.timeline.GetStartTime(unit) == second.timeline.GetStartTime(unit);
         });
}

bool StartsWithBatch(const Manifest& manifest, const TrackBatch& batch, size_t track) {
  return manifest.timeline.init_segment() == batch.init_segments[track] &&
         std::ranges::all_of(batch.units, [&](const SplitUnit& unit) {
           return unit.index < manifest.unit_count() &&
                  manifest.unit_checksums[unit.index] == ComputeChecksum(unit.tracks[track].span());
         });
}

// The description has no times, because they shift with the first frame of each rendition.
proto::MediaDescription DescribeSubtitles(proto::SubtitleTrack track) {
  for (const proto::SubtitleCue& cue : track.cues())
    track.set_text_checksum(ComputeChecksum(AsBytes(cue.text()), track.text_checksum()));
  track.clear_cues();
  proto::MediaDescription description;
  description.set_format_version(kMediaDescriptionVersion);
  *description.add_subtitles() = std::move(track);
  return description;
}

}  // namespace

TrackUpload::TrackUpload(IngestAttempt& attempt, proto::TitleLocation base,
                         const std::map<uint32_t, Manifest>& base_manifests)
    : attempt_(attempt), title_(std::move(base)), base_track_count_(title_.title().tracks_size()) {
  for (const auto& [index, manifest] : base_manifests)
    known_tracks_[index] = {manifest, ParseMediaDescription(manifest)};
  // Of several chosen defaults, the last is in effect. A repeated one is then uploaded, so that the request can move
  // it.
  const auto is_chosen = [](const auto& known) { return IsChosenDefault(known.second.description); };
  if (std::ranges::count_if(known_tracks_, is_chosen) > 1) std::erase_if(known_tracks_, is_chosen);
}

Task<SplitSummary> TrackUpload::UploadSource(TrackReader& reader, std::string source_sha256) {
  auto pass = co_await UploadPass(reader, /*skips_known_audio=*/true);
  if (!pass) co_return ForwardError(pass);
  std::vector<std::optional<uint32_t>> known_indexes = FindKnownAudio(*pass);
  if (!std::ranges::equal(pass->writers, known_indexes, [](auto* writer, auto index) { return writer || index; })) {
    reader.Rewind();
    pass = co_await UploadPass(reader, /*skips_known_audio=*/false);
    if (!pass) co_return ForwardError(pass);
    known_indexes = FindKnownAudio(*pass);
  }

  const auto first_new_index = static_cast<uint32_t>(title_.title().tracks_size());
  QueueSubtitles(std::move(pass->summary.subtitles), pass->tracks.front().manifest.timeline.duration());
  proto::RenditionInfo rendition;
  rendition.set_source_sha256(!source_sha256.empty() ? source_sha256 : pass->summary.source.source_sha256);
  if (HasSourceWithOtherTimes(rendition.source_sha256(), pass->tracks.front())) co_return std::move(pass->summary);
  bool is_digest_valid = true;
  for (size_t track = 0; track < known_indexes.size(); ++track) {
    Manifest& manifest = pass->tracks[track].manifest;
    const std::optional<uint32_t> known = known_indexes[track];
    if (known) is_digest_valid &= HaveSameUnits(manifest, known_tracks_.at(*known).manifest);
    rendition.add_export_tracks(known ? *known : AddTrack(std::move(manifest), *pass->writers[track]));
  }
  if (IsAudio(pass->summary.tracks.front()) || rendition.export_tracks(0) < first_new_index)
    co_return std::move(pass->summary);

  SummarizeExport(title_.title(), pass->export_digest, rendition);
  if (!is_digest_valid) {
    auto measured = co_await preparations_.WaitForResult();
    if (measured) measured = co_await MeasureExport(attempt_.context(), title_, rendition);
    if (!measured) attempt_.RecordClusterFailure();
    if (!measured) co_return ForwardError(measured);
  }
  *title_.mutable_title()->add_renditions() = std::move(rendition);
  co_return std::move(pass->summary);
}

Task<TrackUpload::Pass> TrackUpload::UploadPass(TrackReader& reader, bool skips_known_audio) {
  Pass pass;
  std::optional<UnitPipeline> pipeline;
  ExportHasher hasher;
  for (bool has_ended = false; !has_ended;) {
    auto batch = co_await reader.ReadBatch();
    if (!batch) co_return ForwardError(batch);
    if (!batch->init_segments.empty()) {
      pipeline.reset();
      auto writers = co_await OpenWriters(*batch, skips_known_audio);
      if (!writers) co_return ForwardError(writers);
      pass.writers = std::move(*writers);
      hasher = ExportHasher();
      // The tracks have equal boundaries, so this is the order of the export.
      const auto hash_unit = [writer =
                                  ExportWriter(batch->init_segments, hasher.GetSink())](const SplitUnit& unit) mutable {
        Result<> written;
        for (size_t track = 0; written && track < unit.tracks.size(); ++track)
          written = writer.WriteUnit(track, unit.tracks[track]);
        return written;
      };
      pipeline.emplace(attempt_.context().loop, attempt_.grant().replicas(0), pass.writers, attempt_.on_written(),
                       hash_unit);
    }
    if (!pipeline) co_return MakeError(ErrorCode::kInvalidArgument, "the source has no units");
    has_ended = batch->summary.has_value();
    if (has_ended) pass.summary = std::move(*batch->summary);
    const auto added = co_await pipeline->AddBatch(std::move(batch->units));
    if (!added) co_return ForwardError(added);
  }
  auto manifests = co_await pipeline->FinishUpload();
  if (!manifests) co_return ForwardError(manifests);
  pass.export_digest = hasher.FinishDigest();
  for (auto description = pass.summary.tracks.begin(); Manifest & manifest : *manifests) {
    manifest.timeline.set_init_segment(description->movie_header());
    manifest.media_description = description->SerializeAsString();
    pass.tracks.push_back({std::move(manifest), *description++});
  }
  co_return pass;
}

Task<std::vector<ReplicaWriter*>> TrackUpload::OpenWriters(const TrackBatch& first_batch, bool skips_known_audio) {
  std::vector<size_t> sent_tracks;
  for (size_t track = 0; track < first_batch.init_segments.size(); ++track) {
    const auto is_repeated = [&](const KnownTrack& known) {
      return IsAudio(known.description) && StartsWithBatch(known.manifest, first_batch, track);
    };
    if (!skips_known_audio || std::ranges::none_of(known_tracks_ | std::views::values, is_repeated))
      sent_tracks.push_back(track);
  }
  const auto opened = co_await attempt_.OpenReplicas(sent_tracks.size());
  if (!opened) co_return opened;
  std::vector<ReplicaWriter*> writers(first_batch.init_segments.size());
  for (auto writer = opened->begin(); const size_t track : sent_tracks) writers[track] = *writer++;
  co_return writers;
}

bool TrackUpload::HasSourceWithOtherTimes(const std::string& source_sha256, const KnownTrack& video) const {
  return std::ranges::any_of(title_.title().renditions(), [&](const proto::RenditionInfo& rendition) {
    const auto known = known_tracks_.find(rendition.export_tracks(0));
    return rendition.source_sha256() == source_sha256 && known != known_tracks_.end() &&
           known->second.description.tracks(0).height() == video.description.tracks(0).height() &&
           known->second.manifest.media_description != video.manifest.media_description;
  });
}

std::vector<std::optional<uint32_t>> TrackUpload::FindKnownAudio(const Pass& pass) const {
  std::vector<std::optional<uint32_t>> indexes;
  for (const KnownTrack& track : pass.tracks) {
    const auto match = std::ranges::find_if(known_tracks_, [&](const auto& known) {
      return IsAudio(known.second.description) && std::ranges::count(indexes, std::optional(known.first)) == 0 &&
             IsSameAudio(known.second.description, track.description);
    });
    indexes.push_back(match == known_tracks_.end() ? std::nullopt : std::optional(match->first));
  }
  return indexes;
}

void TrackUpload::QueueSubtitles(std::vector<proto::SubtitleTrack> tracks, Duration duration) {
  constexpr Duration kMaxUnitDuration = 24h;
  std::multiset<std::string> known_keys;
  const auto add_key = [&](const proto::MediaDescription& description) {
    for (const proto::SubtitleTrack& track : description.subtitles()) known_keys.insert(track.SerializeAsString());
  };
  for (const KnownTrack& known : known_tracks_ | std::views::values) add_key(known.description);
  for (const QueuedSubtitles& queued : subtitles_) add_key(queued.description);
  for (const proto::SubtitleTrack& track : tracks) {
    proto::MediaDescription description = DescribeSubtitles(track);
    if (known_keys.extract(description.subtitles(0).SerializeAsString())) continue;
    subtitles_.push_back(
        {std::move(description),
         {Buffer::CopyFrom(AsBytes(track.SerializeAsString())), std::min(duration, kMaxUnitDuration)}});
  }
}

Task<> TrackUpload::UploadSubtitles(QueuedSubtitles subtitles, ReplicaWriter& writer, Manifest& manifest) {
  UnitPipeline pipeline(attempt_.context().loop, writer.replica(), {&writer}, [](size_t) {});
  const std::vector<SplitUnit> units = {{.duration = subtitles.unit.duration, .tracks = {subtitles.unit.data}}};
  auto added = co_await pipeline.AddBatch(units);
  if (!added) co_return added;
  auto manifests = co_await pipeline.FinishUpload();
  if (!manifests) co_return ForwardError(manifests);
  manifest = std::move(manifests->front());
  manifest.media_description = subtitles.description.SerializeAsString();
  co_return {};
}

Task<> TrackUpload::UploadStoredTrack(std::shared_ptr<UnitSource> source) {
  const auto writers = co_await attempt_.OpenReplicas(1);
  if (!writers) co_return ForwardError(writers);
  auto part = co_await UploadPart(attempt_.context().loop, std::move(source), *writers->front(), attempt_.on_written());
  if (!part) co_return ForwardError(part);
  AddTrack(std::move(part->manifest), *writers->front());
  co_return {};
}

uint32_t TrackUpload::AddTrack(Manifest manifest, ReplicaWriter& writer) {
  const proto::TitleInfo& title = title_.title();
  const ErasureScheme scheme = GetErasureScheme(writer.replica());
  proto::MediaDescription description = ParseMediaDescription(manifest);
  proto::TrackInfo info = SummarizeTrack(manifest, scheme);
  while (std::ranges::count(title.tracks() | std::views::drop(base_track_count_), info.track_id(),
                            &proto::TrackInfo::track_id) > 0) {
    description.set_repetition(description.repetition() + 1);
    manifest.media_description = description.SerializeAsString();
    info = SummarizeTrack(manifest, scheme);
  }
  const std::optional<uint32_t> base_index = FindTrackIndex(title, GetCurrentRevision(title), info.track_id());
  const uint32_t index = base_index.value_or(title.tracks_size());
  if (!base_index) added_tracks_.push_back(index);
  if (IsChosenDefault(description)) chosen_defaults_[info.kind()] = index;
  *title_.mutable_title()->add_tracks() = std::move(info);
  replica_ids_.push_back(writer.replica().replica_id());
  proto::ReplicaLocation& location = *title_.add_replicas() = writer.location();
  location.mutable_replica()->set_track(index);
  preparations_.AddTask(writer.PrepareReplica(manifest));
  if (IsAudio(description)) known_tracks_[index] = {std::move(manifest), std::move(description)};
  return index;
}

Task<> TrackUpload::FinishUpload() {
  const auto writers = co_await attempt_.OpenReplicas(subtitles_.size());
  if (!writers) co_return ForwardError(writers);
  std::vector<Manifest> manifests(subtitles_.size());
  TaskGroup uploads;
  for (size_t index = 0; index < manifests.size(); ++index)
    uploads.AddTask(UploadSubtitles(std::move(subtitles_[index]), *(*writers)[index], manifests[index]));
  auto uploaded = co_await uploads.WaitForResult();
  if (!uploaded) co_return uploaded;
  for (size_t index = 0; index < manifests.size(); ++index) AddTrack(std::move(manifests[index]), *(*writers)[index]);
  co_return co_await preparations_.WaitForResult();
}

std::vector<uint32_t> TrackUpload::ListNextTracks() const {
  const auto& base_tracks = GetCurrentRevision(title_.title()).tracks();
  std::vector<uint32_t> tracks(base_tracks.begin(), base_tracks.end());
  std::ranges::copy(added_tracks_, std::back_inserter(tracks));
  return tracks;
}

proto::PublishIngestRequest TrackUpload::MakePublishRequest() const {
  proto::PublishIngestRequest request;
  if (replica_ids_.empty()) return request;
  request.mutable_tracks()->Add(title_.title().tracks().begin() + base_track_count_, title_.title().tracks().end());
  request.mutable_track_replica_ids()->Add(replica_ids_.begin(), replica_ids_.end());
  *request.mutable_renditions() = title_.title().renditions();
  const std::vector<uint32_t> tracks = ListNextTracks();
  const auto get_info = [this](uint32_t track) -> auto& { return title_.title().tracks(static_cast<int>(track)); };
  for (const uint32_t chosen : chosen_defaults_ | std::views::values) {
    const auto is_other_default = [&](uint32_t track) {
      return track != chosen && get_info(track).kind() == get_info(chosen).kind() && get_info(track).is_default();
    };
    if (std::any_of(std::ranges::find(tracks, chosen), tracks.end(), is_other_default))
      request.add_moved_track_ids(get_info(chosen).track_id());
  }
  return request;
}

}  // namespace stripecast
