#include "node/storage/replica_store.h"

#include <spdlog/spdlog.h>

#include "base/sha256.h"
#include "io/loop_tasks.h"
#include "node/storage/partial_replica.h"
#include "protocol/replica_reader.h"
#include "protocol/storage.pb.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

constexpr size_t kLayoutCacheBytes = size_t{32} << 20;
constexpr Duration kFormerManifestTimeout = 10s;
constexpr Duration kLocateTimeout = 3s;
// Exceeds the longest retry delay of a repair.
constexpr Duration kRepairFailureRetention = 30s;

}  // namespace

ReplicaStore::ReplicaStore(NodeContext context, Membership& membership, ReplicaDirectory& directory,
                           MarkerLog& marker_log)
    : context_(context),
      loop_(context.runtime.loop),
      membership_(membership),
      directory_(directory),
      marker_log_(marker_log),
      cache_(kLayoutCacheBytes),
      manifest_repair_lock_(context.runtime.loop, 1) {}

void ReplicaStore::Recover(Completion<> done) { tasks_.AddTask(LoadState(std::move(done))); }

Task<> ReplicaStore::LoadState(Completion<> done) {
  auto loaded = co_await directory_.LoadIndex();
  if (loaded) loaded = co_await marker_log_.LoadMarkers();
  PostResult(loop_, Completion<>(lifetime_.Bind(std::move(done))), std::move(loaded));
  co_return {};
}

Result<ReplicaKey> ReplicaStore::GetKey(ReplicaId id) const {
  const proto::ReplicaMarker* marker = marker_log_.FindMarker(id);
  if (marker != nullptr && IsTombstone(*marker)) {
    return MakeError(ErrorCode::kNotFound, "replica {} was deleted", FormatId(id));
  }
  const auto slot = membership_.GetSlot();
  if (!slot) return MakeError(ErrorCode::kUnavailable, "node {} holds no slot", context_.options.name);
  return ReplicaKey{id, membership_.GetGroupConfig().group(), *slot};
}

Result<> ReplicaStore::CheckKey(ReplicaKey key) const {
  const auto current_key = GetKey(key.id);
  if (!current_key) return ForwardError(current_key);
  if (*current_key == key) return {};
  return MakeError(ErrorCode::kUnavailable, "node {} no longer holds slot {} of group {}", context_.options.name,
                   key.slot, key.group);
}

bool ReplicaStore::HasReplica(ReplicaId id) const {
  const auto key = GetKey(id);
  return key && directory_.HasFile(GetLayerFile(*key, 0)) && directory_.HasFile(GetManifestFile(*key));
}

void ReplicaStore::LoadReplica(ReplicaId id, Completion<ReplicaHandle> done) {
  done = lifetime_.Bind(std::move(done));
  const auto key = GetKey(id);
  if (!key) return PostResult(loop_, std::move(done), ForwardError(key));
  if (!HasReplica(id)) {
    if (const PartialReplica* partial = FindPartialReplica(id))
      return PostResult(loop_, std::move(done), partial->layout());
    return PostResult(loop_, std::move(done),
                      MakeError(ErrorCode::kUnavailable, "slot {} of group {} does not hold replica {} yet", key->slot,
                                key->group, FormatId(id)));
  }
  if (auto layout = cache_.FindLayout(*key)) return PostResult(loop_, std::move(done), std::move(layout));
  auto& completions = pending_loads_[*key];
  completions.push_back(std::move(done));
  if (completions.size() == 1) tasks_.AddTask(ReadLayout(*key));
}

Task<ReplicaHandle> ReplicaStore::LoadLayout(ReplicaId id) {
  return CallAsync<ReplicaHandle>(&ReplicaStore::LoadReplica, this, id);
}

Task<> ReplicaStore::ReadLayout(ReplicaKey key) {
  auto file = co_await ReadManifest(key);
  if (!file && IndicatesDamage(file.error())) {
    file = co_await RepairManifest(key);
    if (!file) ReportDamage(key.id, std::nullopt);
  }
  Result<ReplicaHandle> layout;
  if (file) layout = co_await ComputeLayout(key, *file);
  if (file && layout) {
    cache_.AddLayout(*layout);
  } else {
    layout = MakeError(ErrorCode::kUnavailable, "cannot load {}: {}", GetManifestFile(key).GetPath(),
                       file ? layout.error().message : file.error().message);
  }
  auto completions = pending_loads_.extract(key);
  for (auto& done : completions.mapped()) PostResult(loop_, std::move(done), layout);
  co_return {};
}

Task<ReplicaHandle> ReplicaStore::ComputeLayout(ReplicaKey key, ManifestFile file) {
  return ComputeOnWorker(loop_, [key, file = std::move(file)] { return file.ComputeLayout(key); });
}

Task<ManifestFile> ReplicaStore::ReadManifest(ReplicaKey key) {
  const auto bytes = co_await CallAsync<Buffer>(&Disk::ReadFile, context_.disk, GetManifestFile(key).GetPath());
  if (!bytes) co_return ForwardError(bytes);
  auto file = ManifestFile::Parse(*bytes);
  if (!file) co_return file;
  const proto::ReplicaMarker* marker = marker_log_.FindMarker(key.id);
  const std::string expected_sha256 = marker == nullptr ? "" : GetMarkerRendition(*marker).manifest_sha256();
  if (ReplicaId{file->replica.replica_id()} != key.id ||
      (!expected_sha256.empty() && ComputeSha256(file->manifest.span()) != expected_sha256)) {
    co_return MakeError(ErrorCode::kDataLoss, "{} has the content of another manifest", GetManifestFile(key).GetPath());
  }
  lost_manifests_.erase(key);
  co_return file;
}

Task<> ReplicaStore::StoreManifest(ReplicaKey key, const ManifestFile& file) {
  const auto stored = co_await directory_.ReplaceFile(GetManifestFile(key), file.Serialize());
  co_return stored ? CheckKey(key) : stored;
}

Task<ManifestFile> ReplicaStore::FetchManifest(ReplicaKey key) {
  if (const auto valid = CheckKey(key); !valid) co_return ForwardError(valid);
  const proto::ReplicaMarker* marker = marker_log_.FindMarker(key.id);
  if (marker == nullptr) {
    co_return MakeError(ErrorCode::kUnavailable, "replica {} has no commit marker yet", FormatId(key.id));
  }
  proto::ReplicaLocation location;
  *location.mutable_replica() = marker->replica();
  *location.mutable_group() = membership_.GetGroupConfig();
  ReplicaReader peers(loop_, context_.rpc_client, location);
  for (SlotIndex slot = 0; slot < kMaxGroupSize; ++slot) {
    if (slot == key.slot || HasSlot(membership_.GetSuspectedSlots(), slot)) peers.AvoidSlot(slot);
  }
  const std::string manifest_sha256 = GetMarkerRendition(*marker).manifest_sha256();
  auto manifest = co_await peers.FetchManifest(manifest_sha256);
  proto::GetFormerManifestRequest request;
  request.set_group(key.group);
  request.set_slot(key.slot);
  request.set_replica_id(std::to_underlying(key.id));
  const std::vector<std::string> former_addresses = membership_.ListFormerHolderAddresses();
  for (const std::string& address : former_addresses) {
    if (manifest) break;
    const auto inherited = co_await CallRpc<Buffer>(context_.rpc_client, address, request, kFormerManifestTimeout);
    if (inherited && ComputeSha256(inherited->span()) == manifest_sha256) manifest = inherited;
  }
  if (!manifest) {
    const auto alternates = co_await LocateAlternates(key.id);
    for (const proto::ReplicaLocation& alternate : *alternates) {
      ReplicaReader reader(loop_, context_.rpc_client, alternate);
      if (!manifest) manifest = co_await reader.FetchManifest(manifest_sha256);
    }
  }
  if (!manifest) co_return ForwardError(manifest);
  co_return ManifestFile{location.replica(), *manifest};
}

bool ReplicaStore::IsManifestLost(ReplicaId id) const {
  const auto key = GetKey(id);
  return key && lost_manifests_.contains(*key);
}

bool ReplicaStore::IsLost(ReplicaId id, std::optional<PieceId> piece) const {
  return replicas_without_alternates_.contains(id) && (IsManifestLost(id) || has_recovery_failed_(id, piece));
}

Task<ManifestFile> ReplicaStore::RepairManifest(ReplicaKey key) {
  auto file = co_await FetchManifest(key);
  if (!file && file.error().code == ErrorCode::kDataLoss && lost_manifests_.insert(key).second) {
    co_await SetFlag(key, FileKind::kDamageFlag, true);
  }
  if (!file) co_return file;
  lost_manifests_.erase(key);
  const auto lock = co_await manifest_repair_lock_.Acquire();
  const auto replaced = co_await StoreManifest(key, *file);
  RecordRepairWrite(replaced);
  if (!replaced) co_return ForwardError(replaced);
  spdlog::warn("replaced the unreadable {} with a peer's copy", GetManifestFile(key).GetPath());
  co_return file;
}

Task<std::vector<proto::ReplicaLocation>> ReplicaStore::LocateAlternates(ReplicaId id) {
  std::vector<proto::ReplicaLocation> alternates;
  const std::string owner_address = membership_.GetOwnerAddress();
  if (owner_address.empty() || !marker_log_.IsCommitted(id)) co_return alternates;
  proto::LocateAlternatesRequest request;
  *request.mutable_marker() = *marker_log_.FindMarker(id);
  const auto reply =
      co_await CallRpc<proto::AlternateReplicas>(context_.rpc_client, owner_address, request, kLocateTimeout);
  if (!reply) co_return alternates;
  replicas_without_alternates_.erase(id);
  if (reply->are_exhausted()) replicas_without_alternates_.insert(id);
  for (const proto::ReplicaLocation& location : reply->replicas()) {
    if (IsValidLocation(location) && ReplicaId{location.replica().replica_id()} != id) {
      alternates.push_back(location);
    }
  }
  co_return alternates;
}

Task<> ReplicaStore::SetFlag(ReplicaKey key, FileKind kind, bool is_set) {
  const ReplicaFile flag{key, kind};
  Semaphore& flag_lock = flag_locks_.try_emplace(kind, loop_, 1).first->second;
  const auto lock = co_await flag_lock.Acquire();
  if (directory_.HasFile(flag) == is_set) co_return {};
  if (is_set) co_return co_await directory_.CreateEmptyFile(flag);
  co_return co_await directory_.RemoveFile(flag);
}

Result<PieceLocation> ReplicaStore::LocatePiece(const ReplicaLayout& replica, PieceId piece) const {
  if (const auto valid = CheckKey(replica.key); !valid) return ForwardError(valid);
  const ReplicaFile file = GetLayerFile(replica.key, piece.layer);
  if (!replica.map.IsValidPiece(piece) || replica.map.GetSlot(piece) != replica.key.slot || !directory_.HasFile(file)) {
    return MakeError(ErrorCode::kUnavailable, "slot {} of group {} does not hold piece {:#x} of replica {}",
                     replica.key.slot, replica.key.group, piece.Encode(), FormatId(replica.id));
  }
  return PieceLocation{file.GetPath(), replica.GetPieceOffset(piece)};
}

PartialReplica* ReplicaStore::FindPartialReplica(ReplicaId id) const {
  const auto entry = partial_replicas_.find(id);
  return entry != partial_replicas_.end() && CheckKey(entry->second->layout()->key) ? entry->second : nullptr;
}

PartialReplica* ReplicaStore::FindPartialReplica(const ReplicaLayout& replica, PieceId piece) const {
  const bool is_own_piece = CheckKey(replica.key) && piece.layer == 0 && replica.map.IsValidPiece(piece) &&
                            replica.map.GetSlot(piece) == replica.key.slot;
  return is_own_piece ? FindPartialReplica(replica.id) : nullptr;
}

void ReplicaStore::SetPartialReplica(ReplicaId id, PartialReplica* replica) {
  partial_replicas_.erase(id);
  if (replica != nullptr) partial_replicas_[id] = replica;
}

uint32_t ReplicaStore::GetMirrorLevel(ReplicaId id) const {
  const proto::ReplicaMarker* marker = marker_log_.FindMarker(id);
  return marker != nullptr && IsCommitMarker(*marker) ? marker->replica().mirror_level() : 0;
}

uint32_t ReplicaStore::GetUsableMirrorLevel(const ReplicaLayout& replica, UnitIndex unit) const {
  const bool holds_layers = replica.map.GetSlot(PieceId::ForParity(replica.map.GetStripe(unit))) == replica.key.slot;
  return holds_layers ? std::min(GetStoredMirrorLevel(replica.id), GetTargetMirrorLevel(replica.id))
                      : GetMirrorLevel(replica.id);
}

uint32_t ReplicaStore::GetTargetMirrorLevel(ReplicaId id) const {
  if (!marker_log_.IsCommitted(id)) return 0;
  return std::max(GetMirrorLevel(id), marker_log_.FindMarker(id)->target_mirror_level());
}

uint32_t ReplicaStore::GetStoredMirrorLevel(ReplicaId id) const {
  const auto key = GetKey(id);
  uint32_t level = 0;
  while (key && directory_.HasFile(GetLayerFile(*key, level + 1))) ++level;
  return level;
}

std::vector<std::pair<ReplicaFile, uint64_t>> ReplicaStore::ListLayerFiles() const {
  std::vector<std::pair<ReplicaFile, uint64_t>> files;
  std::ranges::copy_if(directory_.file_sizes(), std::back_inserter(files),
                       [](const auto& entry) { return entry.first.kind == FileKind::kLayer && entry.second > 0; });
  return files;
}

void ReplicaStore::ReportDamage(ReplicaId id, std::optional<PieceId> piece) {
  if (damage_handler_) damage_handler_(id, piece);
}

Task<Buffer> ReplicaStore::ReadFromFormerHolders(ReplicaHandle replica, PieceId piece,
                                                 std::set<std::string>* exhausted_addresses) {
  const std::vector<PieceId> pieces{piece};
  const std::vector<std::string> addresses = membership_.ListFormerHolderAddresses();
  for (const std::string& address : addresses) {
    const PieceSource source = CreateFormerHolderSource(context_, replica, address);
    auto bytes = co_await source(pieces);
    if (bytes) co_return bytes;
    const bool is_absent = bytes.error().code == ErrorCode::kDataLoss || bytes.error().code == ErrorCode::kNotFound;
    if (is_absent && exhausted_addresses != nullptr) exhausted_addresses->insert(address);
  }
  co_return MakeError(ErrorCode::kUnavailable, "no former holder of slot {} supplies piece {:#x} of replica {}",
                      replica->key.slot, piece.Encode(), FormatId(replica->id));
}

void ReplicaStore::RecordRepairWrite(const Result<>& result) {
  if (result) return repair_failure_times_.reset();
  const TimePoint now = loop_.Now();
  const bool is_repeated = repair_failure_times_ && now - repair_failure_times_->second < kRepairFailureRetention;
  repair_failure_times_ = {is_repeated ? repair_failure_times_->first : now, now};
}

Duration ReplicaStore::GetRepairFailureDuration() const {
  if (!repair_failure_times_ || loop_.Now() - repair_failure_times_->second >= kRepairFailureRetention) return {};
  return repair_failure_times_->second - repair_failure_times_->first;
}

Task<Permit> ReplicaStore::LockReplica(ReplicaId id) {
  std::erase_if(replica_locks_, [](const auto& entry) { return entry.second.IsIdle(); });
  return replica_locks_.try_emplace(id, loop_, 1).first->second.Acquire();
}

bool ReplicaStore::IsLocked(ReplicaId id) const {
  const auto lock = replica_locks_.find(id);
  return lock != replica_locks_.end() && !lock->second.IsIdle();
}

}  // namespace stripecast
