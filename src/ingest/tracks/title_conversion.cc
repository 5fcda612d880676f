// Replaces an interleaved version by one with the same samples, unit times and source hashes, stored as tracks.
#include "base/quote.h"
#include "ingest/upload/change_confirmation.h"
#include "ingest/upload/track_upload.h"
#include "io/loop_tasks.h"
#include "media/rendition_media.h"
#include "media/tracks/omitted_streams.h"
#include "protocol/title_tracks.h"

namespace stripecast {
namespace {

// Yields the units that have been queued. An empty queue is the end.
class QueuedUnitSource : public UnitSource {
 public:
  QueuedUnitSource(std::shared_ptr<std::deque<SourceUnit>> queue, std::string source_sha256)
      : queue_(std::move(queue)), source_sha256_(std::move(source_sha256)) {}

  Result<std::optional<SourceUnit>> ReadUnit() override {
    if (queue_->empty()) return std::nullopt;
    SourceUnit unit = std::move(queue_->front());
    queue_->pop_front();
    return unit;
  }
  SourceSummary GetSummary() override { return {.source_sha256 = source_sha256_}; }
  [[nodiscard]] uint64_t EstimateLength() const override { return 0; }

 private:
  std::shared_ptr<std::deque<SourceUnit>> queue_;
  std::string source_sha256_;
};

// Splits the stored units of one rendition.
class StoredRenditionReader : public TrackReader {
 public:
  StoredRenditionReader(const TitleContext& context, const proto::TitleLocation& title, uint32_t rendition)
      : context_(context), title_(title), rendition_(rendition) {}

  Task<TrackBatch> ReadBatch() override {
    if (!units_) {
      const auto opened = co_await OpenSplitter();
      if (!opened) co_return ForwardError(opened);
    }
    const auto units = co_await units_->ReadBatch();
    if (!units) co_return ForwardError(units);
    const Timeline& timeline = units_->manifests().front().timeline;
    for (const auto& [position, data] : *units)
      queue_->push_back({data, timeline.GetDuration(position.unit), timeline.StartsOnKeyframe(position.unit)});
    const auto read =
        ComputeOnWorker(context_.loop, [splitter = splitter_, count = std::max<size_t>(units->size(), 1)] {
          return ReadTrackBatch(*splitter, SIZE_MAX, count);
        });
    co_return co_await read;
  }

  void Rewind() override { units_.reset(); }

 private:
  Task<> OpenSplitter() {
    units_.emplace(context_, title_, std::vector{rendition_}, MakeLocator(context_, title_.title().name()));
    auto fetched = co_await units_->FetchManifests();
    if (!fetched) co_return fetched;
    const Manifest& manifest = units_->manifests().front();
    queue_ = std::make_shared<std::deque<SourceUnit>>();
    auto splitter = TrackSplitter::OpenStoredUnits(
        std::make_unique<QueuedUnitSource>(queue_, GetStorageInfo(title_.title(), rendition_).source_sha256()),
        manifest.media_description, manifest.unit_count());
    if (!splitter) co_return ForwardError(splitter);
    splitter_ = std::move(*splitter);
    co_return {};
  }

  const TitleContext& context_;
  const proto::TitleLocation& title_;
  uint32_t rendition_;
  std::optional<StoredUnitReader> units_;
  std::shared_ptr<std::deque<SourceUnit>> queue_;
  std::shared_ptr<TrackSplitter> splitter_;
};

class ConvertedContent : public IngestContent {
 public:
  ConvertedContent(const TitleContext& context, const proto::TitleLocation& title) : context_(context), title_(title) {}

  Task<> OpenSources(proto::BeginIngestRequest& request) override {
    request.set_rendition_count(title_.title().renditions_size());
    request.set_track_count(request.rendition_count());
    for (const proto::RenditionInfo& rendition : title_.title().renditions())
      request.set_estimated_bytes(request.estimated_bytes() + rendition.data_bytes());
    co_return {};
  }

  Task<proto::PublishIngestRequest> UploadReplicas(IngestAttempt& attempt) override {
    TrackUpload upload(attempt);
    for (const uint32_t rendition : ListCurrentParts(title_.title())) {
      StoredRenditionReader reader(context_, title_, rendition);
      const auto uploaded = co_await upload.UploadSource(reader);
      if (!uploaded) co_return ForwardError(uploaded);
    }
    const auto finished = co_await upload.FinishUpload();
    if (!finished) co_return ForwardError(finished);
    co_return upload.MakePublishRequest();
  }

 private:
  const TitleContext& context_;
  const proto::TitleLocation& title_;
};

// Returns a phrase for each stream that the units of a rendition have and its media description lacks.
Task<std::vector<std::string>> FindOmittedStreams(const TitleContext& context, const proto::TitleLocation& title,
                                                  uint32_t rendition) {
  StoredUnitReader reader(context, title, {rendition}, MakeLocator(context, title.title().name()));
  const auto fetched = co_await reader.FetchManifests();
  if (!fetched) co_return ForwardError(fetched);
  const Manifest& manifest = reader.manifests().front();
  const auto media = RenditionMedia::Parse(manifest.media_description, manifest.unit_count());
  if (!media) co_return ForwardError(media);
  const auto scanner = std::make_shared<OmittedStreamScanner>((*media)->description());
  while (scanner->NeedsUnits()) {
    const auto units = co_await reader.ReadBatch();
    if (!units) co_return ForwardError(units);
    if (units->empty()) break;
    for (const StoredUnit& unit : *units) scanner->AddUnit(unit.data.span());
  }
  const auto probe = ComputeOnWorker(context.loop, [scanner] { return scanner->ListStreams(); });
  co_return co_await probe;
}

}  // namespace

Task<TrackChange> RunConversion(const TitleContext& context, ConvertRequest request) {
  const StoredUnitReader::Locator locate = MakeLocator(context, request.name);
  const auto location = co_await locate();
  if (!location) co_return ForwardError(location);
  const proto::TitleInfo& title = location->title();
  if (HasTracks(title)) {
    const auto confirmed = co_await ConfirmTitle(context, title);
    if (!confirmed) co_return ForwardError(confirmed);
    co_return TrackChange{title, title};
  }

  std::vector<std::string> warnings;
  for (const uint32_t rendition : ListCurrentParts(title)) {
    // A remuxed rendition has only the streams of its description.
    if (GetStorageInfo(title, rendition).sha256() != GetStorageInfo(title, rendition).source_sha256()) continue;
    const auto streams = co_await FindOmittedStreams(context, *location, rendition);
    if (!streams) co_return ForwardError(streams);
    if (streams->empty()) continue;
    const std::string loss = fmt::format("{} of rendition {}", fmt::join(*streams, " and "), rendition);
    if (!request.allows_loss) {
      co_return MakeError(ErrorCode::kFailedPrecondition,
                          "tracks cannot hold {}, which only an export has; export the title, then pass --allow-loss",
                          loss);
    }
    warnings.push_back("the conversion has left out " + loss);
  }

  ConvertedContent content(context, *location);
  proto::BeginIngestRequest begin_request;
  begin_request.set_name(request.name);
  begin_request.set_replace(true);
  begin_request.set_base_version(title.version());
  const auto result = co_await RunIngestAttempts(context, begin_request, content, request.on_progress);
  if (result) co_return TrackChange{title, result->title, std::move(warnings)};
  // A publish whose response was lost, or another client, may have converted the title.
  const auto current = co_await locate();
  constexpr auto kGetSource = &proto::RenditionInfo::source_sha256;
  if (current && HasTracks(current->title()) &&
      std::ranges::equal(current->title().renditions(), title.renditions(), {}, kGetSource, kGetSource)) {
    const auto confirmed = co_await ConfirmTitle(context, current->title());
    if (!confirmed) co_return ForwardError(confirmed);
    co_return TrackChange{title, current->title(), std::move(warnings)};
  }
  co_return ForwardError(result);
}

}  // namespace stripecast
