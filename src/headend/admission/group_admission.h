#pragma once

#include "headend/admission/admission_forecast.h"
#include "headend/admission/cpu_capacity.h"
#include "headend/admission/recovery_pacer.h"
#include "headend/admission/refusal_log.h"
#include "headend/admission/reservation_tracker.h"
#include "headend/admission/returning_viewers.h"
#include "headend/admission/start_queue.h"
#include "headend/placement/demand_source.h"
#include "headend/streams/stream_router.h"

namespace stripecast {

// Unlike GetFaultySlots, it omits the slots that only this head-end cannot reach.
SlotMask GetFailedSlots(const GroupView& group);

// Admits streams to one owned group. A ticket exists only after a write quorum has its record, so the next owner
// recovers every reservation and a deposed owner admits no one. Completions may run inside the call. Not thread-safe.
class GroupAdmission {
 public:
  // `quorum` must outlive this object. For `on_change`, see ReservationTracker.
  GroupAdmission(StreamContext context, PositionQuorum& quorum, Callback<StreamId> on_change);

  // Every other method requires it.
  [[nodiscard]] bool IsRecovered() const { return tracker_.is_recovered(); }
  // Without it, another head-end may have admitted streams that this one does not know.
  [[nodiscard]] bool HasLease() const { return tracker_.HasLease(); }

  // Performs StreamOperation.reserve. It replaces the reservation that the stream has here, which a failure keeps.
  void ReserveStream(proto::StreamRecord record, bool is_last_replica, RecordCompletion done);

  [[nodiscard]] const ReservationTable& table() const { return table_; }
  // Returns null if the stream has no reservation here.
  [[nodiscard]] const Reservation* FindReservation(StreamId id) const { return table_.FindReservation(id); }
  // Passes the stream's reservation, which must exist, to a ticket with a new epoch. It needs no capacity.
  void ReissueTicket(proto::StreamRecord record, RecordCompletion done);
  // Queues a resume of the stream, whose reservation must exist, and returns how long its viewer waits to connect.
  Duration ScheduleResume(StreamId id);
  // Restarts the expiry of the stream's reservation, which must exist.
  void ExtendReservation(StreamId id) { table_.PutReservation(id, *FindReservation(id)); }
  // Ends the stream's reservation, if it has one with at most `resume_epoch`.
  void ReleaseStream(StreamId id, uint64_t resume_epoch) { tracker_.ReleaseStream(id, resume_epoch); }

  [[nodiscard]] proto::AdmissionStatus GetStatus() const;
  [[nodiscard]] proto::GroupDemand GetDemand();
  [[nodiscard]] ReplicaPins GetReplicaPins(ReplicaId replica) const;
  [[nodiscard]] FeedCapacity GetFeedCapacity() const;

 private:
  void UpdateCpuCapacity();
  [[nodiscard]] GroupResources GetResources() const;
  // Returns the resource that `reservation` lacks. Otherwise the caller must put it in the table.
  std::optional<Resource> TryAddStream(const Reservation& reservation, const GroupResources& resources);
  // As TryAddStream, with the capacity that stream `id` already has.
  std::optional<Resource> TryReplaceStream(StreamId id, const Reservation& reservation,
                                           const GroupResources& resources);
  // As TryReplaceStream, in the order that ReturningViewers gives.
  std::optional<Resource> TryReserveStream(const proto::StreamRecord& record, const Reservation& reservation,
                                           const GroupResources& resources);
  // Returns false if `reservation` is on a partial replica whose source could not then serve every viewer's seek.
  [[nodiscard]] bool FitsInFeed(const Reservation& reservation) const;
  Refusal MakeRefusal(Resource resource, ReplicaId replica, const GroupResources& resources);
  Task<Manifest> FetchManifest(ReplicaId replica_id);
  // Returns how many streams fit if those of the table have `load`, and the load of one.
  [[nodiscard]] std::pair<uint32_t, StreamLoad> EstimateCapacity(const GroupResources& resources,
                                                                 const StreamLoad& load) const;
  StreamId GenerateStreamId(const proto::Ticket& ticket);
  void StoreRecord(proto::StreamRecord record, RecordCompletion done);

  StreamContext context_;
  ReturningViewers returning_viewers_;
  GroupIndex group_;
  PositionQuorum& quorum_;
  ReservationTable table_;
  ReservationTracker tracker_;
  AdmissionForecast forecast_;
  CpuCapacity cpu_capacity_;
  RecoveryPacer recovery_pacer_;
  StartQueue start_queue_;
  std::unique_ptr<Timer> cpu_timer_;
  TimePoint copy_reserve_end_time_;
  TimePoint outage_hold_end_time_;
  RefusalLog refusals_;
  uint64_t serial_number_ = context_.loop.GenerateRandom();  // Of the last stream id.
};

}  // namespace stripecast
