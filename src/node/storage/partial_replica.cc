#include "node/storage/partial_replica.h"

#include "base/task_completion.h"
#include "erasure/piece_info.h"
#include "io/loop_tasks.h"

namespace stripecast {
namespace {

// A piece still has to pass a chain in this group and the link to the viewer, so it is due this long before its unit.
constexpr Duration kReadThroughLeadTime = 2s;
// The nodes of a parent may open it a moment later than this node opens its copy.
constexpr int kMaxParentAttemptCount = 4;
constexpr Duration kParentRetryDelay = 250ms;
// Writes get only idle capacity. Beyond this backlog, a piece that was read through is not stored.
constexpr size_t kMaxUnwrittenBytes = size_t{64} << 20;

}  // namespace

bool PartialReplica::PendingPiece::HasFetch(Urgency least_urgency) const {
  return std::ranges::any_of(std::span(fetch_counts).first(least_urgency + 1), [](int count) { return count > 0; });
}

PartialReplica::PartialReplica(const StorageContext& context, ReplicaHandle layout,
                               const proto::CopyReplicaRequest& request)
    : context_(context),
      layout_(std::move(layout)),
      writer_(CreateWriter()),
      is_written_(layout_->piece_offsets[0].size()) {
  SetSources(request);
  context_.store.SetPartialReplica(layout_->id, this);
}

PartialReplica::~PartialReplica() {
  context_.store.SetPartialReplica(layout_->id, nullptr);
  for (auto& [stripe, pending] : pending_pieces_) {
    for (auto& [urgency, done] : pending.readers) {
      PostResult(context_.loop, std::move(done),
                 MakeError(ErrorCode::kUnavailable, "the copy of replica {} has ended", FormatId(layout_->id)));
    }
  }
}

void PartialReplica::SetSources(const proto::CopyReplicaRequest& request) {
  UpdateReader(source_, request.source(), request.faulty_source_slots());
  if (!request.has_parent()) return parent_.reset();
  UpdateReader(parent_, request.parent(), request.faulty_parent_slots());
}

void PartialReplica::UpdateReader(std::shared_ptr<ReplicaReader>& reader, const proto::ReplicaLocation& location,
                                  SlotMask faulty_slots) {
  if (!reader || reader->location().replica().replica_id() != location.replica().replica_id() ||
      reader->location().group().version() < location.group().version()) {
    reader = std::make_shared<ReplicaReader>(context_.loop, context_.node.rpc_client, location);
  }
  for (SlotIndex slot = 0; slot < kMaxGroupSize; ++slot) {
    if (HasSlot(faulty_slots, slot)) reader->AvoidSlot(slot);
  }
}

PartialReplica::Urgency PartialReplica::GetUrgency(const Priority& priority) {
  if (priority.work_class >= WorkClass::kRebuild) return kBackground;
  return priority.work_class >= WorkClass::kDeferred ? kSpareCapacity : kDeadline;
}

std::shared_ptr<LayerWriter> PartialReplica::CreateWriter() const {
  return std::make_shared<LayerWriter>(context_, layout_->key, /*layer=*/0, BackgroundClass::kIdle);
}

StripeIndex PartialReplica::GetStripe(PieceId piece) const { return GetPieceStripe(layout_->map, piece); }

float PartialReplica::GetFilledShare() const {
  const auto filled_count = std::ranges::find(is_written_, false) - is_written_.begin();
  return is_written_.empty() ? 1 : static_cast<float>(filled_count) / static_cast<float>(is_written_.size());
}

std::optional<PieceLocation> PartialReplica::LocatePiece(PieceId piece) const {
  if (!is_written_[GetStripe(piece)]) return std::nullopt;
  return PieceLocation{ReplicaFile{layout_->key, FileKind::kPartialLayer}.GetPath(), layout_->GetPieceOffset(piece)};
}

void PartialReplica::ReadThrough(PieceId piece, const Priority& priority, Completion<Buffer> done) {
  PendingPiece& pending = pending_pieces_[GetStripe(piece)];
  if (pending.data) return PostResult(context_.loop, std::move(done), *pending.data);
  pending.readers.emplace(GetUrgency(priority), std::move(done));
  if (!pending.HasFetch(GetUrgency(priority))) StartFetch({piece}, priority, [](const Result<>&) {});
}

Task<> PartialReplica::Fill(LayerBuilder& builder) {
  if (!writer_) {
    // A failed sync removes the file, so the pieces of an earlier writer count only once they are verified again.
    is_written_.assign(is_written_.size(), false);
    writer_ = CreateWriter();
  }
  const auto keep_batch = [this](const LayerBuilder::Batch& batch) {
    for (const PieceId piece : batch.pieces) is_written_[GetStripe(piece)] = true;
  };
  // A reader may discard a piece that the pass has already covered.
  while (std::ranges::count(is_written_, false) > 0) {
    const auto pass =
        builder.TransferLayer(layout_, /*layer=*/0, keep_batch, std::bind_front(&PartialReplica::FillBatch, this));
    auto transferred = co_await pass;
    if (!transferred) co_return transferred;
  }
  const std::shared_ptr<LayerWriter> writer = std::exchange(writer_, nullptr);
  if (!writer) co_return write_status_;
  co_return co_await writer->FinishLayer();
}

Task<> PartialReplica::FillBatch(const LayerBuilder::Batch& batch) {
  const auto is_written = [this](PieceId piece) -> bool { return is_written_[GetStripe(piece)]; };
  const auto is_pending = [this](PieceId piece) { return pending_pieces_.contains(GetStripe(piece)); };
  while (true) {
    const auto first = std::ranges::find_if_not(batch.pieces, is_written);
    if (first == batch.pieces.end()) co_return {};
    if (!writer_) co_return write_status_;
    const auto end =
        std::find_if(first, batch.pieces.end(), [&](PieceId piece) { return is_written(piece) || is_pending(piece); });
    const auto step = CallAsync([&](auto done) {
      if (first != end) return StartFetch({first, end}, Priority(), std::move(done));
      pending_pieces_.at(GetStripe(*first)).end_handlers.emplace_back(std::move(done));
    });
    auto stepped = co_await step;
    if (!stepped) co_return stepped;
  }
}

void PartialReplica::StartFetch(std::vector<PieceId> pieces, const Priority& priority, Completion<> done) {
  // The completion may destroy this object, so it must not run inside one of its tasks.
  fetches_.AddTask(ReportCompletion(FetchAndStore(std::move(pieces), priority),
                                    [&loop = context_.loop, done = std::move(done)](Result<> result) mutable {
                                      PostResult(loop, std::move(done), std::move(result));
                                    }));
}

Task<> PartialReplica::FetchAndStore(std::vector<PieceId> pieces, Priority priority) {
  const Urgency urgency = GetUrgency(priority);
  for (const PieceId piece : pieces) ++pending_pieces_[GetStripe(piece)].fetch_counts[urgency];
  const auto bytes = co_await FetchPieces(pieces, priority);
  Result<> result;
  if (bytes) {
    DeliverPieces(pieces, *bytes);
    result = co_await StorePieces(pieces, *bytes, urgency);
  } else {
    result = ForwardError(bytes);
  }
  for (const PieceId piece : pieces) EndFetch(piece, urgency, result);
  co_return result;
}

Task<Buffer> PartialReplica::FetchPieces(std::vector<PieceId> pieces, Priority priority) {
  std::optional<ReplicaReader::ViewerRead> viewer_read;
  if (GetUrgency(priority) != kBackground) {
    viewer_read = ReplicaReader::ViewerRead{.is_hedged = GetUrgency(priority) == kDeadline};
    viewer_read->priority.set_work_class(std::to_underlying(priority.work_class));
    viewer_read->priority.set_time_to_deadline_us(
        (priority.deadline - kReadThroughLeadTime - context_.loop.Now()).count());
    viewer_read->priority.set_admission_unix_us(priority.admission_time);
    read_through_bytes_.Increment(GetPieceLength(layout_->manifest, layout_->map, pieces.front()));
  }
  for (int count = 0; !viewer_read && parent_ && count < kMaxParentAttemptCount; ++count) {
    auto forwarded = co_await ReadPieces(parent_, pieces, viewer_read);
    if (forwarded) co_return forwarded;
    co_await SleepFor(context_.loop, kParentRetryDelay);
  }
  co_return co_await ReadPieces(source_, pieces, viewer_read);
}

Task<Buffer> PartialReplica::ReadPieces(std::shared_ptr<ReplicaReader>& reader, std::vector<PieceId> pieces,
                                        std::optional<ReplicaReader::ViewerRead> viewer_read) {
  const std::shared_ptr<ReplicaReader> used_reader = reader;
  auto bytes = co_await ReadRemotePieces(used_reader, layout_, std::move(pieces), std::move(viewer_read));
  // The reader now avoids every slot that it has asked, and would have their pieces reconstructed long after the
  // outage.
  if (!bytes && reader == used_reader)
    reader = std::make_shared<ReplicaReader>(context_.loop, context_.node.rpc_client, used_reader->location());
  co_return bytes;
}

void PartialReplica::DeliverPieces(const std::vector<PieceId>& pieces, const Buffer& bytes) {
  size_t offset = 0;
  for (const PieceId piece : pieces) {
    PendingPiece& pending = pending_pieces_.at(GetStripe(piece));
    pending.data = bytes.Slice(offset, GetPieceLength(layout_->manifest, layout_->map, piece));
    offset += pending.data->size();
    for (auto& [urgency, done] : std::exchange(pending.readers, {}))
      PostResult(context_.loop, std::move(done), *pending.data);
  }
}

Task<> PartialReplica::StorePieces(std::vector<PieceId> pieces, Buffer bytes, Urgency urgency) {
  const std::shared_ptr<LayerWriter> writer = writer_;
  if (!writer || (urgency != kBackground && unwritten_bytes_ > kMaxUnwrittenBytes)) co_return {};
  unwritten_bytes_ += bytes.size();
  auto written = co_await writer->WriteRange(layout_->GetPieceOffset(pieces.front()), bytes);
  unwritten_bytes_ -= bytes.size();
  if (writer != writer_) co_return written;
  if (written) {
    for (const PieceId piece : pieces) is_written_[GetStripe(piece)] = true;
  } else {
    write_status_ = written;
    writer_.reset();
  }
  co_return written;
}

void PartialReplica::EndFetch(PieceId piece, Urgency urgency, const Result<>& result) {
  PendingPiece& pending = pending_pieces_.at(GetStripe(piece));
  --pending.fetch_counts[urgency];
  // Readers remain only after a failed fetch.
  while (!pending.readers.empty() && !pending.HasFetch(pending.readers.begin()->first)) {
    PostResult(context_.loop, std::move(pending.readers.extract(pending.readers.begin()).mapped()),
               MakeError(ErrorCode::kUnavailable, "replica {} lacks piece {:#x}: {}", FormatId(layout_->id),
                         piece.Encode(), result.error().message));
  }
  if (pending.HasFetch(kBackground)) return;
  for (Callback<>& handler : pending.end_handlers) context_.loop.Post(std::move(handler));
  pending_pieces_.erase(GetStripe(piece));
}

}  // namespace stripecast
