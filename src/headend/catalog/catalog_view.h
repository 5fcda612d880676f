#pragma once

#include <string_view>

#include "base/callback.h"
#include "headend/catalog/title_record.h"

namespace stripecast {

// This head-end's copy of the whole catalog, which follows etcd within about 200 ms. See title_record.h for accessors.
class CatalogView {
 public:
  virtual ~CatalogView() = default;

  // False from the start of the process until the catalog has been read once.
  [[nodiscard]] virtual bool IsLoaded() const = 0;
  // False until the catalog has the titles of the group with this id, after a start or a loss of etcd.
  [[nodiscard]] virtual bool IsGroupRestored(uint64_t group_id) const = 0;

  // Answers *found* with the record, *absent* with kNotFound, and *unknown* with kUnavailable while the title may have
  // yet to be restored from the nodes. Use it wherever absence is reported, after Refresh. By name, only a title with a
  // current version is found; by id, a deleted one is too. A record is valid until the caller returns to the event
  // loop.
  [[nodiscard]] Result<const proto::TitleRecord*> LookUpTitle(std::string_view name) const;
  [[nodiscard]] Result<const proto::TitleRecord*> LookUpTitle(TitleId id) const;
  // Returns the answer of LookUpTitle for a `name` that has no current version.
  [[nodiscard]] std::unexpected<Error> ExplainMissingTitle(std::string_view name) const;

  // Each returns null if this copy has no record, which does not prove absence. A deleted title has a record with no
  // current version.
  [[nodiscard]] virtual const proto::TitleRecord* FindByName(std::string_view name) const = 0;
  [[nodiscard]] virtual const proto::TitleRecord* FindById(TitleId id) const = 0;
  [[nodiscard]] virtual const proto::TitleRecord* FindByReplica(ReplicaId id) const = 0;
  [[nodiscard]] virtual FeedRates GetFeedRates(GroupIndex /*source_group*/) const { return {}; }

  // Completes when the copy has every change that any head-end acknowledged before this call. Call it before reporting
  // that a title does not exist. Concurrent calls share one etcd read.
  virtual void Refresh(Completion<> done) = 0;

  // Like Refresh. In addition, no earlier update of this head-end whose outcome is unknown can take effect afterwards.
  virtual void SettleUpdates(Completion<> done) { Refresh(std::move(done)); }

  // Fails with kUnavailable while titles may be missing because they are being restored after a loss of etcd.
  [[nodiscard]] virtual Result<> CheckComplete() const { return {}; }
  // Also fails while etcd may have lost the first version of a title, which only unreachable nodes would show.
  [[nodiscard]] virtual Result<> CheckAllTitlesAreKnown() const { return CheckComplete(); }
  // Fails while etcd may have lost a change of `title` that this head-end has never read, and no node has refuted that.
  [[nodiscard]] virtual Result<> CheckTitleIsCurrent(const proto::TitleRecord& /*title*/) const { return {}; }
};

}  // namespace stripecast
