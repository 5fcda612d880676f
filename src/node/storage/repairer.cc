#include "node/storage/repairer.h"

#include <spdlog/spdlog.h>

#include "io/loop_tasks.h"
#include "node/storage/piece_source.h"

namespace stripecast {
namespace {

constexpr size_t kMaxConcurrentRepairCount = 8;
constexpr Duration kMinRetryDelay = 500ms;
constexpr Duration kMaxRetryDelay = 16s;
// Damage to another input sets the flag at once. Any other failure does so after the attempt that precedes this delay,
// 7.5 s after the first, so a paused peer does not cause it.
constexpr Duration kFlaggingRetryDelay = 8s;
// A damaged piece leaves its stripe without redundancy, so this many have the priority of a rebuild. Admission reserves
// nothing for repairs, so more of them use only idle capacity.
constexpr size_t kMaxUrgentPieceCount = 8;

}  // namespace

Repairer::Repairer(const StorageContext& context)
    : context_(context),
      repaired_piece_count_(GetCounter(context.node.runtime.metrics, "repaired_pieces_total",
                                       "Damaged units and parities that were rewritten.")),
      repair_limit_(context.loop, kMaxConcurrentRepairCount) {}

void Repairer::RepairPiece(ReplicaId id, PieceId piece, Completion<> on_attempted) {
  const bool was_repairing = damaged_pieces_.contains(id);
  auto& completions = damaged_pieces_[id][piece];
  if (on_attempted) completions.push_back(std::move(on_attempted));
  if (!was_repairing) tasks_.AddTask(RepairReplica(id));
}

Task<> Repairer::RepairReplica(ReplicaId id) {
  const auto key = context_.store.GetKey(id);
  const auto& pieces = damaged_pieces_[id];
  for (Duration delay = kMinRetryDelay; !pieces.empty();) {
    std::vector<PieceId> attempted_pieces;
    for (const auto& [piece, completions] : pieces) attempted_pieces.push_back(piece);
    TaskGroup attempts;
    for (const PieceId piece : attempted_pieces) {
      auto permit = co_await repair_limit_.Acquire();
      attempts.AddTask(AttemptRepair(id, piece, std::move(*permit)));
    }
    co_await attempts.WaitForResult();

    std::erase_if(attempted_pieces, [&](PieceId piece) { return !pieces.contains(piece); });
    const bool has_lost_data = std::ranges::count(attempted_pieces, 0, &PieceId::layer) > 0;
    if (key && has_lost_data && delay >= kFlaggingRetryDelay) co_await context_.store.SetDamageFlag(*key, true);
    if (attempted_pieces.empty()) continue;
    co_await SleepFor(context_.loop, delay);
    delay = std::min(2 * delay, kMaxRetryDelay);
  }
  damaged_pieces_.erase(id);
  co_return {};
}

Task<> Repairer::AttemptRepair(ReplicaId id, PieceId piece, [[maybe_unused]] Permit permit) {
  const auto rewritten = co_await RewritePiece(id, piece);
  if (!rewritten && rewritten.error().code == ErrorCode::kDataLoss && piece.layer == 0) {
    if (const auto key = context_.store.GetKey(id)) co_await context_.store.SetDamageFlag(*key, true);
  }
  auto& pieces = damaged_pieces_[id];
  for (auto& done : std::exchange(pieces[piece], {})) PostResult(context_.loop, std::move(done), rewritten);
  const bool is_stored = context_.store.HasReplica(id) && piece.layer <= context_.store.GetStoredMirrorLevel(id);
  if (rewritten || !is_stored) pieces.erase(piece);
  if (rewritten) repaired_piece_count_.Increment();
  spdlog::debug("repair of piece {:#x} of replica {}: {}", piece.Encode(), FormatId(id),
                rewritten ? "done" : rewritten.error().message);
  co_return {};
}

Task<> Repairer::RewritePiece(ReplicaId id, PieceId piece) {
  const auto replica = co_await context_.store.LoadLayout(id);
  if (!replica) co_return ForwardError(replica);
  size_t damaged_count = 0;
  for (const auto& [damaged_id, damaged] : damaged_pieces_) damaged_count += damaged.size();
  const auto priority = damaged_count <= kMaxUrgentPieceCount ? BackgroundClass::kRebuild : BackgroundClass::kIdle;
  const std::vector<PieceId> pieces{piece};
  const PieceSource chain = CreateChainSource(context_.background_io, *replica, priority);
  auto bytes = co_await chain(pieces);
  if (!bytes) {
    const auto alternates = co_await context_.store.LocateAlternates(id);
    for (const proto::ReplicaLocation& location : *alternates) {
      if (piece.layer > 0 && location.replica().has_compact_layers() == (*replica)->map.tail_layer_masks.empty()) {
        continue;  // Its mirror parities cover other units.
      }
      const PieceSource alternate = CreateRemoteSource(context_.node, *replica, location, priority);
      if (!bytes) bytes = co_await alternate(pieces);
    }
  }
  if (!bytes) co_return ForwardError(bytes);

  co_await CallAsync(&BackgroundIo::AcquireDisk, context_.background_io, bytes->size(), priority);
  const auto location = context_.store.LocatePiece(**replica, piece);
  if (!location) co_return ForwardError(location);
  const ReplicaFile file = GetLayerFile((*replica)->key, piece.layer);
  auto written = co_await context_.directory.WriteFile(file, location->offset, *bytes);
  if (written) written = co_await CallAsync(&Disk::SyncFile, context_.node.disk, location->path);
  co_return written;
}

}  // namespace stripecast
