#include "ingest/upload/unit_pipeline.h"

#include "base/sha256.h"
#include "io/loop_tasks.h"
#include "media/mp4/box.h"
#include "protocol/group_config.h"

namespace stripecast {
namespace {

// The source bytes that have been read and not yet acknowledged.
constexpr size_t kWindowBytes = size_t{40} << 20;
// The units of an audio track are small, so they wait for later batches instead of costing a request each.
constexpr size_t kMinWriteBytes = size_t{512} << 10;

std::string HashUnitChecksums(const Manifest& manifest) {
  BoxWriter writer;
  for (const Checksum checksum : manifest.unit_checksums) writer.WriteInteger(checksum, sizeof(checksum));
  return ComputeSha256(AsBytes(writer.bytes()));
}

struct SourceBatch {
  std::vector<SplitUnit> units;
  std::optional<SourceSummary> summary;  // Set in the last batch.
};

Task<SourceBatch> ReadBatch(EventLoop& loop, const std::shared_ptr<UnitSource>& source) {
  return ComputeOnWorker(loop, [source]() -> Result<SourceBatch> {
    SourceBatch batch;
    for (size_t length = 0; length < kMinUploadBatchBytes && batch.units.size() < kMaxUploadBatchUnitCount;) {
      const auto unit = source->ReadUnit();
      if (!unit) return ForwardError(unit);
      if (!*unit) {
        batch.summary = source->GetSummary();
        break;
      }
      const auto& [data, duration, starts_on_keyframe] = **unit;
      length += data.size();
      batch.units.push_back({.duration = duration, .starts_on_keyframe = starts_on_keyframe, .tracks = {data}});
    }
    return batch;
  });
}

}  // namespace

struct UnitPipeline::Batch {
  std::vector<SplitUnit> units;  // Empty in the last batch.
  size_t length = 0;
  std::vector<std::vector<SlotPieces>> pieces;  // By part.
};

struct UnitPipeline::PartState {
  explicit PartState(const proto::ReplicaInfo& replica) : encoder(GetErasureScheme(replica), replica.seed()) {}

  StripeEncoder encoder;
  size_t unsent_bytes = 0;
};

UnitPipeline::UnitPipeline(EventLoop& loop, const proto::ReplicaInfo& replica, std::vector<ReplicaWriter*> writers,
                           std::function<void(size_t)> on_written, UnitObserver observe_unit)
    : writers_(std::move(writers)),
      on_written_(std::move(on_written)),
      states_(std::make_shared<std::deque<PartState>>()),
      observe_unit_(std::make_shared<UnitObserver>(std::move(observe_unit))),
      window_(loop, kWindowBytes),
      observing_stage_(loop),
      encoding_stage_(loop) {
  while (states_->size() < writers_.size()) states_->emplace_back(replica);
}

Task<> UnitPipeline::AddBatch(std::vector<SplitUnit> units) {
  if (units.empty()) co_return {};
  const auto batch = std::make_shared<Batch>(std::move(units));
  for (const SplitUnit& unit : batch->units) {
    for (const Buffer& data : unit.tracks) batch->length += data.size();
  }
  auto permit = co_await window_.Acquire(batch->length);
  batches_.AddTask(ProcessBatch(batch, std::move(*permit)));
  if (batches_.HasFailed()) co_return co_await batches_.WaitForResult();
  co_return {};
}

Task<std::vector<Manifest>> UnitPipeline::FinishUpload() {
  batches_.AddTask(ProcessBatch(std::make_shared<Batch>(), nullptr));
  const auto processed = co_await batches_.WaitForResult();
  if (!processed) co_return ForwardError(processed);
  std::vector<Manifest> manifests;
  for (PartState& state : *states_) {
    Manifest& manifest = manifests.emplace_back(std::move(state.encoder.manifest()));
    if (manifest.unit_count() == 0) co_return MakeError(ErrorCode::kInvalidArgument, "the source has no units");
    manifest.sha256 = HashUnitChecksums(manifest);
  }
  co_return manifests;
}

Task<> UnitPipeline::ProcessBatch(std::shared_ptr<Batch> batch, [[maybe_unused]] Permit permit) {
  TaskGroup steps;
  if (!batch->units.empty() && *observe_unit_) steps.AddTask(ObserveBatch(batch));
  auto status = co_await EncodeBatch(batch);
  if (!status) co_return status;
  for (size_t part = 0; part < writers_.size(); ++part) {
    if (writers_[part] != nullptr) steps.AddTask(writers_[part]->WritePieces(batch->pieces[part]));
  }
  status = co_await steps.WaitForResult();
  if (status && batch->length > 0) on_written_(batch->length);
  co_return status;
}

Task<> UnitPipeline::ObserveBatch(const std::shared_ptr<Batch>& batch) {
  return observing_stage_.RunJob([observe_unit = observe_unit_, batch]() -> Result<> {
    for (const SplitUnit& unit : batch->units) {
      if (auto observed = (*observe_unit)(unit); !observed) return observed;
    }
    return {};
  });
}

Task<> UnitPipeline::EncodeBatch(const std::shared_ptr<Batch>& batch) {
  return encoding_stage_.RunJob([states = states_, batch]() -> Result<> {
    batch->pieces.resize(states->size());
    for (size_t part = 0; part < states->size(); ++part) {
      PartState& state = (*states)[part];
      for (const SplitUnit& unit : batch->units) {
        auto added = state.encoder.AddUnit({unit.tracks[part], unit.duration, unit.starts_on_keyframe});
        if (!added) return added;
        state.unsent_bytes += unit.tracks[part].size();
      }
      if (batch->units.empty()) state.encoder.FinishStripe();
      if (!batch->units.empty() && state.unsent_bytes < kMinWriteBytes) continue;
      batch->pieces[part] = state.encoder.TakePieces();
      state.unsent_bytes = 0;
    }
    return {};
  });
}

Task<UploadedPart> UploadPart(EventLoop& loop, std::shared_ptr<UnitSource> source, ReplicaWriter& writer,
                              std::function<void(size_t)> on_written, UnitPipeline::UnitObserver observe_unit) {
  UnitPipeline pipeline(loop, writer.replica(), {&writer}, std::move(on_written), std::move(observe_unit));
  std::optional<SourceSummary> summary;
  while (!summary) {
    auto batch = co_await ReadBatch(loop, source);
    if (!batch) co_return ForwardError(batch);
    summary = std::move(batch->summary);
    const auto added = co_await pipeline.AddBatch(std::move(batch->units));
    if (!added) co_return ForwardError(added);
  }
  auto manifests = co_await pipeline.FinishUpload();
  if (!manifests) co_return ForwardError(manifests);
  UploadedPart part{std::move(manifests->front()), std::move(*summary)};
  part.manifest.timeline.set_init_segment(part.summary.init_segment);
  part.manifest.media_description = part.summary.media_description;
  co_return part;
}

}  // namespace stripecast
