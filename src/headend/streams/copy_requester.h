#pragma once

#include <map>

#include "base/task.h"
#include "headend/placement/demand.pb.h"
#include "headend/streams/stream_context.h"

namespace stripecast {

// Asks for a partial copy of a title that all of its groups refuse; see CopyOpener. The refused requests of a crowd
// share one call. Not thread-safe.
class CopyRequester {
 public:
  explicit CopyRequester(StreamContext context) : context_(context) {}

  // Succeeds if the stream of `ticket` should be tried again: a group outside `refusing_groups` may take it now, or a
  // partial copy in one of `link_limited_groups` has got a larger feed.
  Task<> RequestCopy(const proto::Ticket& ticket, std::vector<GroupIndex> refusing_groups,
                     std::vector<GroupIndex> link_limited_groups);

 private:
  // Returns the least utilized group with a complete copy, or null if no group could take another.
  [[nodiscard]] const GroupView* ChooseSource(const proto::TitleRecord& title) const;
  // Returns a partial replica in one of `groups` that has room otherwise, or null.
  [[nodiscard]] const proto::ReplicaRecord* FindFeedLimitedReplica(const proto::TitleRecord& title,
                                                                   const std::vector<GroupIndex>& groups) const;
  Task<> SendRequest(std::string address, proto::OpenCopyRequest request);

  StreamContext context_;
  // The titles with a call in progress, or with one that has just failed.
  std::map<TitleId, std::optional<std::vector<Completion<>>>> calls_;
  TaskGroup tasks_;
};

}  // namespace stripecast
