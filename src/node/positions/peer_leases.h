#pragma once

#include <deque>
#include <map>

#include "node/membership/membership.h"
#include "node/positions/peer_lease.pb.h"
#include "node/positions/position_importer.h"

namespace stripecast {

// Tells whether this node has every acknowledged revocation of its group, so that it may send media to viewers.
//
// Each node keeps a lease from each peer, and counts it from the time at which it sent the request. A lease brings the
// peer's recent revocations. A node acknowledges the owner's write of a revocation only after each holder of an earlier
// lease has confirmed it, or that lease has expired. So a node that has leases from enough peers to intersect every
// write quorum has missed none. After a lapse that is too long for the peers' lists, it first copies their records.
//
// A lease also brings the peer's recent releases and resumes, which no write waits for. A node that has missed the
// owner's write would otherwise serve an ended ticket until its expiry. Not thread-safe.
class PeerLeases {
 public:
  // `on_revoked` runs for each record that a peer's lease or revocation has changed. `on_rescan` runs before a copy of
  // the peers' records, which reports no single change.
  PeerLeases(NodeContext context, const Membership& membership, PositionStore& store, Callback<StreamId> on_revoked,
             Callback<> on_rescan);

  // Call once, when the store is open.
  void AddMethods();
  // Call whenever the node starts to catch up, or loses its slot. Until Activate, it holds and grants no lease.
  void Restart();
  // Declares that the store has the records that a read quorum had at the last Restart. Further calls do nothing.
  void Activate();

  // Returns the time until which this node has every acknowledged revocation. It may be in the past.
  [[nodiscard]] TimePoint GetEndTime() const { return is_active_ && !rescan_ ? quorum_end_time_ : TimePoint::min(); }
  // Runs `done` once every peer has the revocations of `ids`, which the store has, or no lease that omits them.
  void AnnounceRevocations(const std::vector<StreamId>& ids, Callback<> done);
  // Adds `record`, which the store has, to the next leases if it ends any ticket.
  void AddFence(const proto::StreamRecord& record);

 private:
  struct Peer {
    proto::RevocationCursor cursor;
    std::vector<uint64_t> outdated_stream_ids;
    TimePoint lease_end_time = TimePoint::min();
    std::unique_ptr<Timer> renewal_timer;
  };

  void RenewLease(SlotIndex slot);
  void AcceptLease(SlotIndex slot, TimePoint request_time, const proto::PeerLease& lease);
  void StartRescan(Duration lapse);
  // Returns false if the store lacks the fence's viewer.
  bool ApplyFence(const proto::StreamFence& fence);

  void GrantLease(const proto::RenewPeerLease& request, const RpcResponder& responder);
  void AppendFence(proto::StreamFence fence);
  void ExpireFences();
  Task<> AwaitLeaseHolders(proto::AnnounceRevocations request, Callback<> done);
  Task<> AwaitLeaseHolder(std::string address, const proto::AnnounceRevocations& request, TimePoint lease_end_time);

  NodeContext context_;
  EventLoop& loop_;
  const Membership& membership_;
  PositionStore& store_;
  Callback<StreamId> on_revoked_;
  Callback<> on_rescan_;
  bool is_active_ = false;

  // As a holder of leases.
  std::map<SlotIndex, Peer> peers_;
  TimePoint quorum_end_time_;  // Before the first quorum, the time of the Restart.
  std::unique_ptr<PositionImporter> rescan_;
  Lifetime renewal_lifetime_;

  // As a grantor.
  proto::RevocationCursor cursor_;  // The end of `fences_`.
  std::deque<std::pair<TimePoint, proto::StreamFence>> fences_;
  std::map<std::string, TimePoint> granted_end_times_;  // By the holder's address.
  TimePoint orphaned_end_time_;                         // Of the leases of the slot's previous process.
  TaskGroup announcements_;
};

}  // namespace stripecast
