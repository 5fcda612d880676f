#pragma once

#include <deque>
#include <map>
#include <set>

#include "node/storage/repairer.h"
#include "protocol/storage.pb.h"

namespace stripecast {

enum class ScrubDepth : uint8_t {
  kChecksums,
  // Also recomputes each Q from the other slots, since a Q that was computed wrongly has a valid trailer.
  kQParities,
  // Like kQParities, unless this process has recomputed every Q of the replica since its file last changed.
  kChangedQParities,
};

// Finds the damaged pieces of this slot and passes them to a Repairer.
//
// A replica is *unverified* after a read of it has failed, since damage is seldom isolated, and if the node has
// inherited its files from an earlier assignment. It stays so until a whole scrub that began after that has ended. A
// failed read also creates a flag file, so that a restart forgets nothing. Only a whole scrub that leaves no damage
// removes flags.
//
// Many damaged pieces within a short time make the whole disk *suspect*, and all its replicas unverified. A file
// records that too.
class Scrubber {
 public:
  explicit Scrubber(const StorageContext& context);
  ~Scrubber() { context_.store.SetDamageHandler(nullptr); }

  // Reads every stored piece and the manifest from the device, and waits for one attempt to repair each damaged one.
  Task<proto::ScrubResult> ScrubReplica(ReplicaId id, BackgroundClass priority,
                                        ScrubDepth depth = ScrubDepth::kChecksums);
  // Makes the replica unverified, and scrubs it in the background.
  void QueueVerification(ReplicaId id);
  // Queues the verifications that are due when the node starts with a slot or gets one.
  void QueueInitialVerifications();

  [[nodiscard]] Repairer& repairer() { return repairer_; }
  [[nodiscard]] const Repairer& repairer() const { return repairer_; }
  [[nodiscard]] bool is_disk_suspect() const { return is_disk_suspect_.value_or(false); }

  // Returns whether a committed replica is unverified, or has damage that a repair may yet remove.
  [[nodiscard]] bool HasUnverifiedData() const;
  // Returns whether the replica is not unverified and has no known damage.
  [[nodiscard]] bool IsVerified(ReplicaId id) const;

 private:
  struct Scrub {
    ReplicaId id;
    bool recomputes_q = false;
    bool has_unchecked_q = false;  // Its inputs were unavailable.
    proto::ScrubResult result;
    // Found by any read since the scrub began. Their repair may precede the scrub's own read.
    std::set<PieceId> damaged_pieces;
  };

  void RecordDamage(ReplicaId id, std::optional<PieceId> piece);
  void CountDamage();
  Task<> LoadSuspicion();
  Task<> StoreSuspicion(bool is_suspect);
  void ClearSuspicionIfVerified();
  Task<> RunVerification(ReplicaId id);
  // Returns the change time of the file with the replica's Qs, or nullopt if `depth` does not recompute them.
  Task<std::optional<WallTime>> PlanQCheck(ReplicaHandle replica, ScrubDepth depth);
  void RecordQCheck(ReplicaId id, WallTime change_time);
  Task<> ScrubManifest(ReplicaKey key, proto::ScrubResult& result);
  Task<> ScrubPiece(ReplicaHandle replica, PieceId piece, BackgroundClass priority, Permit permit, Scrub& scrub);

  const StorageContext& context_;
  prometheus::Counter& scrubbed_bytes_;
  Repairer repairer_;
  // Each with the sequence number of its latest QueueVerification.
  std::map<ReplicaId, uint64_t> unverified_replicas_;
  uint64_t last_sequence_ = 0;
  std::set<ReplicaId> queued_replicas_;  // Each has one RunVerification task.
  std::vector<std::weak_ptr<Scrub>> scrubs_;
  std::map<ReplicaId, WallTime> q_checked_change_times_;  // See PlanQCheck.
  std::optional<bool> is_disk_suspect_;                   // Absent until it is loaded.
  std::deque<TimePoint> damage_times_;
  TimePoint verification_start_time_;
  Semaphore suspicion_lock_;
  Semaphore queue_lock_;
  // One for each class, because idle reads can wait for long.
  Semaphore rebuild_read_limit_;
  Semaphore idle_read_limit_;
  TaskGroup tasks_;
};

}  // namespace stripecast
