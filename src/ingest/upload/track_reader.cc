#include "ingest/upload/track_reader.h"

#include "ingest/upload/unit_pipeline.h"
#include "io/loop_tasks.h"

namespace stripecast {

Result<TrackBatch> ReadTrackBatch(TrackSplitter& splitter, size_t min_bytes, size_t max_unit_count) {
  TrackBatch batch;
  for (size_t length = 0; length < min_bytes && batch.units.size() < max_unit_count;) {
    Result<std::optional<SplitUnit>> unit = splitter.ReadUnit();
    if (!unit) return ForwardError(unit);
    if (!*unit) {
      batch.summary = splitter.GetSummary();
      break;
    }
    if ((*unit)->index == 0) batch = {.init_segments = splitter.GetInitSegments()};
    for (const Buffer& data : (*unit)->tracks) length += data.size();
    batch.units.push_back(std::move(**unit));
  }
  return batch;
}

Task<> SplitterReader::OpenSplitter() {
  if (splitter_) co_return {};
  auto splitter = co_await ComputeOnWorker(loop_, factory_);
  if (!splitter) co_return ForwardError(splitter);
  splitter_ = std::move(*splitter);
  co_return {};
}

Task<> SplitterReader::OpenSource(proto::BeginIngestRequest& request) {
  auto opened = co_await OpenSplitter();
  if (!opened) co_return opened;
  request.set_estimated_bytes(request.estimated_bytes() + splitter_->EstimateLength());
  // Later sources mostly repeat the audio of the first.
  request.set_track_count(request.track_count() == 0 ? splitter_->EstimateTrackCount() : request.track_count() + 1);
  co_return {};
}

Task<TrackBatch> SplitterReader::ReadBatch() {
  const auto opened = co_await OpenSplitter();
  if (!opened) co_return ForwardError(opened);
  const auto read = ComputeOnWorker(loop_, [splitter = splitter_] {
    return ReadTrackBatch(*splitter, kMinUploadBatchBytes, kMaxUploadBatchUnitCount);
  });
  auto batch = co_await read;
  if (batch && batch->summary) splitter_.reset();  // Frees its memory while later sources are read.
  co_return batch;
}

}  // namespace stripecast
