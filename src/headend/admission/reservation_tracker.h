#pragma once

#include <set>

#include "headend/admission/reservation_table.h"
#include "headend/streams/position_quorum.h"

namespace stripecast {

// Returns the interleaved rendition or the main track of `ticket`, or null if the catalog no longer has it.
const proto::RenditionInfo* FindRendition(const CatalogView& catalog, const proto::Ticket& ticket);

// See Reservation::pauses_without_connection. Only a gateway's viewer has a link. Another holder's ticket disconnects a
// paused viewer, which renews its own only to continue.
inline bool PausesWithoutConnection(const proto::StreamRecord& record) {
  return record.ticket().link_id() != 0 || record.viewer().has_several_holders();
}

// FindRendition must succeed for the record's ticket.
Reservation MakeReservation(const CatalogView& catalog, const proto::StreamRecord& record, GroupLayout layout);

// Keeps the reservation table of an owned group in agreement with its nodes: it recovers the table from them, polls
// them in turn for connections, closes and mirror levels, and releases expired reservations. Not thread-safe.
class ReservationTracker {
 public:
  // `quorum` and `table` must outlive the tracker. `on_change` runs for each stream whose reservation is recovered or
  // ends, whose viewer pauses, seeks or continues, or that has ended without its final copy (see NeedsFinalCopy).
  ReservationTracker(StreamContext context, PositionQuorum& quorum, ReservationTable& table,
                     Callback<StreamId> on_change);

  [[nodiscard]] bool is_recovered() const { return is_recovered_; }
  // Returns true if so many nodes have answered a recent poll that no other head-end can have claimed the group.
  [[nodiscard]] bool HasLease() const;

  // Ends the stream's reservation, if it has one with at most `resume_epoch`, and makes the nodes reject its tickets.
  void ReleaseStream(StreamId id, uint64_t resume_epoch);

 private:
  void StartRecovery();
  void RecoverStreams(const Result<StreamRecordMap>& candidates);
  // Adopts the stream's reservation if a quorum has one; otherwise repairs the nodes that missed its end.
  void ReconcileStream(StreamId id, Completion<> done);

  Task<> FindMissingCopies();

  void PollNextNode();
  void HandleViewers(const proto::ViewerList& viewers);
  void RaiseMirrorLevel(StreamId id, const Reservation& reservation, uint32_t mirror_level);
  void RepriceRequestingStreams();
  void FinishPollRound();
  // A release waits for no sync, so a crash of the nodes can undo it. Its stream would then be active for good, with no
  // entry in the table to expire or revoke. One sync in each round covers all releases since the last.
  void SyncReleases();
  // The polls may have missed a pause, its end or a close just before the gateway's connections ended.
  Task<> ReadPauseState(StreamId id);

  StreamContext context_;
  PositionQuorum& quorum_;
  ReservationTable& table_;
  Callback<StreamId> on_change_;
  GroupIndex group_;
  ErasureScheme scheme_;

  bool is_recovered_ = false;
  std::unique_ptr<Timer> recovery_timer_;
  size_t unrecovered_count_ = 0;
  Lifetime recovery_lifetime_;

  std::unique_ptr<Timer> poll_timer_;
  SlotIndex next_slot_ = 0;
  std::map<SlotIndex, TimePoint> poll_times_;  // When the last poll that each slot answered was sent.
  SlotMask answered_slots_ = 0;                // In this round.
  std::set<StreamId> unknown_ids_;             // Connected in this round, but not in the table.
  std::set<StreamId> unpaused_ids_;            // The next round releases those that have not been renewed by then.
  StreamRecordMap unsynced_releases_;          // No write quorum is known to have them on disk.
  Lifetime lifetime_;
  TaskGroup pause_reads_;
  std::optional<Task<>> copy_search_;
};

}  // namespace stripecast
