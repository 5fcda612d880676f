#pragma once

#include <list>
#include <map>

#include "auth/ticket.pb.h"
#include "base/callback.h"
#include "erasure/group_layout.h"
#include "node/membership/membership.h"
#include "node/push/crowd_spread.h"
#include "protocol/viewer.pb.h"

namespace stripecast {

// Keeps the viewers of one replica from aligning. Admission spaces their phases, but an unpause, a seek or a resume
// changes a phase without it. Where a replica has enough viewers to matter, each therefore asks one node for how long
// it must wait before its clock starts. Every node follows all phases, so that any of them can answer.
// Not thread-safe.
class StartPacer {
 public:
  class Member;

 private:
  // The streams of one replica, apart from those of gateways, whose clocks follow a download.
  struct Crowd {
    std::list<Member*> members;
    double max_unit_seconds = 0;  // Of a node's link; 0 until the crowd has had kMinCrowdSize members.
    bool is_paced = false;
    // The last result of ComputeCrowdSpread.
    CrowdLoad load;
    Duration spread{};
    TimePoint spread_expiry_time;
  };

 public:
  // One stream, for as long as it is connected.
  class Member {
   public:
    using Sender = Callback<const proto::NodeMessage&>;

    // The referents must outlive the member. `send` must not destroy a member.
    Member(StartPacer& pacer, const proto::Ticket& ticket, const ReplicaLayout& replica, SlotIndex own_slot,
           Sender send);
    Member(const Member&) = delete;
    Member& operator=(const Member&) = delete;
    ~Member();

    // Applies a valid schedule that arrived at `now`, and answers its request for a delay.
    void ApplySchedule(const proto::Schedule& schedule, TimePoint now);
    // A stream that requests its units has no schedule, and needs no `send`. It calls these two for a start or seek at
    // `playhead`, and while it plays.
    Duration RequestDelay(Duration playhead, TimePoint now);
    void RecordPhase(TimePoint phase, TimePoint now);

   private:
    friend class StartPacer;

    void AnnouncePacing();
    void RecordDelay(Duration delay, Duration playhead, TimePoint now);

    StartPacer& pacer_;
    const ReplicaLayout& replica_;
    SlotIndex own_slot_;
    Sender send_;
    double share_;  // Of each survivor's link after a failure, if the stream needs chains of its own.
    Crowd* crowd_ = nullptr;
    std::list<Member*>::iterator entry_;
    bool is_pacing_announced_ = false;
    uint64_t clock_epoch_ = 0;
    uint64_t answered_clock_epoch_ = 0;
    std::optional<TimePoint> phase_;
    // Of the last start that has requested a delay: when it is due, and its phase without that delay.
    TimePoint start_time_ = TimePoint::min();
    TimePoint requested_phase_;
  };

  StartPacer(const Membership& membership, double node_bytes_per_second)
      : membership_(membership), node_bytes_per_second_(node_bytes_per_second) {}

 private:
  void UpdatePacing(Crowd& crowd, const ReplicaLayout& replica) const;
  Duration ComputeDelay(const Member& member, Duration playhead, TimePoint now) const;
  // Returns the part of each survivor's link that one stream's own units take.
  [[nodiscard]] double GetPlayedShare(const ReplicaLayout& replica) const;
  [[nodiscard]] GroupLayout GetLayout(const ReplicaLayout& replica) const;

  const Membership& membership_;
  double node_bytes_per_second_;
  double total_share_ = 0;  // Of all members.
  std::map<ReplicaId, Crowd> crowds_;
};

}  // namespace stripecast
