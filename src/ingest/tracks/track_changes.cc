// Adds tracks to a stored title, and removes them. Each change is based on one revision, and starts again if another
// client's change has come first.
#include "base/quote.h"
#include "ingest/tracks/added_tracks.h"
#include "ingest/upload/change_confirmation.h"
#include "ingest/upload/track_info.h"
#include "ingest/upload/track_upload.h"
#include "io/loop_tasks.h"
#include "media/rendition_media.h"
#include "media/timeline/segment_timing.h"
#include "protocol/title_tracks.h"

namespace stripecast {
namespace {

constexpr int kMaxChangeAttemptCount = 10;

// Returns the location of a title that has tracks.
Task<proto::TitleLocation> LocateTracks(const TitleContext& context, const std::string& name) {
  auto location = co_await CallAsync<proto::TitleLocation>(&CatalogApi::LocateTitle, context.catalog, name);
  if (!location || HasTracks(location->title())) co_return location;
  co_return MakeError(
      ErrorCode::kFailedPrecondition,
      "cannot change the tracks of {}: it is stored interleaved; run `stripecast titles convert` for it first",
      QuoteText(name));
}

// Calls `change` with the title's location, and again while it fails and the same version has a later revision.
template <typename T>
Task<T> RetryOnLaterRevision(const TitleContext& context, const std::string& name,
                             std::function<Task<T>(const proto::TitleLocation&)> change) {
  auto base = co_await LocateTracks(context, name);
  if (!base) co_return ForwardError(base);
  for (int attempt_count = 1;; ++attempt_count) {
    auto result = co_await change(*base);
    if (result || result.error().code == ErrorCode::kInvalidArgument || attempt_count == kMaxChangeAttemptCount)
      co_return result;
    auto current = co_await LocateTracks(context, name);
    if (!current || current->title().version() != base->title().version() ||
        GetCurrentRevision(current->title()).revision() == GetCurrentRevision(base->title()).revision()) {
      co_return result;
    }
    base = std::move(current);
  }
}

Result<Duration> MeasureEndTime(const proto::MediaDescription& description) {
  const auto media = RenditionMedia::Parse(description.SerializeAsString(), description.unit_offsets_size());
  if (!media) return ForwardError(media);
  return ConvertTicksToDuration(GetSegmentTime((*media)->GetTrack(0), description.unit_offsets_size()),
                                (*media)->GetMovieTrack(0).timescale);
}

// A title's audio may outlast its video, so an added track may end with either.
Result<> CheckDuration(const proto::MediaDescription& description, const BaseTimes& base, Duration video_end_time) {
  const Result<Duration> end_time = MeasureEndTime(description);
  if (!end_time) return ForwardError(end_time);
  const Duration title_end_time = base.unit_times.back();
  const Duration tolerance = std::max<Duration>(1s, title_end_time / 100);
  if (*end_time >= std::min(video_end_time, title_end_time) - tolerance && *end_time <= title_end_time + tolerance)
    return {};
  return MakeError(
      ErrorCode::kInvalidArgument,
      "its {} has a duration of {:.1f} s, but the title has {:.1f} s; they may differ by {:.1f} s, so check "
      "that it is of the same cut and frame rate",
      description.tracks(0).sample_rate() > 0 ? "audio" : "video", ToSeconds(*end_time), ToSeconds(title_end_time),
      ToSeconds(tolerance));
}

class AddedContent : public IngestContent {
 public:
  AddedContent(const TitleContext& context, const AddTracksRequest& request, const proto::TitleLocation& base)
      : context_(context), request_(request), base_(base) {}

  // A damaged track is left out, so that an equal one is uploaded and repairs it.
  Task<> FetchBaseManifests() {
    const uint32_t video =
        ListTracks(base_.title(), GetCurrentRevision(base_.title()), proto::TrackInfo::VIDEO).front();
    std::vector<uint32_t> tracks = ListCurrentParts(base_.title());
    std::erase_if(tracks, [&](uint32_t track) {
      return track != video && std::ranges::none_of(base_.replicas(), [&](const proto::ReplicaLocation& location) {
               return location.replica().track() == track && !location.is_damaged();
             });
    });
    auto manifests = co_await FetchManifests(context_, base_, tracks, MakeLocator(context_, request_.name));
    if (!manifests) co_return ForwardError(manifests);
    for (auto manifest = manifests->begin(); const uint32_t track : tracks) manifests_[track] = std::move(*manifest++);
    Result<BaseTimes> times = BaseTimes::Measure(manifests_.at(video));
    const Result<Duration> end_time =
        times ? MeasureEndTime(ParseMediaDescription(manifests_.at(video))) : ForwardError(times);
    if (!end_time) co_return ForwardError(end_time);
    times_ = std::move(*times);
    video_end_time_ = *end_time;
    co_return {};
  }

  Task<> OpenSources(proto::BeginIngestRequest& request) override {
    sources_.clear();
    readers_.clear();
    for (const AddedFile& file : request_.files) {
      const auto opening =
          ComputeOnWorker(context_.loop, [open = file.open_tracks, times = times_] { return open(times); });
      auto source = co_await opening;
      if (!source) co_return NameFile(file, source.error());
      for (const AuxiliaryTrack& track : source->auxiliary_tracks)
        request.set_estimated_bytes(request.estimated_bytes() + track.OpenUnits()->EstimateLength());
      for (const TrackSplitterFactory& factory : sources_.emplace_back(std::move(*source)).splitters) {
        SplitterReader& reader = readers_.emplace_back(context_.loop, factory);
        const auto opened = co_await reader.OpenSource(request);
        if (!opened) co_return NameFile(file, opened.error());
      }
    }
    request.set_track_count(std::max(request.track_count(), 1U));
    co_return {};
  }

  Task<proto::PublishIngestRequest> UploadReplicas(IngestAttempt& attempt) override {
    TrackUpload upload(attempt, base_, manifests_);
    auto reader = readers_.begin();
    std::map<int, const AuxiliaryTrack*> auxiliary_tracks;  // The last of each kind.
    for (size_t index = 0; index < sources_.size(); ++index) {
      const AddedFile& file = request_.files[index];
      std::vector<std::string> warnings = sources_[index].warnings;
      for (size_t count = sources_[index].splitters.size(); count > 0; --count) {
        const auto summary = co_await upload.UploadSource(*reader++);
        if (!summary) co_return NameFile(file, summary.error());
        // The audio of a rendition may be shorter than its video, as in any ingest.
        const bool has_video = summary->tracks.front().tracks(0).sample_rate() == 0;
        for (const auto& description : std::span(summary->tracks).first(has_video ? 1 : summary->tracks.size())) {
          const Result<> checked = CheckDuration(description, times_, video_end_time_);
          if (!checked) co_return NameFile(file, checked.error());
        }
        std::ranges::copy(summary->source.warnings, std::back_inserter(warnings));
      }
      for (const AuxiliaryTrack& track : sources_[index].auxiliary_tracks)
        auxiliary_tracks[track.description.auxiliary_case()] = &track;
      upload.QueueSubtitles(sources_[index].subtitles, times_.timeline.duration());
      for (const std::string& warning : warnings) attempt.result().warnings.push_back(file.name + ": " + warning);
    }
    for (const auto& entry : auxiliary_tracks) {
      const auto uploaded = co_await upload.UploadStoredTrack(entry.second->OpenUnits());
      if (!uploaded) co_return ForwardError(uploaded);
    }
    auto status = co_await upload.FinishUpload();
    if (!status) co_return ForwardError(status);
    if (!upload.MakePublishRequest().tracks().empty())
      status = co_await UpdateExports(context_, upload.title(), upload.ListNextTracks());
    if (!status) attempt.RecordClusterFailure();
    if (!status) co_return ForwardError(status);
    co_return upload.MakePublishRequest();
  }

 private:
  static std::unexpected<Error> NameFile(const AddedFile& file, const Error& error) {
    return MakeError(error.code, "cannot add {}: {}", file.name, error.message);
  }

  const TitleContext& context_;
  const AddTracksRequest& request_;
  const proto::TitleLocation& base_;
  std::map<uint32_t, Manifest> manifests_;
  BaseTimes times_;
  Duration video_end_time_{};
  std::vector<AddedTracks> sources_;  // One for each file.
  std::deque<SplitterReader> readers_;
};

Task<TrackChange> AddToRevision(const TitleContext& context, const AddTracksRequest& request,
                                const proto::TitleLocation& base) {
  if (request.expected_version != 0 && request.expected_version != base.title().version()) {
    co_return MakeError(ErrorCode::kFailedPrecondition, "{} has been replaced since version {}; repeat the command",
                        QuoteText(request.name), request.expected_version);
  }
  AddedContent content(context, request, base);
  const auto fetched = co_await content.FetchBaseManifests();
  if (!fetched) co_return ForwardError(fetched);
  proto::BeginIngestRequest begin_request;
  begin_request.set_name(request.name);
  begin_request.set_base_version(base.title().version());
  begin_request.set_base_track_revision(GetCurrentRevision(base.title()).revision());
  auto result = co_await RunIngestAttempts(context, begin_request, content, request.on_progress);
  if (!result) co_return ForwardError(result);
  if (!result->was_already_saved) co_return TrackChange{base.title(), result->title, result->warnings};
  const auto confirmed = co_await ConfirmTitle(context, base.title());
  if (!confirmed) co_return ForwardError(confirmed);
  co_return TrackChange{base.title(), base.title(), result->warnings};
}

Task<TrackChange> RemoveFromRevision(const TitleContext& context, const std::vector<uint64_t>& track_ids,
                                     const proto::TitleLocation& base) {
  const proto::TitleInfo& title = base.title();
  std::vector<uint32_t> tracks = ListCurrentParts(title);
  proto::RemoveTracksRequest request;
  request.set_base_version(title.version());
  request.set_base_track_revision(GetCurrentRevision(title).revision());
  for (const uint64_t id : track_ids) {
    if (std::ranges::count(title.tracks(), id, &proto::TrackInfo::track_id) == 0) {
      co_return MakeError(ErrorCode::kInvalidArgument, "{} has no track {:016x}; see `stripecast tracks list`",
                          QuoteText(title.name()), id);
    }
    const std::optional<uint32_t> index = FindTrackIndex(title, GetCurrentRevision(title), id);
    if (index && std::erase(tracks, *index) > 0) request.add_track_ids(id);
  }
  if (request.track_ids().empty()) {
    const auto confirmed = co_await ConfirmTitle(context, title);
    if (!confirmed) co_return ForwardError(confirmed);
    co_return TrackChange{title, title};
  }
  proto::TitleLocation next = base;
  const auto updated = co_await UpdateExports(context, next, tracks);
  if (!updated) co_return ForwardError(updated);
  if (next.title().renditions().empty()) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "cannot remove the last video track of {}; add another rendition first, or delete the title",
                        QuoteText(title.name()));
  }
  *request.mutable_renditions() = next.title().renditions();
  const auto remove_tracks = [&] {
    return CallAsync<proto::TitleInfo>(&CatalogApi::RemoveTracks, context.catalog, title.name(), request);
  };
  const auto changed = co_await SendAfterPreparedCopies(context, title.name(), remove_tracks);
  if (!changed) co_return ForwardError(changed);
  co_return TrackChange{title, *changed};
}

}  // namespace

Task<TrackChange> RunTrackAddition(const TitleContext& context, AddTracksRequest request) {
  const auto add_tracks = std::bind_front(AddToRevision, std::cref(context), std::cref(request));
  auto change = co_await RetryOnLaterRevision<TrackChange>(context, request.name, add_tracks);
  if (!change) co_return change;
  // The nodes have stored the change, so a failure of the wait does not undo it.
  const Result<bool> waited = co_await WaitForPreparedCopies(context, request.name);
  if (!waited)
    change->warnings.push_back("the tracks may not be in every prepared copy yet: " + waited.error().message);
  co_return change;
}

Task<TrackChange> RunTrackRemoval(const TitleContext& context, std::string name, std::vector<uint64_t> track_ids) {
  const auto remove_tracks = std::bind_front(RemoveFromRevision, std::cref(context), std::cref(track_ids));
  co_return co_await RetryOnLaterRevision<TrackChange>(context, name, remove_tracks);
}

}  // namespace stripecast
