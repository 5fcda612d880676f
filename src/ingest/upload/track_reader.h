#pragma once

#include "base/task.h"
#include "ingest/title_client.h"
#include "media/tracks/track_splitter.h"
#include "protocol/catalog_api.pb.h"

namespace stripecast {

// Consecutive units of one pass of a TrackSplitter.
struct TrackBatch {
  std::vector<SplitUnit> units;
  std::vector<std::string> init_segments;  // Set if `units` starts a pass.
  std::optional<SplitSummary> summary;     // Set in the last batch.
};

// Reads at most `max_unit_count` units, and fewer if they have `min_bytes` or the source ends. It blocks.
Result<TrackBatch> ReadTrackBatch(TrackSplitter& splitter, size_t min_bytes, size_t max_unit_count);

// The tracks of one source, without blocking the loop. One call at a time.
class TrackReader {
 public:
  virtual ~TrackReader() = default;

  virtual Task<TrackBatch> ReadBatch() = 0;
  // Makes the next batch start a new pass.
  virtual void Rewind() = 0;
};

// Runs a splitter on the workers of a loop.
class SplitterReader : public TrackReader {
 public:
  SplitterReader(EventLoop& loop, TrackSplitterFactory factory) : loop_(loop), factory_(std::move(factory)) {}

  // Optional. It opens the source, and adds its estimates to `request`, which may have those of other sources.
  Task<> OpenSource(proto::BeginIngestRequest& request);

  Task<TrackBatch> ReadBatch() override;
  void Rewind() override { splitter_.reset(); }

 private:
  Task<> OpenSplitter();

  EventLoop& loop_;
  TrackSplitterFactory factory_;
  std::shared_ptr<TrackSplitter> splitter_;
};

}  // namespace stripecast
