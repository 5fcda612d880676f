#pragma once

#include <limits>

#include "headend/admission/group_admission.h"

namespace stripecast {

// Moves the streams that one owned group cannot or should not serve to the other replicas of their titles:
//   - all of them while it has more faulty slots than parities;
//   - those that its nodes shed in a shortfall, and a margin;
//   - during a drain, those whose replica has been copied, or is a withdrawn partial one that delays the drain.
// A stream that finds no capacity stays. A group without a write quorum moves nothing; its viewers then renew their
// tickets with their own positions. Not thread-safe.
class StreamEvacuator {
 public:
  using Executor = StreamRouter::Executor;

  // `admission` must outlive this object. `execute` performs an operation in `group`, and `on_moved` runs for each
  // stream that has left.
  StreamEvacuator(StreamContext context, GroupIndex group, GroupAdmission& admission, Executor execute,
                  Callback<StreamId> on_moved)
      : context_(context),
        group_(group),
        admission_(admission),
        execute_(std::move(execute)),
        on_moved_(std::move(on_moved)) {}

 private:
  struct Candidate {
    StreamId id{};
    ReplicaId replica{};
    uint64_t resume_epoch = 0;
    int64_t admission_unix_us = 0;
    bool is_urgent = false;  // Its viewer has stalled, or soon will.
  };

  Task<> RunRounds();
  // The streams that the nodes retain nearly saturate them, and stall at the next peak of their bitrates. Whenever the
  // nodes' cutoff falls, move_cutoff_ therefore excludes as many streams again, but at most half of the retained ones.
  void UpdateCutoff();
  // Returns the streams to move. Nodes shed the latest admission first, so the list begins with that.
  [[nodiscard]] std::vector<Candidate> ListCandidates() const;
  [[nodiscard]] bool HasDestination(const proto::TitleRecord& title, const proto::ReplicaRecord& replica) const;
  Task<> MoveStream(Candidate candidate);

  StreamContext context_;
  GroupIndex group_;
  GroupAdmission& admission_;
  Executor execute_;
  Callback<StreamId> on_moved_;
  int64_t reported_cutoff_ = std::numeric_limits<int64_t>::max();
  int64_t move_cutoff_ = std::numeric_limits<int64_t>::max();  // Streams with a later admission time move.
  std::set<StreamId> moving_ids_;
  std::map<ReplicaId, TimePoint> retry_times_;  // Of the replicas of which a stream has just failed to move.
  TaskGroup moves_;
  Task<> rounds_ = RunRounds();
};

}  // namespace stripecast
