#include "node/storage/repairer.h"

#include <spdlog/spdlog.h>

#include "io/loop_tasks.h"
#include "node/storage/piece_source.h"

namespace stripecast {
namespace {

constexpr size_t kMaxConcurrentRepairCount = 8;
constexpr Duration kMinRetryDelay = 500ms;
constexpr Duration kMaxRetryDelay = 16s;
// Damage to another input sets the flag at once. An unavailable input does so after this time, so a paused peer does
// not cause it. A failure to write the piece never does, because parity still covers it.
constexpr Duration kFlaggingDelay = 7500ms;
// A damaged piece leaves its stripe without redundancy, so this many have the priority of a rebuild. Admission reserves
// nothing for repairs outside a rebuild, so more of them use only idle capacity.
constexpr size_t kMaxUrgentPieceCount = 8;

}  // namespace

Repairer::Repairer(const StorageContext& context, Callback<ReplicaId> on_repaired)
    : context_(context),
      on_repaired_(std::move(on_repaired)),
      repaired_piece_count_(GetCounter(context.node.runtime.metrics, "repaired_pieces_total",
                                       "Damaged units and parities that were rewritten.")),
      repair_limit_(context.loop, kMaxConcurrentRepairCount) {}

void Repairer::RepairPiece(ReplicaId id, PieceId piece, Completion<> on_attempted) {
  const bool was_repairing = damaged_pieces_.contains(id);
  DamagedPiece& damage = damaged_pieces_[id][piece];
  if (on_attempted) damage.completions.push_back(std::move(on_attempted));
  if (!was_repairing) tasks_.AddTask(RepairReplica(id));
}

void Repairer::RetryRepairs() {
  for (auto& [id, pieces] : damaged_pieces_) {
    for (auto& [piece, damage] : pieces) {
      damage.is_due = true;
      damage.is_lost = false;
    }
  }
}

bool Repairer::HasRecoverableDamage() const {
  const auto is_lost = [](const auto& entry) { return entry.second.is_lost; };
  return std::ranges::any_of(damaged_pieces_, [&](const auto& entry) {
    return context_.marker_log.IsCommitted(entry.first) && !std::ranges::all_of(entry.second, is_lost);
  });
}

std::vector<std::string> Repairer::ListExhaustedFormerHolders() const {
  if (damaged_pieces_.empty()) return {};
  std::vector<std::string> addresses = context_.membership.ListFormerHolderAddresses();
  for (const auto& [id, pieces] : damaged_pieces_) {
    for (const auto& [piece, damage] : pieces) {
      std::erase_if(addresses, [&exhausted = damage.exhausted_addresses](const std::string& address) {
        return !exhausted.contains(address);
      });
    }
  }
  return addresses;
}

Task<> Repairer::RepairReplica(ReplicaId id) {
  auto& pieces = damaged_pieces_[id];
  Duration delay = kMinRetryDelay;
  TimePoint retry_time = context_.loop.Now();
  std::optional<TimePoint> failure_time;
  while (!pieces.empty()) {
    const TimePoint now = context_.loop.Now();
    const bool is_overdue = failure_time && now - *failure_time >= kFlaggingDelay;
    std::vector<PieceId> due_pieces;
    for (const auto& [piece, damage] : pieces) {
      if (now >= retry_time || damage.is_due || !damage.completions.empty()) due_pieces.push_back(piece);
    }
    if (due_pieces.empty()) {
      co_await SleepFor(context_.loop, kMinRetryDelay);
      continue;
    }
    TaskGroup attempts;
    for (const PieceId piece : due_pieces) {
      auto permit = co_await repair_limit_.Acquire();
      attempts.AddTask(AttemptRepair(id, piece, is_overdue, std::move(*permit)));
    }
    co_await attempts.WaitForResult();

    if (now < retry_time) continue;
    if (std::ranges::none_of(due_pieces, [&](PieceId piece) { return pieces.contains(piece); })) {
      failure_time.reset();
      continue;
    }
    failure_time = failure_time.value_or(context_.loop.Now());
    retry_time = context_.loop.Now() + std::exchange(delay, std::min(2 * delay, kMaxRetryDelay));
  }
  damaged_pieces_.erase(id);
  on_repaired_(id);
  co_return {};
}

Task<> Repairer::AttemptRepair(ReplicaId id, PieceId piece, bool is_overdue, [[maybe_unused]] Permit permit) {
  auto& pieces = damaged_pieces_[id];
  DamagedPiece& damage = pieces[piece];
  damage.is_due = false;
  const auto rewritten = co_await RewritePiece(id, piece);
  const bool is_lost = !rewritten && rewritten.error().code == ErrorCode::kDataLoss;
  const bool is_unavailable = !rewritten && rewritten.error().code == ErrorCode::kUnavailable;
  if (const auto key = context_.store.GetKey(id);
      key && piece.layer == 0 && (is_lost || (is_unavailable && is_overdue))) {
    co_await context_.store.SetFlag(*key, FileKind::kDamageFlag, true);
  }
  // What has made one lost piece recoverable has probably done so for the others.
  if (damage.is_lost && rewritten) RetryRepairs();
  damage.is_lost = is_lost && !damage.is_due;
  for (auto& done : std::exchange(damage.completions, {})) PostResult(context_.loop, std::move(done), rewritten);
  const bool is_stored = context_.store.HasReplica(id) && piece.layer <= context_.store.GetStoredMirrorLevel(id);
  if (rewritten || !is_stored) pieces.erase(piece);
  if (rewritten) repaired_piece_count_.Increment();
  spdlog::debug("repair of piece {:#x} of replica {}: {}", piece.Encode(), FormatId(id),
                rewritten ? "done" : rewritten.error().message);
  co_return {};
}

// Fails with the error of the chain.
Task<Buffer> Repairer::FetchPiece(ReplicaHandle replica, PieceId piece, BackgroundClass priority) {
  const std::vector<PieceId> pieces{piece};
  const PieceSource chain = CreateChainSource(context_.background_io, replica, {priority});
  auto reconstructed = co_await chain(pieces);
  if (reconstructed) co_return reconstructed;

  std::set<std::string> exhausted_addresses;
  auto inherited = co_await context_.store.ReadFromFormerHolders(replica, piece, &exhausted_addresses);
  damaged_pieces_[replica->id][piece].exhausted_addresses = std::move(exhausted_addresses);
  if (inherited) co_return inherited;
  const auto alternates = co_await context_.store.LocateAlternates(replica->id);
  for (const proto::ReplicaLocation& location : *alternates) {
    const PieceSource alternate = CreateRemoteSource(context_.node, replica, location, priority);
    auto bytes = co_await alternate(pieces);
    if (bytes) co_return bytes;
  }
  co_return reconstructed;
}

Task<> Repairer::RewritePiece(ReplicaId id, PieceId piece) {
  const auto replica = co_await context_.store.LoadLayout(id);
  if (!replica) co_return ForwardError(replica);
  size_t damaged_count = 0;
  for (const auto& [damaged_id, damaged] : damaged_pieces_) damaged_count += damaged.size();
  const bool is_urgent = damaged_count <= kMaxUrgentPieceCount || context_.NeedsRebuild();
  const auto priority = is_urgent ? BackgroundClass::kRebuild : BackgroundClass::kIdle;
  const auto bytes = co_await FetchPiece(*replica, piece, priority);
  if (!bytes) co_return ForwardError(bytes);

  co_await CallAsync(&BackgroundIo::AcquireDisk, context_.background_io, bytes->size(), priority);
  const auto location = context_.store.LocatePiece(**replica, piece);
  if (!location) co_return ForwardError(location);
  const ReplicaFile file = GetLayerFile((*replica)->key, piece.layer);
  auto written = co_await context_.directory.RepairFile(file, location->offset, *bytes);
  context_.store.RecordRepairWrite(written);
  co_return written;
}

}  // namespace stripecast
