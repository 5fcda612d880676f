#include "node/storage/layer_builder.h"

#include <bit>

#include "erasure/piece_info.h"
#include "protocol/replica_reader.h"

namespace stripecast {
namespace {

// Small pieces are fetched and written in batches.
constexpr size_t kMaxBatchBytes = size_t{256} << 10;
constexpr size_t kMaxBatchPieceCount = 64;

// The window holds what the link carries in kWindowDuration, but between these numbers of batches and at most these
// bytes. A survivor that falls behind holds up to two windows, which should fit in its reserved memory.
constexpr Duration kWindowDuration = 400ms;
constexpr size_t kMinWindowBatchCount = 4;
constexpr size_t kMaxWindowPieceCount = 2048;
constexpr size_t kMaxWindowBytes = size_t{32} << 20;
// A rebuild can borrow the machine's whole link. But on a busy machine it gets only kRebuildShare of one node's share,
// at which rate a window must still pass before its chains time out.
constexpr double kMaxWindowShareCount = 8;

size_t ComputeWindowBytes(const NodeOptions& options, BackgroundClass priority) {
  const double max_share_count = priority == BackgroundClass::kRebuild ? kMaxWindowShareCount : 1;
  const double link_mbit =
      std::clamp(options.machine_link_mbit, options.link_mbit, max_share_count * options.link_mbit);
  const double link_bytes_per_second = link_mbit * 1e6 / 8;
  return std::min(static_cast<size_t>(link_bytes_per_second * ToSeconds(kWindowDuration)), kMaxWindowBytes);
}

Task<> FetchAndWrite(const PieceSource& source, LayerWriter& writer, const LayerBuilder::Batch& batch) {
  const auto pieces = co_await source(batch.pieces);
  if (!pieces) co_return ForwardError(pieces);
  co_return co_await writer.WriteRange(batch.offset, *pieces);
}

}  // namespace

LayerBuilder::LayerBuilder(const StorageContext& context, BackgroundClass priority, Callback<size_t> on_written)
    : context_(context),
      priority_(priority),
      on_written_(std::move(on_written)),
      window_bytes_(ComputeWindowBytes(context.node.options, priority)),
      window_(context.loop, window_bytes_) {
  const auto link = MachineLink::Create(context.node.options, context.loop.Now());
  if (link && priority == BackgroundClass::kRebuild)
    pacer_.emplace(context.loop, *link, context.node.options.link_mbit);
}

Task<> LayerBuilder::BuildLayer(ReplicaHandle replica, uint32_t layer, const PieceSource& source) {
  if (context_.directory.HasFile(GetLayerFile(replica->key, layer))) co_return {};
  LayerWriter writer(context_, replica->key, layer, priority_);
  const auto transfer = TransferLayer(
      replica, layer, [](const Batch&) {}, std::bind_front(FetchAndWrite, std::cref(source), std::ref(writer)));
  auto built = co_await transfer;
  if (built) built = co_await writer.FinishLayer();
  co_return built;
}

Task<> LayerBuilder::TransferLayer(ReplicaHandle replica, uint32_t layer, std::function<void(const Batch&)> on_kept,
                                   BatchTransfer transfer) {
  const std::vector<Batch> batches = SplitIntoBatches(*replica, layer);
  const ReplicaFile partial_file{replica->key, FileKind::kPartialLayer, layer};
  auto batch = batches.begin();
  for (; batch != batches.end() && context_.directory.HasFile(partial_file); ++batch) {
    const auto verified = co_await VerifyWrittenBatch(*replica, *batch, partial_file);
    if (!verified) break;
    on_kept(*batch);
  }

  TaskGroup transfers;
  for (; batch != batches.end() && !transfers.HasFailed(); ++batch) {
    const size_t min_weight = window_bytes_ * batch->pieces.size() / kMaxWindowPieceCount;
    const size_t weight = std::clamp(batch->length, min_weight, window_bytes_ / kMinWindowBatchCount);
    auto permit = co_await window_.Acquire(weight);
    if (pacer_) co_await pacer_->AcquireBytes(batch->length);
    transfers.AddTask(TransferBatch(*batch, transfer, std::move(*permit)));
  }
  co_return co_await transfers.WaitForResult();
}

Task<> LayerBuilder::BuildMirrorLayers(ReplicaId id, uint32_t level, SlotMask faulty_slots) {
  const auto lock = co_await context_.store.LockReplica(id);
  const auto replica = co_await context_.store.LoadLayout(id);
  if (!replica) co_return ForwardError(replica);
  if (const uint32_t max_level = (*replica)->map.scheme.GetMaxMirrorLevel(); level > max_level) {
    co_return MakeError(ErrorCode::kInvalidArgument, "mirror level {} exceeds the maximum of {}", level, max_level);
  }
  const PieceSource source =
      CreateChainSource(context_.background_io, *replica, {priority_, PlanMirrorParity, faulty_slots});
  Result<> built;
  for (uint32_t layer = 1; built && layer <= level; ++layer) built = co_await BuildLayer(*replica, layer, source);
  co_return built;
}

std::vector<LayerBuilder::Batch> LayerBuilder::SplitIntoBatches(const ReplicaLayout& replica, uint32_t layer) const {
  // On a slow link, full batches would queue seconds of data ahead of the pieces that viewers wait for.
  const size_t max_length = std::min(kMaxBatchBytes, std::bit_ceil(window_bytes_ / kMinWindowBatchCount));
  std::vector<Batch> batches;
  for (const PieceId piece : replica.map.ListPieces(replica.key.slot, layer)) {
    const size_t length = GetPieceLength(replica.manifest, replica.map, piece);
    if (batches.empty() || batches.back().length + length > max_length ||
        batches.back().pieces.size() == kMaxBatchPieceCount) {
      batches.push_back({.offset = replica.GetPieceOffset(piece)});
    }
    batches.back().pieces.push_back(piece);
    batches.back().length += length;
  }
  return batches;
}

Task<> LayerBuilder::VerifyWrittenBatch(const ReplicaLayout& replica, const Batch& batch, ReplicaFile file) {
  co_await CallAsync(&BackgroundIo::AcquireDisk, context_.background_io, batch.length, priority_);
  const auto read =
      co_await CallAsync<DiskRead>(&Disk::Read, context_.node.disk, file.GetPath(), batch.offset, batch.length);
  if (!read) co_return ForwardError(read);
  co_return VerifyPieces(replica.manifest, replica.map, batch.pieces, read->data.buffer.span());
}

Task<> LayerBuilder::TransferBatch(const Batch& batch, const BatchTransfer& transfer, [[maybe_unused]] Permit permit) {
  auto written = co_await transfer(batch);
  if (written) on_written_(batch.length);
  co_return written;
}

}  // namespace stripecast
