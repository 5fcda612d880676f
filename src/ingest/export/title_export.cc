#include "base/quote.h"
#include "ingest/export/orphaned_replica_reader.h"
#include "ingest/title_operations.h"
#include "ingest/worker_sequence.h"
#include "io/loop_tasks.h"
#include "io/semaphore.h"
#include "protocol/replica_reader.h"

namespace stripecast {
namespace {

constexpr size_t kMinBatchBytes = size_t{1} << 20;
constexpr size_t kWindowBytes = size_t{48} << 20;
// Reads that queue for longer would approach their timeout on a slow link or behind other exports.
constexpr Duration kTargetReadLatency = 4s;
constexpr size_t kInitialReadBytes = 2 * kMinBatchBytes;
// Consecutive rounds over all replicas in which no unit was exported.
constexpr int kMaxFailedRoundCount = 3;
constexpr Duration kRetryDelay = 1s;

Task<proto::TitleLocation> LocateTitle(const TitleContext& context, const ExportRequest& request) {
  if (request.is_orphaned) return LocateOrphanedTitle(context, request.name);
  return CallAsync<proto::TitleLocation>(&CatalogApi::LocateTitle, context.catalog, request.name);
}

// Exports one rendition. After a failure it continues at the same unit, from another replica or with new slot
// assignments.
class Export {
 public:
  Export(const TitleContext& context, const ExportRequest& request, const proto::TitleInfo& title, uint32_t index)
      : context_(context),
        request_(request),
        title_(title),
        index_(index),
        rendition_(title.renditions(static_cast<int>(index))),
        sink_(std::make_shared<UnitSink>(request.sink)),
        window_(context.loop, kWindowBytes),
        read_window_(context.loop, kWindowBytes),
        sink_stage_(context.loop) {}

  Task<> RunRounds(proto::TitleLocation title) {
    Result<> status;
    for (int failed_round_count = 0;;) {
      const UnitIndex first_unit = next_unit_;
      status = MakeError(ErrorCode::kUnavailable, "rendition {} has no replica", index_);
      for (const proto::ReplicaLocation& location : title.replicas()) {
        if (!status && location.replica().rendition() == index_ && IsValidLocation(location)) {
          status = co_await ReadReplica(location);
        }
      }
      failed_round_count = next_unit_ == first_unit ? failed_round_count + 1 : 1;
      if (status || failed_round_count == kMaxFailedRoundCount) break;

      co_await SleepFor(context_.loop, kRetryDelay);
      const auto current = co_await LocateTitle(context_, request_);
      if (current && current->title().version() == title.title().version()) title = *current;
    }
    // kNotFound would say that the title does not exist, although only a replica has been erased.
    if (!status && status.error().code == ErrorCode::kNotFound) {
      status = MakeError(ErrorCode::kUnavailable, "version {} may have been replaced or deleted during the export: {}",
                         title_.version(), status.error().message);
    }
    co_return co_await FinishWrites(status);
  }

  Task<> RunOnce(const proto::ReplicaLocation& location) {
    const Result<> status = co_await ReadReplica(location);
    co_return co_await FinishWrites(status);
  }

 private:
  // The sink must be idle before the caller learns of a failure.
  Task<> FinishWrites(Result<> status) {
    const auto written = co_await writes_.WaitForResult();
    co_return written ? status : written;
  }

  // Passes units to the sink until the end of the rendition or until the sink has failed.
  Task<> ReadReplica(const proto::ReplicaLocation& location) {
    if (location.group().has_file_retention()) return ReadUnits(OrphanedReplicaReader(context_.nodes, location));
    return ReadUnits(ReplicaReader(context_.loop, context_.nodes, location));
  }

  template <typename Reader>
  Task<> ReadUnits(Reader reader) {
    const auto manifest_bytes = co_await reader.FetchManifest(rendition_.manifest_sha256());
    if (!manifest_bytes) co_return ForwardError(manifest_bytes);
    const auto manifest = Manifest::Parse(manifest_bytes->span());
    if (!manifest) co_return ForwardError(manifest);
    if (request_.on_manifest && !std::exchange(has_reported_manifest_, true)) {
      const std::string header = request_.on_manifest(title_, index_, *manifest);
      if (!header.empty())
        writes_.AddTask(sink_stage_.RunJob([sink = sink_, header] { return (*sink)(AsBytes(header)); }));
    }
    if (!request_.sink) co_return {};

    Semaphore order_lock(context_.loop, 1);
    TaskGroup batches;
    for (UnitIndex unit = next_unit_; unit < manifest->unit_count() && !batches.HasFailed() && !writes_.HasFailed();) {
      std::vector<PieceId> pieces;
      size_t length = 0;
      for (; unit < manifest->unit_count() && length < kMinBatchBytes && pieces.size() < kMaxReadPieceCount; ++unit) {
        pieces.push_back(PieceId::ForUnit(unit));
        length += manifest->unit_lengths[unit];
      }
      length = std::max(length, kMinBatchBytes);
      auto permit = co_await window_.Acquire(length);
      auto read_permit = co_await read_window_.Acquire(length * kWindowBytes / max_read_bytes_);
      auto read = ReadBatch(reader.ReadPieces(*manifest, pieces), length, std::move(*read_permit));
      batches.AddTask(ForwardBatch(pieces.front().index, std::move(read), order_lock, std::move(*permit)));
    }
    co_return co_await batches.WaitForResult();
  }

  // Doubles the bytes in flight in each round of fast reads, and lowers them to what arrives in the target latency.
  Task<std::vector<Buffer>> ReadBatch(Task<std::vector<Buffer>> read, size_t length, Permit permit) {
    const TimePoint start_time = context_.loop.Now();
    const size_t start_read_bytes = max_read_bytes_;
    auto units = co_await read;
    permit.reset();
    const Duration latency = context_.loop.Now() - start_time;
    max_read_bytes_ = latency < kTargetReadLatency
                          ? max_read_bytes_ + length
                          : std::min<size_t>(max_read_bytes_, start_read_bytes * kTargetReadLatency / latency);
    max_read_bytes_ = std::clamp(max_read_bytes_, kMinBatchBytes, kWindowBytes);
    co_return units;
  }

  Task<> ForwardBatch(UnitIndex first_unit, Task<std::vector<Buffer>> read, Semaphore& order_lock, Permit permit) {
    const auto lock = co_await order_lock.Acquire();
    if (first_unit != next_unit_) co_return MakeError(ErrorCode::kUnavailable, "unit {} was not read", next_unit_);
    auto units = co_await read;
    if (!units) co_return ForwardError(units);
    next_unit_ += units->size();
    writes_.AddTask(WriteUnits(std::move(*units), std::move(permit)));
    co_return {};
  }

  Task<> WriteUnits(std::vector<Buffer> units, [[maybe_unused]] Permit permit) {
    const auto write = sink_stage_.RunJob([sink = sink_, units]() -> Result<> {
      for (const Buffer& unit : units) {
        if (auto written = (*sink)(unit.span()); !written) return written;
      }
      return {};
    });
    auto written = co_await write;
    for (const Buffer& unit : units) done_bytes_ += unit.size();
    if (written && request_.on_progress) request_.on_progress(done_bytes_, rendition_.data_bytes());
    co_return written;
  }

  const TitleContext& context_;
  const ExportRequest& request_;
  const proto::TitleInfo& title_;
  uint32_t index_;
  const proto::RenditionInfo& rendition_;
  bool has_reported_manifest_ = false;
  std::shared_ptr<UnitSink> sink_;
  UnitIndex next_unit_ = 0;  // The first unit that is not yet queued for the sink.
  uint64_t done_bytes_ = 0;
  Semaphore window_;  // Bounds the bytes that the sink has yet to take.
  // Bounds the bytes in flight to `max_read_bytes_`: each read takes that share of its capacity.
  Semaphore read_window_;
  size_t max_read_bytes_ = kInitialReadBytes;
  WorkerSequence sink_stage_;
  TaskGroup writes_;
};

}  // namespace

Task<> ExportReplica(const TitleContext& context, const proto::TitleInfo& title, const proto::ReplicaLocation& location,
                     UnitSink sink) {
  const uint32_t index = location.replica().rendition();
  if (!IsValidLocation(location) || std::cmp_greater_equal(index, title.renditions_size())) {
    co_return MakeError(ErrorCode::kInternal, "the head-end gave an invalid location for rendition {}", index);
  }
  const ExportRequest request{.name = title.name(), .sink = std::move(sink)};
  Export operation(context, request, title, index);
  co_return co_await operation.RunOnce(location);
}

Task<proto::TitleInfo> RunExport(const TitleContext& context, ExportRequest request) {
  const auto location = co_await LocateTitle(context, request);
  if (!location) co_return ForwardError(location);
  const proto::TitleInfo& title = location->title();
  if (std::cmp_greater_equal(request.rendition, title.renditions_size())) {
    co_return MakeError(ErrorCode::kInvalidArgument, "title {} has no rendition {}; it has {}", QuoteText(request.name),
                        request.rendition, title.renditions_size());
  }
  const uint32_t end_index = request.includes_all_renditions ? title.renditions_size() : request.rendition + 1;
  for (uint32_t index = request.rendition; index < end_index; ++index) {
    Export operation(context, request, title, index);
    const auto exported = co_await operation.RunRounds(*location);
    if (!exported) co_return ForwardError(exported);
  }
  co_return title;
}

}  // namespace stripecast
