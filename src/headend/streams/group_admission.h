#pragma once

#include <deque>

#include "headend/catalog/demand_source.h"
#include "headend/streams/overload_limit.h"
#include "headend/streams/reservation_tracker.h"
#include "headend/streams/stream_router.h"

namespace stripecast {

// The mean delay after which a refused viewer retries.
constexpr Duration kRefusalRetryDelay = 1s;

// Admits streams to one owned group. A ticket exists only after a write quorum has its record, so the next owner
// recovers every reservation and a deposed owner admits no one. Completions may run inside the call. Not thread-safe.
class GroupAdmission {
 public:
  // `quorum` must outlive this object.
  GroupAdmission(StreamContext context, PositionQuorum& quorum);

  // Every other method requires it.
  [[nodiscard]] bool IsRecovered() const { return tracker_.is_recovered(); }

  // Performs StreamOperation::RESERVE.
  void ReserveStream(proto::StreamRecord record, bool is_last_replica, RecordCompletion done);

  // Returns null if the stream has no reservation here.
  [[nodiscard]] const Reservation* FindReservation(StreamId id) const { return table_.FindReservation(id); }
  // Passes the stream's reservation, which must exist, to a ticket with a new epoch. It needs no capacity.
  void ReissueTicket(proto::StreamRecord record, RecordCompletion done);
  // Passes the stream's reservation, which must exist, to the ticket of `record`, which another group has issued.
  void AdoptTicket(proto::StreamRecord record, RecordCompletion done);
  // Restarts the expiry of the stream's reservation, which must exist.
  void ExtendReservation(StreamId id) { table_.PutReservation(id, *FindReservation(id)); }
  void ReleaseStream(StreamId id);

  [[nodiscard]] proto::AdmissionStatus GetStatus() const;
  [[nodiscard]] proto::GroupDemand GetDemand();
  [[nodiscard]] ReplicaPins GetReplicaPins(ReplicaId replica) const;

 private:
  struct Refusal {
    TimePoint time;
    ReplicaId replica{};
    double bits_per_second = 0;
  };

  [[nodiscard]] GroupResources GetResources() const;
  // Returns how many streams of the current mix fit, and the load of one.
  [[nodiscard]] std::pair<uint32_t, StreamLoad> EstimateCapacity() const;
  [[nodiscard]] StreamId GenerateStreamId() const;
  void StoreRecord(proto::StreamRecord record, RecordCompletion done);
  void ExpireRefusals();

  StreamContext context_;
  GroupIndex group_;
  PositionQuorum& quorum_;
  ReservationTable table_;
  ReservationTracker tracker_;
  OverloadLimit overload_limit_;
  TimePoint copy_reserve_end_time_;
  std::deque<Refusal> refusals_;
};

}  // namespace stripecast
