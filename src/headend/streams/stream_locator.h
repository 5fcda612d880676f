#pragma once

#include "headend/accounts/position_copier.h"
#include "headend/admission/group_admission.h"

namespace stripecast {

struct LocatedStream {
  proto::StreamRecord record;   // Its resume epoch is 0 if the operation is the stream's first admission.
  RevocationSet revocations;    // Those that may cover the stream or the operation's URL.
  bool is_elsewhere = false;    // The operation must follow `record` to its group.
  bool has_final_copy = false;  // The shard shows that no group serves the ticket of `record`.
};

// Finds the current state of a stream for the owner of one group.
//
// It merges the group's record with the copy in the stream's account shard, which names the group of the latest ticket.
// If that group is unavailable or lost, the copy replaces its record, provided that it is final, the viewer supplies
// its position, or the operation allows a stale one. When the group returns, the same merge shows its owner that the
// stream has left. Not thread-safe.
class StreamLocator {
 public:
  // The referents must outlive this object.
  StreamLocator(StreamContext context, StreamRouter& router, StreamRegistry& registry, PositionQuorum& quorum,
                GroupAdmission& admission, PositionCopier& copier)
      : context_(context),
        group_(quorum.fence().group()),
        router_(router),
        registry_(registry),
        quorum_(quorum),
        admission_(admission),
        copier_(copier) {}

  Task<LocatedStream> LocateStream(const proto::StreamOperation& operation);
  // Ends this group's part in a stream whose merged `record` has a later ticket in another group.
  Task<> YieldStream(proto::StreamRecord record);

 private:
  // The next two require it.
  Task<> ConfirmHolder(const proto::StreamRecord& record);
  [[nodiscard]] bool IsElsewhere(const proto::StreamRecord& record) const;
  [[nodiscard]] bool IsHolderAvailable(const proto::StreamRecord& record,
                                       const proto::StreamOperation& operation) const;
  // `record` is this group's.
  Task<StreamRegistry::StreamCopy> ReadCopy(const proto::StreamOperation& operation, const proto::StreamRecord& record);
  // Returns the error for a stream of which neither this group nor `copy` has a record.
  [[nodiscard]] std::unexpected<Error> ExplainAbsence(const proto::StreamOperation& operation,
                                                      const StreamRegistry::StreamCopy& copy) const;

  StreamContext context_;
  GroupIndex group_;
  StreamRouter& router_;
  StreamRegistry& registry_;
  PositionQuorum& quorum_;
  GroupAdmission& admission_;
  PositionCopier& copier_;
};

}  // namespace stripecast
