#pragma once

#include <deque>

#include "ingest/upload/replica_writer.h"
#include "ingest/worker_sequence.h"
#include "io/semaphore.h"
#include "media/tracks/track_splitter.h"

namespace stripecast {

// The bytes and the units after which a source ends a batch.
constexpr size_t kMinUploadBatchBytes = size_t{3} << 20;
constexpr size_t kMaxUploadBatchUnitCount = 8192;

// Uploads the parts that one source yields together, through concurrent stages: the caller's hash, checksums with
// parity, and sending. A part is a track, or an interleaved rendition.
class UnitPipeline {
 public:
  // A further stage. It runs on a worker, and receives the units in order.
  using UnitObserver = std::function<Result<>(const SplitUnit&)>;

  // `writers` has an entry for each part, which is null if it only gets a manifest. `replica` has
  // their stripe layout. `on_written` receives the length of each batch that is finished.
  UnitPipeline(EventLoop& loop, const proto::ReplicaInfo& replica, std::vector<ReplicaWriter*> writers,
               std::function<void(size_t)> on_written, UnitObserver observe_unit = nullptr);

  // Waits until the window has room for `units`. Fails if an earlier batch has. One call at a time.
  Task<> AddBatch(std::vector<SplitUnit> units);
  // Returns the manifest of each part, without its init segment and media description, when the nodes have all pieces.
  // Its `sha256` is that of a track, which covers the units' checksums.
  Task<std::vector<Manifest>> FinishUpload();

 private:
  struct Batch;
  struct PartState;

  Task<> ProcessBatch(std::shared_ptr<Batch> batch, Permit permit);
  Task<> ObserveBatch(const std::shared_ptr<Batch>& batch);
  Task<> EncodeBatch(const std::shared_ptr<Batch>& batch);

  std::vector<ReplicaWriter*> writers_;
  std::function<void(size_t)> on_written_;
  // Shared with the workers, which may outlive the pipeline.
  std::shared_ptr<std::deque<PartState>> states_;
  std::shared_ptr<UnitObserver> observe_unit_;
  Semaphore window_;
  WorkerSequence observing_stage_;
  WorkerSequence encoding_stage_;
  TaskGroup batches_;
};

struct UploadedPart {
  Manifest manifest;
  SourceSummary summary;
};

// Uploads `source` as one part, with the source's init segment and media description.
Task<UploadedPart> UploadPart(EventLoop& loop, std::shared_ptr<UnitSource> source, ReplicaWriter& writer,
                              std::function<void(size_t)> on_written,
                              UnitPipeline::UnitObserver observe_unit = nullptr);

}  // namespace stripecast
