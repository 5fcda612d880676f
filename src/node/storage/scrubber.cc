#include "node/storage/scrubber.h"

#include <spdlog/spdlog.h>

#include "io/loop_tasks.h"

namespace stripecast {
namespace {

constexpr size_t kMaxConcurrentIdleReadCount = 2;
constexpr size_t kMaxConcurrentRebuildReadCount = 4;
constexpr size_t kMaxConcurrentVerificationCount = 4;
constexpr Duration kRetryDelay = 2s;
const std::string kSuspicionPath = "disk.unverified";
// No more than the failed reads after which a node lags.
constexpr size_t kSuspectDamageCount = 8;
constexpr Duration kSuspectDamagePeriod = 1h;
// Viewers' reads show within this time whether most of a suspect disk fails, and it is then replaced. Earlier repairs
// would hide that.
constexpr Duration kSuspectDiskScrubDelay = 10s;

}  // namespace

Scrubber::Scrubber(const StorageContext& context)
    : context_(context),
      scrubbed_bytes_(
          GetCounter(context.node.runtime.metrics, "scrubbed_bytes_total", "Bytes that scrubs found intact.")),
      repairer_(context, std::bind_front(&Scrubber::QueueVerification, this)),
      suspicion_lock_(context.loop, 1),
      queue_lock_(context.loop, kMaxConcurrentVerificationCount),
      rebuild_read_limit_(context.loop, kMaxConcurrentRebuildReadCount),
      idle_read_limit_(context.loop, kMaxConcurrentIdleReadCount) {
  context_.store.SetDamageHandler(std::bind_front(&Scrubber::RecordDamage, this));
  tasks_.AddTask(LoadSuspicion());
}

Task<> Scrubber::LoadSuspicion() {
  const auto file = co_await CallAsync<Buffer>(&Disk::ReadFile, context_.node.disk, kSuspicionPath);
  is_disk_suspect_ = is_disk_suspect() || file || file.error().code != ErrorCode::kNotFound;
  if (is_disk_suspect()) QueueInitialVerifications();
  co_return {};
}

Task<> Scrubber::StoreSuspicion(bool is_suspect) {
  is_disk_suspect_ = is_suspect;
  damage_times_.clear();
  const auto lock = co_await suspicion_lock_.Acquire();
  if (!is_suspect) co_return co_await CallAsync(&Disk::Remove, context_.node.disk, kSuspicionPath);
  const Buffer content;
  co_return co_await CallAsync(ReplaceFile, context_.node.disk, kSuspicionPath, content);
}

void Scrubber::ClearSuspicionIfVerified() {
  if (is_disk_suspect() && unverified_replicas_.empty() && context_.membership.GetSlot()) {
    tasks_.AddTask(StoreSuspicion(false));
  }
}

void Scrubber::CountDamage() {
  if (is_disk_suspect() || context_.NeedsRebuild()) return;
  const TimePoint now = context_.loop.Now();
  damage_times_.push_back(now);
  while (now - damage_times_.front() > kSuspectDamagePeriod) damage_times_.pop_front();
  if (damage_times_.size() < kSuspectDamageCount) return;
  spdlog::warn("{} pieces were found damaged within {} s; verifying the whole disk", damage_times_.size(),
               ToSeconds(kSuspectDamagePeriod));
  verification_start_time_ = now + kSuspectDiskScrubDelay;
  tasks_.AddTask(StoreSuspicion(true));
  QueueInitialVerifications();
}

// A new holder may have had the slot before, and lost it because of the very files that it still has.
void Scrubber::QueueInitialVerifications() {
  const bool distrusts_all_files = context_.NeedsRebuild() || is_disk_suspect();
  std::set<ReplicaId> ids;
  for (const auto& [file, size] : context_.directory.file_sizes()) {
    if (distrusts_all_files || context_.directory.flags().contains(file)) ids.insert(file.key.id);
  }
  for (const ReplicaId id : ids) {
    if (context_.store.HasReplica(id)) QueueVerification(id);
  }
  ClearSuspicionIfVerified();
}

void Scrubber::RecordDamage(ReplicaId id, std::optional<PieceId> piece) {
  const auto key = context_.store.GetKey(id);
  if (!key || !context_.store.HasReplica(id) || (piece && repairer_.IsDamaged(id, *piece))) return;
  tasks_.AddTask(context_.store.SetFlag(*key, FileKind::kUnverifiedFlag, true));
  QueueVerification(id);
  if (!piece) return;
  for (const std::weak_ptr<Scrub>& entry : scrubs_) {
    if (const auto scrub = entry.lock(); scrub && scrub->id == id) scrub->damaged_pieces.insert(*piece);
  }
  // A rebuild stores zeros for lost pieces, which is no fault of this disk.
  if (!context_.directory.HasFile({*key, FileKind::kDamageFlag})) CountDamage();
  repairer_.RepairPiece(id, *piece, nullptr);
}

void Scrubber::QueueVerification(ReplicaId id) {
  unverified_replicas_[id] = ++last_sequence_;
  if (queued_replicas_.insert(id).second) tasks_.AddTask(RunVerification(id));
}

bool Scrubber::HasUnverifiedData() const {
  return !is_disk_suspect_.has_value() || repairer_.HasRecoverableDamage() ||
         std::ranges::any_of(unverified_replicas_, [this](const auto& entry) {
           return context_.marker_log.IsCommitted(entry.first) && !context_.store.IsManifestLost(entry.first);
         });
}

bool Scrubber::IsVerified(ReplicaId id) const {
  const auto is_flag_of_replica = [&](const ReplicaFile& flag) {
    return flag.key.id == id && context_.store.CheckKey(flag.key);
  };
  return is_disk_suspect_.has_value() && !unverified_replicas_.contains(id) &&
         std::ranges::none_of(context_.directory.flags(), is_flag_of_replica);
}

Task<> Scrubber::RunVerification(ReplicaId id) {
  // Damage that one scrub finds needs a second, and the end of its repair a third. More indicate a failing disk.
  constexpr int kUndelayedScrubCount = 3;
  const auto is_pending = [this, id] { return context_.store.HasReplica(id) && unverified_replicas_.contains(id); };
  for (int scrub_count = 0; is_pending(); ++scrub_count) {
    if (scrub_count >= kUndelayedScrubCount) co_await SleepFor(context_.loop, kRetryDelay);
    if (const Duration delay = verification_start_time_ - context_.loop.Now(); delay > 0s) {
      co_await SleepFor(context_.loop, delay);
    }
    const auto lock = co_await queue_lock_.Acquire();
    const auto priority = context_.NeedsRebuild() ? BackgroundClass::kRebuild : BackgroundClass::kIdle;
    if (is_pending()) co_await ScrubReplica(id, priority);
  }
  unverified_replicas_.erase(id);
  queued_replicas_.erase(id);
  ClearSuspicionIfVerified();
  co_return {};
}

Task<std::optional<WallTime>> Scrubber::PlanQCheck(ReplicaHandle replica, ScrubDepth depth) {
  if (depth == ScrubDepth::kChecksums || !replica->map.scheme.HasQParity()) co_return std::nullopt;
  const std::string path = GetLayerFile(replica->key, 0).GetPath();
  const auto status = co_await CallAsync<FileStatus>(&Disk::GetFileStatus, context_.node.disk, path);
  const WallTime change_time = status.value_or(FileStatus()).change_time;
  const auto checked = q_checked_change_times_.find(replica->id);
  const bool is_checked = status && checked != q_checked_change_times_.end() && checked->second == change_time;
  if (is_checked && depth == ScrubDepth::kChangedQParities) co_return std::nullopt;
  co_return change_time;
}

void Scrubber::RecordQCheck(ReplicaId id, WallTime change_time) {
  q_checked_change_times_[id] = change_time;
  // Each replica has at least two files, so over half of the entries are then those of deleted replicas.
  if (q_checked_change_times_.size() > context_.directory.file_sizes().size())
    std::erase_if(q_checked_change_times_,
                  [this](const auto& entry) { return !context_.store.HasReplica(entry.first); });
}

Task<proto::ScrubResult> Scrubber::ScrubReplica(ReplicaId id, BackgroundClass priority, ScrubDepth depth) {
  const uint64_t start_sequence = last_sequence_;
  const auto replica = co_await context_.store.LoadLayout(id);
  if (!replica) co_return ForwardError(replica);
  if (!context_.store.HasReplica(id))
    co_return MakeError(ErrorCode::kUnavailable, "replica {} is still being copied", FormatId(id));
  const ReplicaKey key = (*replica)->key;
  const auto scrub = std::make_shared<Scrub>(id);
  std::erase_if(scrubs_, std::mem_fn(&std::weak_ptr<Scrub>::expired));
  scrubs_.push_back(scrub);
  proto::ScrubResult& result = scrub->result;
  const auto manifest_checked = co_await ScrubManifest(key, result);
  if (!manifest_checked) co_return ForwardError(manifest_checked);
  const auto q_change_time = co_await PlanQCheck(*replica, depth);
  scrub->recomputes_q = q_change_time->has_value();

  Semaphore& read_limit = priority == BackgroundClass::kRebuild ? rebuild_read_limit_ : idle_read_limit_;
  TaskGroup checks;
  for (uint32_t layer = 0; layer <= context_.store.GetStoredMirrorLevel(id); ++layer) {
    const std::string path = GetLayerFile(key, layer).GetPath();
    const auto evicted = co_await CallAsync(&Disk::EvictFile, context_.node.disk, path);
    if (!evicted && !IndicatesDamage(evicted.error())) co_return ForwardError(evicted);
    const std::vector<PieceId> pieces = (*replica)->map.ListPieces(key.slot, layer);
    if (!evicted && pieces.empty()) {  // The file of a short title, which no piece's repair would recreate.
      const ReplicaFile file = GetLayerFile(key, layer);
      const Buffer content;
      const auto created = co_await context_.directory.RepairFile(file, 0, content);
      if (!created) co_return ForwardError(created);
    }
    for (const PieceId piece : pieces) {
      auto permit = co_await read_limit.Acquire();
      checks.AddTask(ScrubPiece(*replica, piece, priority, std::move(*permit), *scrub));
    }
  }
  const auto checked = co_await checks.WaitForResult();
  if (!checked) co_return ForwardError(checked);
  if (const auto valid = context_.store.CheckKey(key); !valid) co_return ForwardError(valid);
  // A repair has changed the file again, so the next scrub checks its result.
  if (scrub->recomputes_q && !scrub->has_unchecked_q) RecordQCheck(id, **q_change_time);

  if (result.damaged_piece_count() > 0) {
    spdlog::warn("replica {} had {} damaged pieces on slot {}; {} were repaired", FormatId(id),
                 result.damaged_piece_count(), key.slot, result.repaired_piece_count());
  }
  if (context_.store.IsManifestLost(id)) co_return result;
  const auto unverified = unverified_replicas_.find(id);
  if (unverified != unverified_replicas_.end() && unverified->second <= start_sequence) {
    unverified_replicas_.erase(unverified);
  }
  if (repairer_.HasDamage(id)) co_return result;
  tasks_.AddTask(context_.store.SetFlag(key, FileKind::kDamageFlag, false));
  if (!unverified_replicas_.contains(id)) tasks_.AddTask(context_.store.SetFlag(key, FileKind::kUnverifiedFlag, false));
  co_return result;
}

Task<> Scrubber::ScrubManifest(ReplicaKey key, proto::ScrubResult& result) {
  const std::string path = GetManifestFile(key).GetPath();
  const auto evicted = co_await CallAsync(&Disk::EvictFile, context_.node.disk, path);
  if (!evicted && !IndicatesDamage(evicted.error())) co_return evicted;
  auto manifest = co_await context_.store.ReadManifest(key);
  if (manifest) co_return {};
  if (!IndicatesDamage(manifest.error())) co_return ForwardError(manifest);
  RecordDamage(key.id, std::nullopt);
  manifest = co_await context_.store.RepairManifest(key);
  result.set_damaged_piece_count(1);
  result.set_repaired_piece_count(manifest ? 1 : 0);
  co_return {};
}

Task<> Scrubber::ScrubPiece(ReplicaHandle replica, PieceId piece, BackgroundClass priority, Permit permit,
                            Scrub& scrub) {
  proto::ScrubResult& result = scrub.result;
  auto bytes = co_await CallAsync<Buffer>(&BackgroundIo::ReadPiece, context_.background_io, replica, piece, priority);
  if (bytes && piece.kind == PieceKind::kQParity && scrub.recomputes_q) {
    // An input that is unavailable or damaged is reported by the scrub of its own slot.
    const std::vector<PieceId> pieces{piece};
    const auto expected = co_await context_.background_io.ReconstructPieces(replica, pieces, {priority});
    scrub.has_unchecked_q |= !expected;
    if (expected && !std::ranges::equal(expected->span(), bytes->span()))
      bytes = MakeError(ErrorCode::kDataLoss, "the Q of stripe {} is not the sum of its units", piece.index);
  }
  permit.reset();
  Result<> repaired;
  if (bytes) {
    result.set_checked_bytes(result.checked_bytes() + bytes->size());
    scrubbed_bytes_.Increment(static_cast<double>(bytes->size()));
    if (!scrub.damaged_pieces.contains(piece)) co_return {};
  } else {
    if (!context_.store.LocatePiece(*replica, piece)) co_return {};
    if (!IndicatesDamage(bytes.error())) co_return ForwardError(bytes);
    repaired = co_await CallAsync(&Repairer::RepairPiece, repairer_, replica->id, piece);
    // A connection between two peers ends after a pause of 1 s, and the next attempt opens a new one.
    if (!repaired && repaired.error().code == ErrorCode::kUnavailable)
      repaired = co_await CallAsync(&Repairer::RepairPiece, repairer_, replica->id, piece);
  }
  result.set_damaged_piece_count(result.damaged_piece_count() + 1);
  result.set_repaired_piece_count(result.repaired_piece_count() + (repaired ? 1 : 0));
  co_return {};
}

}  // namespace stripecast
