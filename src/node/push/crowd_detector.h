#pragma once

#include <list>
#include <map>

#include "base/callback.h"
#include "node/storage/replica_layout.h"
#include "protocol/viewer.pb.h"

namespace stripecast {

// Finds the adaptive streams that need the same units at about the same time, and so would queue on one node while the
// others are idle. A gateway cannot delay its players as StartPacer requires, but it can prefetch for them.
// Not thread-safe.
class CrowdDetector {
 public:
  class Member;

 private:
  struct Audience {
    std::list<Member*> members;
    double max_unit_seconds = 0;  // Of a node's link; 0 until the replica has had kMinCrowdSize members.
  };

 public:
  // One adaptive session, for as long as it is connected.
  class Member {
   public:
    // The referents must outlive the member. `on_crowded` runs every few seconds while the session is in a crowd, and
    // must not destroy a member.
    Member(CrowdDetector& detector, const ReplicaLayout& replica, Callback<> on_crowded);
    Member(const Member&) = delete;
    Member& operator=(const Member&) = delete;
    ~Member();

    // Applies a valid schedule that arrived at `now`.
    void ApplySchedule(const proto::Schedule& schedule, TimePoint now);

   private:
    friend class CrowdDetector;

    CrowdDetector& detector_;
    const ReplicaLayout& replica_;
    Callback<> on_crowded_;
    Audience& audience_;
    std::list<Member*>::iterator entry_;
    uint64_t generation_ = 0;
    Duration playhead_{};  // At schedule_time_.
    TimePoint schedule_time_;
    bool is_playing_ = false;
    TimePoint next_notice_time_;
  };

  explicit CrowdDetector(double node_bytes_per_second) : node_bytes_per_second_(node_bytes_per_second) {}

  // Call several times a second.
  void NotifyCrowds(TimePoint now);

 private:
  void NotifyAudience(Audience& audience, TimePoint now) const;

  double node_bytes_per_second_;
  TimePoint next_check_time_;
  std::map<ReplicaId, Audience> audiences_;
};

}  // namespace stripecast
