#include "headend/catalog/catalog_context.h"

#include <bit>
#include <ranges>
#include <set>

#include "base/hash.h"
#include "headend/placement/copy_settlement.h"
#include "metadata/group_fence.h"
#include "protocol/catalog_stamp.h"

namespace stripecast {

std::function<void(Result<>)> JoinCompletions(size_t count, Completion<> done) {
  struct State {
    size_t remaining_count;
    Completion<> done;
    Result<> result;
  };
  return [state = std::make_shared<State>(State{count, std::move(done)})](Result<> result) {
    if (state->result) state->result = std::move(result);
    if (--state->remaining_count == 0) state->done(state->result);
  };
}

bool CatalogContext::IsRestored(const GroupView& group) const { return store.IsGroupRestored(group.config.group_id()); }

Result<> CatalogContext::CheckGroupsAreRestored() const {
  if (!cluster.IsLoaded()) return MakeError(ErrorCode::kUnavailable, "the head-end is starting");
  const proto::CatalogStamp& stamp = store.state().stamp();
  std::set<GroupIndex> unread_groups;
  for (const proto::GroupEntry& entry : stamp.groups()) {
    if (!entry.is_removed() &&
        (cluster.FindGroup(entry.group()) == nullptr || !store.IsGroupRestored(entry.group_id()))) {
      unread_groups.insert(entry.group());
    }
  }
  for (const auto& [index, group] : cluster.GetGroups()) {
    if (FindGroupEntry(stamp, index) == nullptr) unread_groups.insert(index);
  }
  const auto lost = std::ranges::find_if(unread_groups, std::bind_front(&CatalogContext::MayBeLost, this));
  if (lost != unread_groups.end()) {
    return MakeError(ErrorCode::kUnavailable,
                     "the catalog has not read the markers of group {}, because too few of its nodes answer; {}", *lost,
                     SuggestRemedy(*lost));
  }
  if (!unread_groups.empty()) {
    return MakeError(ErrorCode::kUnavailable,
                     "the catalog is being restored from the nodes: it has {} titles so far, and has yet to read the "
                     "markers of group {}{}; retry",
                     store.index().totals().title_count, *unread_groups.begin(),
                     unread_groups.size() == 1 ? "" : fmt::format(" and {} more", unread_groups.size() - 1));
  }
  if (stamp.groups().empty()) return MakeError(ErrorCode::kUnavailable, "no group has registered yet");
  return {};
}

// Healthy nodes look unreachable until they have registered, and to a head-end that is busy with a restore.
bool CatalogContext::MayBeLost(GroupIndex index) const {
  const GroupView* group = cluster.FindGroup(index);
  return (group == nullptr || !group->CanTolerate(group->unreachable_slots)) &&
         loop.Now() - store.restore_progress_time() >= kRegistrationWindow;
}

std::string CatalogContext::SuggestRemedy(GroupIndex index) const {
  if (!MayBeLost(index)) return "retry, and start any that `stripecast status` shows as down";
  return fmt::format("start them, or run `stripecast groups abandon {}` if their disks are lost", index);
}

Result<> CatalogContext::CheckGroupIsEmpty(GroupIndex group) const {
  if (auto complete = CheckComplete(); !complete) return complete;
  const size_t replica_count = store.index().GetGroupContents(group).replicas.size();
  if (replica_count == 0) return {};
  return MakeError(ErrorCode::kFailedPrecondition,
                   "group {} still holds {} replicas; each leaves when a healthy group has a copy "
                   "and its streams have ended",
                   group, replica_count);
}

const GroupView* CatalogContext::FindOwnedGroup(const proto::ReplicaRecord& replica) const {
  const GroupView* group = cluster.FindGroup(replica.info().group());
  return group != nullptr && group->is_owned && IsRestored(*group) ? group : nullptr;
}

bool CatalogContext::IsIntact(const proto::ReplicaRecord& replica) const {
  return IsReplicaIntact(cluster.GetGroups(), replica);
}

ReplicaPredicate CatalogContext::GetIntactPredicate() const { return std::bind_front(&CatalogContext::IsIntact, this); }

bool CatalogContext::AwaitsCopies(const proto::TitleRecord& title) const {
  if (!LacksPreparedCopies(title)) return false;
  const GroupSpaces spaces = GetGroupSpaces(cluster.GetGroups(), store.index());
  return AwaitsPreparedCopies({spaces, title, loop.GetWallTime()});
}

std::vector<const proto::ReplicaRecord*> CatalogContext::RankReplicas(const proto::TitleRecord& title, uint64_t version,
                                                                      std::optional<uint32_t> part) const {
  std::multimap<std::tuple<bool, bool, int, double>, const proto::ReplicaRecord*> ranked_replicas;
  for (const auto& replica : title.replicas()) {
    if (replica.version() != version || !IsPublished(replica) || (part && GetPartIndex(replica) != *part)) continue;
    const GroupView* group = cluster.FindGroup(replica.info().group());
    if (group == nullptr) continue;
    ranked_replicas.emplace(std::tuple(!IsIntact(replica), IsRetiring(replica), std::popcount(group->GetFaultySlots()),
                                       group->admission.utilization()),
                            &replica);
  }
  const auto replicas = std::views::values(ranked_replicas);
  return {replicas.begin(), replicas.end()};
}

proto::ReplicaLocation CatalogContext::LocateReplica(const proto::ReplicaRecord& replica) const {
  proto::ReplicaLocation location;
  *location.mutable_replica() = replica.info();
  *location.mutable_group() = cluster.FindGroup(replica.info().group())->config;
  location.set_is_damaged(!IsIntact(replica));
  location.set_is_retiring(IsRetiring(replica));
  return location;
}

proto::TitleLocation CatalogContext::LocateVersion(const proto::TitleRecord& title,
                                                   const proto::TitleInfo& version) const {
  proto::TitleLocation location;
  *location.mutable_title() = version;
  for (const auto* replica : RankReplicas(title, version.version())) *location.add_replicas() = LocateReplica(*replica);
  location.set_awaits_copies(AwaitsCopies(title));
  return location;
}

void CatalogContext::UpdateReplica(ReplicaId id, std::function<void(CatalogStore::Draft&, proto::ReplicaRecord&)> edit,
                                   Completion<> done) const {
  const proto::TitleRecord* title = store.FindByReplica(id);
  if (title == nullptr) return PostResult(loop, std::move(done), Result<>());
  store.UpdateTitle(
      title->name(),
      [id, edit = std::move(edit)](CatalogStore::Draft& draft) -> Result<> {
        if (proto::ReplicaRecord* replica = FindMutableReplica(draft.title, id)) edit(draft, *replica);
        return {};
      },
      std::move(done));
}

uint64_t HashAssignments(const proto::GroupConfig& group) {
  uint64_t hash = group.group_id();
  for (const auto& slot : group.slots()) hash = MixHash(MixHash(hash, slot.node_id()), slot.epoch());
  return hash;
}

bool RequireAssignments(const GroupView* group, uint64_t assignment_hash, CatalogStore::Draft& draft) {
  if (group == nullptr || HashAssignments(group->config) != assignment_hash) return false;
  draft.conditions.push_back(MakeAssignmentCondition(group->config));
  return true;
}

}  // namespace stripecast
