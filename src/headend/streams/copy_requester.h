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

  // Succeeds if the stream of `ticket` should be tried again, because a group outside `refusing_groups` may take it
  // now.
  Task<> RequestCopy(const proto::Ticket& ticket, std::vector<GroupIndex> refusing_groups);

 private:
  // Returns the least utilized group with a complete copy. Fails if no group could take another.
  [[nodiscard]] Result<const GroupView*> ChooseSource(const proto::TitleRecord& title) const;
  Task<> SendRequest(std::string address, proto::OpenCopyRequest request);

  StreamContext context_;
  // The titles with a call in progress, or with one that has just failed.
  std::map<TitleId, std::optional<std::vector<Completion<>>>> calls_;
  TaskGroup tasks_;
};

}  // namespace stripecast
