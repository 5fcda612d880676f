#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <map>
#include <vector>

#include "base/ids.h"
#include "headend/streams/layout_skew.h"
#include "headend/streams/phase_histogram.h"
#include "layout/stripe_map.h"

namespace stripecast {

struct Reservation {
  uint64_t resume_epoch = 0;  // Of the latest ticket.
  ReplicaId replica{};
  uint64_t seed = 0;
  UnitIndex unit_count = 0;
  StreamProfile profile;
  WallTime phase;  // See PhaseHistogram.
};

struct ReplicaUsage {
  [[nodiscard]] uint32_t GetPinnedMirrorLevel() const;

  size_t reservation_count = 0;
  double bits_per_second = 0;
  std::array<uint32_t, GetMaxMirrorLevel(kMaxGroupSize) + 1> counts_by_mirror_level{};
  PhaseHistogram phases;
};

// The reservations of one group, their total load and their expiry. Not thread-safe.
class ReservationTable {
 public:
  explicit ReservationTable(uint32_t group_size) : group_size_(group_size), skew_(group_size) {}

  [[nodiscard]] size_t size() const { return entries_.size(); }
  [[nodiscard]] const StreamLoad& load() const { return load_; }
  [[nodiscard]] const std::map<ReplicaId, ReplicaUsage>& replicas() const { return replicas_; }
  // Returns null if the stream has none. Any change of the table invalidates the result.
  [[nodiscard]] const Reservation* FindReservation(StreamId id) const;

  // Returns true if `candidate` fits beside the existing reservations, in total, in its phase and on each link.
  [[nodiscard]] bool HasCapacity(const Reservation& candidate, const GroupResources& resources);
  // Returns the reserved share of the tightest limit.
  [[nodiscard]] double GetLoadShare(const GroupResources& resources) const;

  // Adds or replaces a reservation without checking capacity, and restarts its expiry.
  void PutReservation(StreamId id, const Reservation& reservation);
  void EraseReservation(StreamId id);
  void SetMirrorLevel(StreamId id, uint32_t mirror_level);
  void SetPhase(StreamId id, WallTime phase);

  // Notes that one node has a connection of the stream. Returns its reservation, or null.
  const Reservation* RecordConnection(StreamId id, bool is_paused);

  // Advances the table's clock, which the caller stops while it cannot observe connections. Returns, in ascending
  // order, the streams that have had no connection for `reconnect_grace`, or only paused ones for `max_pause`.
  [[nodiscard]] std::vector<StreamId> AdvanceClock(Duration elapsed, Duration reconnect_grace, Duration max_pause);

 private:
  struct Entry {
    Reservation reservation;
    StreamLoad load;
    Duration connection_time{};
    Duration playing_time{};
  };

  // `sign` is 1 or -1.
  void AccountEntry(const Entry& entry, int sign);

  uint32_t group_size_;
  Duration clock_{};
  absl::flat_hash_map<StreamId, Entry> entries_;
  std::map<ReplicaId, ReplicaUsage> replicas_;
  StreamLoad load_;
  LayoutSkew skew_;
};

}  // namespace stripecast
