#include "headend/catalog/rights_copier.h"

#include <set>

#include "base/quote.h"
#include "headend/catalog/marker_sender.h"
#include "protocol/catalog_stamp.h"

namespace stripecast {
namespace {

constexpr size_t kRightsGroupCount = 2;
// For one step.
constexpr size_t kMaxScannedTitleCount = 4096;
constexpr size_t kMaxCopyCount = 60;

}  // namespace

const GroupView* RightsCopier::FindTargetGroup(const proto::TitleRecord& title) const {
  // The stamp keeps the window of a name that was never saved; see pending_windows.h.
  if (title.rights().command() == 0 || title.last_version() == 0) return nullptr;
  std::set<GroupIndex> holders;
  if (HasRightsCopy(title))
    holders.insert(title.rights_copies().groups().begin(), title.rights_copies().groups().end());
  for (const proto::ReplicaRecord& replica : title.replicas()) {
    if (IsServing(replica)) holders.insert(replica.info().group());
  }
  std::erase_if(holders, [this](GroupIndex index) {
    const GroupView* group = context_.cluster.FindGroup(index);
    return group == nullptr || group->config.is_draining();
  });
  if (holders.size() >= kRightsGroupCount) return nullptr;
  const GroupView* target = nullptr;
  for (const auto& [index, group] : context_.cluster.GetGroups()) {
    if (holders.contains(index) || group.config.is_draining() || !group.IsReadable() || !context_.IsRestored(group))
      continue;
    if (target == nullptr || MakeRightsTombstoneId(title, group.config) > MakeRightsTombstoneId(title, target->config))
      target = &group;
  }
  return target;
}

Task<> RightsCopier::CopyRights(proto::TitleRecord title) {
  // 1. Make the tombstone.
  const GroupView* target = FindTargetGroup(title);
  if (target == nullptr && title.current_version() == 0 && !HasRightsCopy(title) &&
      !context_.cluster.GetGroups().empty()) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "the change is in the catalog, but no readable group can store the rights of {}; start the "
                        "nodes that are down, and retry",
                        QuoteText(title.name()));
  }
  if (target == nullptr) co_return {};
  const proto::GroupConfig group = target->config;
  proto::PutMarkersRequest request;
  *request.add_markers() = MakeRightsTombstone(title, group);
  *request.mutable_stamp() = context_.store.state().stamp();

  // 2. Send it, as any marker, only from a confirmed state.
  Result<> result = co_await CallAsync(&RollbackDetector::ConfirmState, detector_);
  if (result) result = context_.store.CheckEpoch(GetEpoch(title.revision()));
  if (result) result = context_.CheckComplete();
  if (result) result = detector_.CheckQuorum();
  if (result) result = co_await PutMarkers(context_.headend.rpc_client, group, std::move(request));
  if (!result) co_return result;

  // 3. Record it.
  const CatalogStore::TitleEdit record_copy = [title_id = title.title_id(), command = title.rights().command(),
                                               index = group.group()](CatalogStore::Draft& draft) {
    if (draft.title.title_id() != title_id || draft.title.rights().command() != command) return Result<>();
    if (!HasRightsCopy(draft.title)) draft.title.clear_rights_copies();
    proto::RightsCopies& copies = *draft.title.mutable_rights_copies();
    copies.set_command(command);
    if (std::ranges::count(copies.groups(), index) == 0) copies.add_groups(index);
    return Result<>();
  };
  co_return co_await CallAsync(&CatalogStore::UpdateTitle, context_.store, title.name(), record_copy);
}

void RightsCopier::StartStep() {
  if (copies_.running_count() != 0) return;
  std::set<std::string> names;
  const auto select_title = [&](const proto::TitleRecord* title) {
    const GroupView* target = title == nullptr ? nullptr : FindTargetGroup(*title);
    if (target != nullptr && target->is_owned && IsCurrentVersionDurable(*title) && !IsWithdrawalPending(*title))
      names.insert(title->name());
  };
  // The number of pending windows is limited, and each remains until its copy exists.
  for (const proto::StampEntry& entry : context_.store.state().stamp().entries()) {
    if (IsPendingWindow(entry) && names.size() < kMaxCopyCount) select_title(context_.store.FindByName(entry.name()));
  }
  const CatalogIndex::EntryMap& entries = context_.store.index().entries();
  auto entry = entries.lower_bound(next_name_);
  for (size_t count = 0; entry != entries.end() && count < kMaxScannedTitleCount && names.size() < 2 * kMaxCopyCount;
       ++count, ++entry) {
    select_title(&entry->second.title);
  }
  next_name_ = entry == entries.end() ? "" : entry->first;
  for (const std::string& name : names) copies_.AddTask(CopyRights(*context_.store.index().FindByExactName(name)));
}

}  // namespace stripecast
