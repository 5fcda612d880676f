#pragma once

#include "headend/catalog/catalog_context.h"
#include "io/semaphore.h"

namespace stripecast {

// A group takes a copy for refused viewers only below this utilization.
constexpr double kMaxCopyTargetUtilization = 0.75;

// Serves OpenCopyRequest for the titles of the owned groups: reserves a feed in the source's group, starts a partial
// copy in the idlest group without the title, and has that group's nodes open it. CopyDriver does the rest.
class CopyOpener {
 public:
  explicit CopyOpener(const CatalogContext& context);

 private:
  using Edit = Result<> (CopyOpener::*)(const proto::OpenCopyRequest&, CatalogStore::Draft&) const;

  Task<> OpenCopy(proto::OpenCopyRequest request);
  Task<> GrantFeed(proto::OpenCopyRequest request, Edit edit);
  // Returns the group of a copy that takes streams or is about to, and that the requester has not tried.
  [[nodiscard]] std::optional<GroupIndex> FindUntriedCopy(const proto::TitleRecord& title,
                                                          const proto::OpenCopyRequest& request) const;
  // Fails with kResourceExhausted if the source has no crowd of the title, or no capacity for a feed.
  [[nodiscard]] Result<uint64_t> ComputeFeedRate(const proto::TitleRecord& title, GroupIndex source_group) const;
  [[nodiscard]] Result<GroupIndex> ChooseTarget(const proto::TitleRecord& title) const;
  [[nodiscard]] Result<> AddPartialCopy(const proto::OpenCopyRequest& request, CatalogStore::Draft& draft) const;
  [[nodiscard]] Result<> RaiseFeed(const proto::OpenCopyRequest& request, CatalogStore::Draft& draft) const;

  const CatalogContext& context_;
  // A feed counts in its source's load only once the catalog has it.
  Semaphore grant_lock_{context_.loop, 1};
  TaskGroup requests_;
};

}  // namespace stripecast
