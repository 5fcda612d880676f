#include "ingest/upload/rendition_upload.h"

#include "base/sha256.h"
#include "ingest/worker_sequence.h"
#include "io/loop_tasks.h"
#include "io/semaphore.h"
#include "protocol/group_config.h"

namespace stripecast {
namespace {

constexpr size_t kMinBatchBytes = size_t{3} << 20;
constexpr size_t kMaxBatchUnitCount = 8192;
// The source bytes that have been read and not yet acknowledged.
constexpr size_t kWindowBytes = size_t{40} << 20;

struct Batch {
  std::vector<SourceUnit> units;
  size_t length = 0;
  std::optional<SourceSummary> summary;  // Set in the last batch.
  std::vector<SlotPieces> slots;
};

Task<std::shared_ptr<Batch>> ReadBatch(EventLoop& loop, const std::shared_ptr<UnitSource>& source) {
  return ComputeOnWorker(loop, [source]() -> Result<std::shared_ptr<Batch>> {
    auto batch = std::make_shared<Batch>();
    while (batch->length < kMinBatchBytes && batch->units.size() < kMaxBatchUnitCount) {
      auto unit = source->ReadUnit();
      if (!unit) return ForwardError(unit);
      if (!*unit) {
        batch->summary = source->GetSummary();
        break;
      }
      batch->length += (*unit)->data.size();
      batch->units.push_back(std::move(**unit));
    }
    return batch;
  });
}

// The stages that follow reading. Their state is shared with the workers, which may outlive the pipeline.
class Pipeline {
 public:
  Pipeline(EventLoop& loop, ReplicaWriter& writer, const std::function<void(size_t)>& on_written)
      : writer_(writer),
        on_written_(on_written),
        encoder_(std::make_shared<StripeEncoder>(GetErasureScheme(writer.replica()), writer.replica().seed())),
        hashing_stage_(loop),
        encoding_stage_(loop) {}

  Task<> ProcessBatch(std::shared_ptr<Batch> batch, [[maybe_unused]] Permit permit) {
    const auto hashing = HashBatch(batch);
    auto written = co_await EncodeBatch(batch);
    if (written) written = co_await writer_.WritePieces(batch->slots);
    if (!written) co_return written;
    on_written_(batch->length);
    co_return co_await hashing;
  }

  // Call after every batch has been processed.
  Manifest TakeManifest() {
    encoder_->manifest().sha256 = hash_->FinishDigest();
    return std::move(encoder_->manifest());
  }

 private:
  Task<> HashBatch(const std::shared_ptr<Batch>& batch) {
    return hashing_stage_.RunJob([hash = hash_, batch]() -> Result<> {
      for (const SourceUnit& unit : batch->units) hash->Update(unit.data.span());
      return {};
    });
  }

  Task<> EncodeBatch(const std::shared_ptr<Batch>& batch) {
    return encoding_stage_.RunJob([encoder = encoder_, batch]() -> Result<> {
      for (const SourceUnit& unit : batch->units) {
        if (auto added = encoder->AddUnit(unit); !added) return added;
      }
      if (batch->summary) encoder->FinishStripe();
      batch->slots = encoder->TakePieces();
      return {};
    });
  }

  ReplicaWriter& writer_;
  const std::function<void(size_t)>& on_written_;
  std::shared_ptr<Sha256> hash_ = std::make_shared<Sha256>();
  std::shared_ptr<StripeEncoder> encoder_;
  WorkerSequence hashing_stage_;
  WorkerSequence encoding_stage_;
};

}  // namespace

Task<UploadedRendition> UploadRendition(EventLoop& loop, std::shared_ptr<UnitSource> source, ReplicaWriter& writer,
                                        const std::function<void(size_t)>& on_written) {
  Pipeline pipeline(loop, writer, on_written);
  Semaphore window(loop, kWindowBytes);
  TaskGroup batches;
  std::optional<SourceSummary> summary;
  while (!summary && !batches.HasFailed()) {
    const auto batch = co_await ReadBatch(loop, source);
    if (!batch) co_return ForwardError(batch);
    summary = (*batch)->summary;
    auto permit = co_await window.Acquire((*batch)->length);
    batches.AddTask(pipeline.ProcessBatch(*batch, std::move(*permit)));
  }
  const auto processed = co_await batches.WaitForResult();
  if (!processed) co_return ForwardError(processed);

  UploadedRendition rendition{pipeline.TakeManifest(), std::move(*summary)};
  if (rendition.manifest.unit_count() == 0) co_return MakeError(ErrorCode::kInvalidArgument, "the source has no units");
  rendition.manifest.timeline.set_init_segment(rendition.summary.init_segment);
  rendition.manifest.media_description = rendition.summary.media_description;
  co_return rendition;
}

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

}  // namespace stripecast
