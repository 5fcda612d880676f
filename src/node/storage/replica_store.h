#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "node/membership/membership.h"
#include "node/node_context.h"
#include "node/storage/layout_cache.h"
#include "node/storage/marker_log.h"
#include "node/storage/replica_directory.h"
#include "protocol/catalog_api.pb.h"

namespace stripecast {

class PartialReplica;

struct PieceLocation {
  std::string path;
  uint64_t offset = 0;
};

// Returns whether a read that failed with `error` calls for a repair. A lack of descriptors or memory does not, nor
// does a file of a later format version.
inline bool IndicatesDamage(const Error& error) {
  return error.code != ErrorCode::kUnavailable && error.code != ErrorCode::kFailedPrecondition;
}

// The replicas on this node's disk, as seen from the slot that the node holds now.
class ReplicaStore {
 public:
  // The referents must outlive the store.
  ReplicaStore(NodeContext context, Membership& membership, ReplicaDirectory& directory, MarkerLog& marker_log);

  // Loads the directory and the marker log. Call once, and wait for the completion before any other call.
  void Recover(Completion<> done);

  // Loads a replica that is partial, or whose files for this node's slot are complete. Concurrent callers share one
  // copy, which stays in memory while a handle exists. Fails with kNotFound after a tombstone, and otherwise with
  // kUnavailable.
  void LoadReplica(ReplicaId id, Completion<ReplicaHandle> done);
  // LoadReplica for coroutines.
  Task<ReplicaHandle> LoadLayout(ReplicaId id);

  // Fails if the piece is not stored here. Needs no disk access.
  [[nodiscard]] Result<PieceLocation> LocatePiece(const ReplicaLayout& replica, PieceId piece) const;
  // Each returns null unless the replica is being copied to this node; the second also unless that includes `piece`.
  [[nodiscard]] PartialReplica* FindPartialReplica(ReplicaId id) const;
  [[nodiscard]] PartialReplica* FindPartialReplica(const ReplicaLayout& replica, PieceId piece) const;

  // Returns the mirror level that the group's owner has confirmed to be on every slot; 0 for an unknown replica.
  [[nodiscard]] uint32_t GetMirrorLevel(ReplicaId id) const;
  // Returns the highest level with which this node can reconstruct `unit`. All layers of a stripe are on the slot of
  // its P, so that slot can also use those that are kept for admitted streams.
  [[nodiscard]] uint32_t GetUsableMirrorLevel(const ReplicaLayout& replica, UnitIndex unit) const;
  // The results of GetMirrorLevel are valid while this stays the same.
  [[nodiscard]] uint64_t marker_digest() const { return marker_log_.digest(); }

  // Returns the layer files that are not empty, with their sizes.
  [[nodiscard]] std::vector<std::pair<ReplicaFile, uint64_t>> ListLayerFiles() const;

  // Queues the repair of a piece that could not be read or failed its checksum; nullopt selects the manifest.
  void ReportDamage(ReplicaId id, std::optional<PieceId> piece);

  // Reads `piece` from the first running former holder of the slot that has it intact. Adds the addresses of those that
  // certainly lack it to `exhausted_addresses`, unless that is null.
  Task<Buffer> ReadFromFormerHolders(ReplicaHandle replica, PieceId piece, std::set<std::string>* exhausted_addresses);
  [[nodiscard]] bool HasFormerHolder() const { return !membership_.ListFormerHolderAddresses().empty(); }

  // Returns whether `piece`, or with nullopt the slot's whole share, is lost: the latest attempt to recover it found
  // its stripe damaged and no copy on a running former holder, and no other replica can come to supply it. Only the
  // return of a disk that has left the group changes that.
  [[nodiscard]] bool IsLost(ReplicaId id, std::optional<PieceId> piece) const;

  // The remaining methods are for the components of StorageService.

  using DamageHandler = Callback<ReplicaId, std::optional<PieceId>>;
  void SetDamageHandler(DamageHandler handler) { damage_handler_ = std::move(handler); }
  // The predicate takes the arguments of IsLost, and returns whether the latest attempt has failed in that way.
  using LossPredicate = std::function<bool(ReplicaId, std::optional<PieceId>)>;
  void SetLossPredicate(LossPredicate predicate) { has_recovery_failed_ = std::move(predicate); }

  // For PartialReplica. Null removes the entry.
  void SetPartialReplica(ReplicaId id, PartialReplica* replica);

  // Returns the key for the current slot. Fails if the node holds no slot or the replica has a tombstone.
  [[nodiscard]] Result<ReplicaKey> GetKey(ReplicaId id) const;
  // Fails unless GetKey still returns `key`.
  [[nodiscard]] Result<> CheckKey(ReplicaKey key) const;
  // Returns whether layer 0 and the manifest are stored for the current slot.
  [[nodiscard]] bool HasReplica(ReplicaId id) const;
  // Returns how many mirror layers are on this node. A rebuild restores them last, so this may be below GetMirrorLevel.
  [[nodiscard]] uint32_t GetStoredMirrorLevel(ReplicaId id) const;
  // Like GetMirrorLevel, but includes the layers that are being built and those that are kept for admitted streams.
  [[nodiscard]] uint32_t GetTargetMirrorLevel(ReplicaId id) const;

  // Reads the stored manifest, bypassing the layout cache. Fails with kDataLoss unless it is that of the replica.
  Task<ManifestFile> ReadManifest(ReplicaKey key);
  Task<> StoreManifest(ReplicaKey key, const ManifestFile& file);
  // Returns the manifest that the replica's commit marker names, from a peer or else from another replica.
  Task<ManifestFile> FetchManifest(ReplicaKey key);
  // Replaces the stored manifest with a peer's copy.
  Task<ManifestFile> RepairManifest(ReplicaKey key);
  // Returns whether a repair has found every copy corrupt or missing. The replica then has a damage flag.
  [[nodiscard]] bool IsManifestLost(ReplicaId id) const;
  Task<ReplicaHandle> ComputeLayout(ReplicaKey key, ManifestFile file);

  // Asks the group's owner for other replicas with the same rendition and group size. Never fails.
  Task<std::vector<proto::ReplicaLocation>> LocateAlternates(ReplicaId id);
  // Creates or removes a file of FileKind::kDamageFlag or kUnverifiedFlag. Calls of one kind take effect in order.
  Task<> SetFlag(ReplicaKey key, FileKind kind, bool is_set);

  // Takes the result of each write of a repaired piece or manifest.
  void RecordRepairWrite(const Result<>& result);
  // Returns how long those writes have only failed; zero unless they are still being tried.
  [[nodiscard]] Duration GetRepairFailureDuration() const;

  // Whoever creates or removes layers of a replica holds its lock.
  Task<Permit> LockReplica(ReplicaId id);
  [[nodiscard]] bool IsLocked(ReplicaId id) const;

 private:
  Task<> LoadState(Completion<> done);
  Task<> ReadLayout(ReplicaKey key);

  NodeContext context_;
  EventLoop& loop_;
  Membership& membership_;
  ReplicaDirectory& directory_;
  MarkerLog& marker_log_;
  LayoutCache cache_;
  std::map<ReplicaKey, std::vector<Completion<ReplicaHandle>>> pending_loads_;
  std::map<ReplicaId, PartialReplica*> partial_replicas_;
  std::map<ReplicaId, Semaphore> replica_locks_;
  Semaphore manifest_repair_lock_;
  std::map<FileKind, Semaphore> flag_locks_;
  DamageHandler damage_handler_;
  LossPredicate has_recovery_failed_;
  std::set<ReplicaId> replicas_without_alternates_;  // See proto::AlternateReplicas::are_exhausted.
  std::set<ReplicaKey> lost_manifests_;
  std::optional<std::pair<TimePoint, TimePoint>> repair_failure_times_;  // The first and the latest.
  Lifetime lifetime_;
  TaskGroup tasks_;
};

}  // namespace stripecast
