#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "erasure/stripe_map.h"
#include "headend/admission/audience.h"
#include "protocol/origin_reservation.h"

namespace stripecast {

// What the catalog knows about the units of a replica.
struct ReplicaShape {
  ReplicaId id{};
  StripeMap map;
  Duration duration{};
  double bits_per_second = 0;
  uint32_t max_unit_length = 0;
  double partial_saving = 0;  // See proto::RenditionInfo.
};

// An audio track or a lower rendition whose mirror layers the price of a stream may depend on; see MirrorPricing.
struct PricedTrack {
  ReplicaId id{};
  bool is_audio = false;
  double bits_per_second = 0;
  // The part of the stream's bitrate that counts for this replica instead of the main one, so that it gets layers too.
  double demand = 0;
  uint32_t mirror_level = 0;
  double units_per_second = 0;
};

struct Reservation {
  [[nodiscard]] CohortKey GetCohortKey() const { return CohortKey::ForStream(phase, profile, is_cached); }

  uint64_t resume_epoch = 0;  // Of the latest ticket.
  ReplicaShape replica;
  StreamProfile profile;
  WallTime phase;                           // See CohortKey.
  std::vector<ReplicaId> covered_replicas;  // The other replicas that the ticket covers.
  // The player of a gateway outlives that gateway's connections, and needs no new ones until its pause ends.
  bool pauses_without_connection = false;
  bool is_cached = false;    // See CohortKey.
  bool is_cdn = false;       // It loads the group only through the OriginReservation.
  bool is_download = false;  // It only keeps the replicas, and has no load.
  int64_t admission_unix_us = 0;
  int64_t end_unix_s = 0;  // See proto::Ticket.
  // These three are for MirrorPricing.
  bool requests_units = false;
  std::vector<PricedTrack> priced_tracks;
  std::optional<uint64_t> priced_revision;  // The TitleRecord.revision that it last applied.
};

// The reservations that cover a replica, as their main one or not.
struct ReplicaCoverage {
  [[nodiscard]] uint32_t GetPinnedMirrorLevel() const;

  size_t reservation_count = 0;
  double demand = 0;  // In bits per second. The sum over all replicas is the played rate without CDNs.
  std::array<uint32_t, kMaxMirrorLevel + 1> counts_by_mirror_level{};
};

// The reservations whose main replica it is.
struct ReplicaUsage {
  ReplicaShape shape;
  size_t reservation_count = 0;
  double bits_per_second = 0;
  Audience audience;        // The streams that are not paused.
  StreamLoad playing_load;  // Of the same streams.
};

// The reservations of one group, their total load and their expiry. Not thread-safe.
class ReservationTable {
 public:
  explicit ReservationTable(GroupLayout layout) : layout_(layout) {}

  [[nodiscard]] GroupLayout layout() const { return layout_; }
  [[nodiscard]] ErasureScheme scheme() const { return layout_.scheme(); }
  [[nodiscard]] size_t size() const { return entries_.size(); }
  // Counts the reservations that have a load, which downloads have not.
  [[nodiscard]] size_t CountViewers() const { return entries_.size() - download_count_; }
  // Includes the OriginReservation.
  [[nodiscard]] StreamLoad load() const { return AddOriginLoad(cdn_load_); }
  // Returns what load() would be with one more reservation.
  [[nodiscard]] StreamLoad ComputeLoadWith(const Reservation& reservation) const;
  // Returns the share of the played rate that is of reservations with `requests_units`.
  [[nodiscard]] double GetRequestedShare() const;
  // See GroupResources::discard_rate.
  [[nodiscard]] double discard_rate() const { return discard_rate_; }
  [[nodiscard]] const std::map<ReplicaId, ReplicaUsage>& replicas() const { return replicas_; }
  [[nodiscard]] const std::map<ReplicaId, ReplicaCoverage>& coverages() const { return coverages_; }
  // Returns null if the stream has none. Any change of the table invalidates the result.
  [[nodiscard]] const Reservation* FindReservation(StreamId id) const;
  // Returns the streams whose reservations satisfy `predicate`, in ascending order.
  [[nodiscard]] std::vector<StreamId> ListStreams(absl::FunctionRef<bool(const Reservation&)> predicate) const;

  // Calls `visit(id, reservation)` for each, in no defined order. It must not change the table.
  void VisitReservations(const auto& visit) const {
    for (const auto& [id, entry] : entries_) visit(id, entry.reservation);
  }

  // Adds or replaces a reservation without checking capacity, and restarts its expiry.
  void PutReservation(StreamId id, const Reservation& reservation);
  void EraseReservation(StreamId id);
  // Lets `update_price` change the reservation's profile and mirror levels, without restarting its expiry.
  void RepriceReservation(StreamId id, absl::FunctionRef<void(Reservation&)> update_price);
  // See OriginReservation::Update. `min_link_rate` includes the cost of reconstructions.
  void UpdateOrigin(Duration elapsed, double origin_rate, double min_link_rate);
  // Counts the viewer's buffer as discarded if `phase` is that of a seek.
  void SetPhase(StreamId id, WallTime phase);
  // Counts the viewer's buffer as discarded, as far as the title continues after `now`.
  void RecordClose(StreamId id, WallTime now);

  // Notes that one node has a connection of the stream. Returns its reservation, or null.
  const Reservation* RecordConnection(StreamId id, bool is_paused);
  [[nodiscard]] bool IsPaused(StreamId id) const { return entries_.at(id).is_paused; }
  // Returns how many streams are paused, or have had no connection for over `duration`.
  [[nodiscard]] size_t CountIdleStreams(Duration duration) const;
  // Ends a pause without counting as a connection.
  void EndPause(StreamId id);
  // Returns the streams that only a pause keeps, and that have had no connection for `duration`.
  [[nodiscard]] std::vector<StreamId> ListDisconnectedPauses(Duration duration) const;

  // Advances the table's clock, which the caller stops while it cannot observe connections. Returns, in ascending
  // order, the streams that have had no connection for `reconnect_grace`, or only paused ones for `max_pause`.
  [[nodiscard]] std::vector<StreamId> AdvanceClock(Duration elapsed, Duration reconnect_grace, Duration max_pause);

 private:
  struct Entry {
    Reservation reservation;
    StreamLoad load;
    Duration connection_time{};
    Duration playing_time{};
    bool is_paused = false;
    bool has_playhead = false;  // The viewer has reported its phase, and has not paused since.
    Duration discard_time = connection_time;
  };

  void SetPaused(Entry& entry, bool is_paused);
  void RecordDiscard(Entry& entry, Duration unplayed_duration);

  [[nodiscard]] StreamLoad AddOriginLoad(const StreamLoad& cdn_load) const;
  // `sign` is 1 or -1.
  void AccountEntry(const Entry& entry, int sign);

  GroupLayout layout_;
  Duration clock_{};
  absl::flat_hash_map<StreamId, Entry> entries_;
  std::map<ReplicaId, ReplicaUsage> replicas_;
  std::map<ReplicaId, ReplicaCoverage> coverages_;
  size_t download_count_ = 0;
  StreamLoad load_;
  StreamLoad cdn_load_;  // Of the CDN streams, as if every request missed. `load_` has the others.
  OriginReservation origin_;
  double requested_rate_ = 0;
  double discard_rate_ = 0;
};

}  // namespace stripecast
