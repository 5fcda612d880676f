#include "base/sha256.h"
#include "ingest/upload/rendition_info.h"
#include "ingest/upload/track_info.h"
#include "ingest/upload/track_upload.h"
#include "ingest/upload/unit_pipeline.h"
#include "io/loop_tasks.h"
#include "protocol/auxiliary_kinds.h"

namespace stripecast {
namespace {

// RFC 8216 lets renditions differ by one segment.
constexpr Duration kMaxRenditionDurationDifference = 2s;

void WarnOfUnequalDurations(IngestResult& result) {
  const auto [shortest, longest] =
      std::ranges::minmax_element(result.title.renditions(), {}, &proto::RenditionInfo::duration_us);
  if (shortest == longest) return;
  const Duration difference(longest->duration_us() - shortest->duration_us());
  if (difference <= kMaxRenditionDurationDifference) return;
  result.warnings.push_back(fmt::format(
      "the renditions' durations differ by {:.0f} s, but players switch between them as encodes of one film",
      ToSeconds(difference)));
}

// Returns the digest that an upload of `source` would record as its source_sha256. It blocks.
Result<std::string> HashSource(UnitSource& source) {
  if (auto digest = source.HashSourceFile(); !digest || !digest->empty()) return digest;
  Sha256 hash;
  while (true) {
    const auto unit = source.ReadUnit();
    if (!unit) return ForwardError(unit);
    if (!*unit) break;
    hash.Update((*unit)->data.span());
  }
  const std::string source_sha256 = source.GetSummary().source_sha256;
  return source_sha256.empty() ? hash.FinishDigest() : source_sha256;
}

Result<std::string> HashSource(TrackSplitter& splitter) { return splitter.HashSourceFile(); }

template <typename Factory>
Task<std::vector<std::string>> HashEachSource(EventLoop& loop, const std::vector<Factory>& factories) {
  std::vector<std::string> digests;
  for (const Factory& factory : factories) {
    const auto hashing = ComputeOnWorker(loop, [factory] {
      const auto source = factory();
      return source ? HashSource(**source) : ForwardError(source);
    });
    const auto digest = co_await hashing;
    if (!digest) co_return ForwardError(digest);
    digests.push_back(*digest);
  }
  co_return digests;
}

// Returns whether `request` has the video and audio of the damaged `title`. It then loses the subtitles that `title`
// lacks, because a repair changes no revision.
bool ReduceToRepair(const proto::TitleInfo& title, proto::PublishIngestRequest& request) {
  const auto is_saved = [&](const proto::TrackInfo& track) {
    return std::ranges::count(title.tracks(), track.track_id(), &proto::TrackInfo::track_id) > 0;
  };
  for (const proto::TrackInfo& track : request.tracks()) {
    if (track.kind() != proto::TrackInfo::SUBTITLES && !is_saved(track)) return false;
  }
  for (int index = request.tracks_size() - 1; index >= 0; --index) {
    if (is_saved(request.tracks(index))) continue;
    request.mutable_tracks()->DeleteSubrange(index, 1);
    request.mutable_track_replica_ids()->ExtractSubrange(index, 1, nullptr);
  }
  return true;
}

// The renditions of an IngestRequest, interleaved or as tracks.
class SourceContent : public IngestContent {
 public:
  SourceContent(const TitleContext& context, const IngestRequest& request, bool stores_tracks)
      : context_(context), request_(request), stores_tracks_(stores_tracks) {}

  Task<> OpenSources(proto::BeginIngestRequest& request) override {
    sources_.clear();
    readers_.clear();
    request.set_rendition_count(stores_tracks_ ? request_.splitters.size() : request_.renditions.size());
    for (size_t index = 0; index < request.rendition_count(); ++index) {
      if (stores_tracks_) {
        SplitterReader& reader = readers_.emplace_back(context_.loop, request_.splitters[index]);
        auto opened = co_await reader.OpenSource(request);
        if (!opened) co_return opened;
        continue;
      }
      auto source = co_await ComputeOnWorker(context_.loop, request_.renditions[index]);
      if (!source) co_return ForwardError(source);
      request.set_estimated_bytes(request.estimated_bytes() + (*source)->EstimateLength());
      sources_.push_back(std::move(*source));
    }
    co_return {};
  }

  Task<std::vector<std::string>> HashSources() override {
    return stores_tracks_ ? HashEachSource(context_.loop, request_.splitters)
                          : HashEachSource(context_.loop, request_.renditions);
  }

  bool AdoptLayout(const proto::TitleInfo& title) override {
    if (request_.renditions.empty() || request_.splitters.empty() || std::exchange(has_adopted_layout_, true))
      return false;
    return std::exchange(stores_tracks_, HasTracks(title)) != HasTracks(title);
  }

  Task<proto::PublishIngestRequest> UploadReplicas(IngestAttempt& attempt) override {
    const auto upload = stores_tracks_ ? UploadTracks(attempt) : UploadRenditions(attempt);
    auto publish_request = co_await upload;
    if (!publish_request || !request_.check_sources) co_return publish_request;
    const Result<> checked = co_await ComputeOnWorker(context_.loop, request_.check_sources);
    if (!checked) co_return ForwardError(checked);
    co_return publish_request;
  }

 private:
  void AddWarnings(size_t rendition, const SourceSummary& summary, IngestResult& result) const {
    for (const std::string& warning : summary.warnings) {
      result.warnings.push_back(
          sources_.size() + readers_.size() == 1 ? warning : fmt::format("rendition {}: {}", rendition, warning));
    }
  }

  Task<proto::PublishIngestRequest> UploadTracks(IngestAttempt& attempt) {
    TrackUpload upload(attempt);
    for (size_t index = 0; index < readers_.size(); ++index) {
      const std::string digest = request_.master_sha256s.empty() ? "" : request_.master_sha256s[index];
      const auto summary = co_await upload.UploadSource(readers_[index], digest);
      if (!summary) co_return ForwardError(summary);
      AddWarnings(index, summary->source, attempt.result());
    }
    const auto finished = co_await upload.FinishUpload();
    if (!finished) co_return ForwardError(finished);
    proto::PublishIngestRequest request = upload.MakePublishRequest();
    const proto::TitleInfo& damaged = attempt.damaged_title().title();
    if (!HasTracks(damaged)) co_return request;
    attempt.result().has_saved_manifest = ReduceToRepair(damaged, request);
    // Another release may convert the same sources to other tracks. They replace the damaged ones unless one is lost.
    const auto count_subtitles = [](const auto& tracks) {
      return std::ranges::count(tracks, proto::TrackInfo::SUBTITLES, &proto::TrackInfo::kind);
    };
    if (!attempt.result().has_saved_manifest && GetCurrentRevision(damaged).revision() == 1 &&
        count_subtitles(damaged.tracks()) == 0 && ListAuxiliaryKinds(damaged).empty()) {
      request.set_superseded_version(damaged.version());
    }
    co_return request;
  }

  Task<proto::PublishIngestRequest> UploadRenditions(IngestAttempt& attempt) {
    proto::PublishIngestRequest request;
    request.set_superseded_version(attempt.damaged_title().title().version());
    if (request_.identity) *request.mutable_identity() = *request_.identity;
    for (uint32_t index = 0; index < sources_.size(); ++index) {
      const auto writers = co_await attempt.OpenReplicas(1);
      if (!writers) co_return ForwardError(writers);
      ReplicaWriter& writer = *writers->front();
      const ExportHasher hasher;
      const UnitPipeline::UnitObserver hash_unit = [sink = hasher.GetSink()](const SplitUnit& unit) {
        return sink(unit.tracks.front().span());
      };
      auto rendition =
          co_await UploadPart(context_.loop, std::move(sources_[index]), writer, attempt.on_written(), hash_unit);
      if (!rendition) co_return ForwardError(rendition);
      rendition->manifest.sha256 = hasher.FinishDigest().sha256;
      const auto keeps_subtitles = co_await ReconcileManifest(attempt, index, rendition->manifest);
      if (!*keeps_subtitles) request.clear_superseded_version();
      const auto prepared = co_await writer.PrepareReplica(rendition->manifest);
      if (!prepared) co_return ForwardError(prepared);

      const SourceSummary& summary = rendition->summary;
      proto::RenditionInfo& info = *request.add_renditions();
      info = SummarizeRendition(rendition->manifest, GetErasureScheme(writer.replica()));
      if (!summary.source_sha256.empty()) info.set_source_sha256(summary.source_sha256);
      AddWarnings(index, summary, attempt.result());
    }
    co_return request;
  }

  // Makes `manifest` that of the damaged title if their units are equal. Returns whether it then has all subtitles of
  // that rendition.
  Task<bool> ReconcileManifest(IngestAttempt& attempt, uint32_t index, Manifest& manifest) {
    const proto::TitleInfo& title = attempt.damaged_title().title();
    if (HasTracks(title) || std::cmp_greater_equal(index, title.renditions_size())) co_return false;
    if (ComputeSha256(AsBytes(manifest.Serialize())) == GetStorageInfo(title, index).manifest_sha256()) co_return true;
    StoredUnitReader reader(context_, attempt.damaged_title(), {index});
    const auto fetched = co_await reader.FetchManifests();
    if (!fetched) co_return false;
    const Manifest& saved = reader.manifests().front();
    if (saved.sha256 != manifest.sha256 || saved.unit_lengths != manifest.unit_lengths) {
      co_return request_.keeps_subtitles&& request_.keeps_subtitles(saved, manifest);
    }
    manifest = saved;
    attempt.result().has_saved_manifest = true;
    co_return true;
  }

  const TitleContext& context_;
  const IngestRequest& request_;
  bool stores_tracks_;
  bool has_adopted_layout_ = false;
  std::vector<std::shared_ptr<UnitSource>> sources_;
  std::deque<SplitterReader> readers_;
};

// The tracks of a backup, which keep their ids and exports.
class RestoredContent : public IngestContent {
 public:
  RestoredContent(const TitleContext& context, const IngestRequest& request)
      : context_(context), backup_(*request.stored_tracks), identity_(request.identity) {}

  Task<> OpenSources(proto::BeginIngestRequest& request) override {
    request.set_rendition_count(backup_.title.renditions_size());
    request.set_track_count(backup_.tracks.size());
    for (const uint32_t track : ListCurrentParts(backup_.title))
      request.set_estimated_bytes(request.estimated_bytes() + GetStorageInfo(backup_.title, track).data_bytes());
    co_return {};
  }

  Task<std::vector<std::string>> HashSources() override {
    std::vector<std::string> digests;
    for (const proto::RenditionInfo& rendition : backup_.title.renditions())
      digests.push_back(rendition.source_sha256());
    co_return digests;
  }

  Task<proto::PublishIngestRequest> UploadReplicas(IngestAttempt& attempt) override {
    TrackUpload upload(attempt);
    for (const UnitSourceFactory& factory : backup_.tracks) {
      auto source = co_await ComputeOnWorker(context_.loop, factory);
      if (!source) co_return ForwardError(source);
      const auto uploaded = co_await upload.UploadStoredTrack(std::move(*source));
      if (!uploaded) co_return ForwardError(uploaded);
    }
    const auto finished = co_await upload.FinishUpload();
    if (!finished) co_return ForwardError(finished);
    proto::PublishIngestRequest request = upload.MakePublishRequest();
    *request.mutable_renditions() = backup_.title.renditions();
    request.clear_moved_track_ids();  // The saved order already shows which default is in effect.
    if (identity_) *request.mutable_identity() = *identity_;
    // The request has no removed tracks, so its indexes differ.
    const std::vector<uint32_t> saved_indexes = ListCurrentParts(backup_.title);
    for (proto::RenditionInfo& rendition : *request.mutable_renditions()) {
      for (uint32_t& track : *rendition.mutable_export_tracks())
        track = std::ranges::find(saved_indexes, track) - saved_indexes.begin();
    }
    co_return request;
  }

 private:
  const TitleContext& context_;
  const StoredTracks& backup_;
  const std::optional<proto::TitleIdentity>& identity_;
};

}  // namespace

Task<IngestResult> RunIngest(const TitleContext& context, IngestRequest request) {
  bool stores_tracks = !request.splitters.empty();
  if (stores_tracks && request.stays_interleaved) {
    const auto decision =
        ComputeOnWorker(context.loop, [decide = request.stays_interleaved] { return Result<bool>(decide()); });
    const auto stays_interleaved = co_await decision;
    stores_tracks = !*stays_interleaved;
  }
  std::unique_ptr<IngestContent> content = std::make_unique<SourceContent>(context, request, stores_tracks);
  if (request.stored_tracks) content = std::make_unique<RestoredContent>(context, request);
  proto::BeginIngestRequest begin_request;
  begin_request.set_name(request.name);
  begin_request.set_replace(request.replace);
  auto result =
      co_await RunIngestAttempts(context, begin_request, *content, request.on_progress, request.prepare_publication);
  if (result && !result->was_already_saved) WarnOfUnequalDurations(*result);
  co_return result;
}

}  // namespace stripecast
