#pragma once

#include <bit>
#include <memory>

#include "headend/catalog/catalog_options.h"
#include "headend/catalog/catalog_store.h"
#include "headend/catalog/title_edits.h"
#include "headend/cluster/cluster_view.h"
#include "headend/headend_context.h"
#include "headend/placement/demand_source.h"
#include "protocol/slot_target.h"
#include "rpc/rpc.pb.h"

namespace stripecast {

// The nodes of all groups register within this time of each other.
constexpr Duration kRegistrationWindow = 8s;

// Returns a function to be called once for each of `count` > 0 operations. The last call runs `done` with the first
// error.
std::function<void(Result<>)> JoinCompletions(size_t count, Completion<> done);

// What the catalog's components share. The referents outlive the components.
struct CatalogContext {
  // Returns whether the catalog lists everything that was ever published to `group`.
  [[nodiscard]] bool IsRestored(const GroupView& group) const;
  // Fails unless that holds for every group that the cluster's records or the group directory list as present.
  [[nodiscard]] Result<> CheckGroupsAreRestored() const;
  // Fails while titles may be missing or outdated. No title may be changed then.
  [[nodiscard]] Result<> CheckComplete() const { return store.CheckComplete(); }
  // Returns whether too many nodes of the group are unreachable, and neither a start nor a restore explains that.
  [[nodiscard]] bool MayBeLost(GroupIndex index) const;
  // Returns the end of an error about nodes of the group that have not answered. Only then does it name abandonment.
  [[nodiscard]] std::string SuggestRemedy(GroupIndex index) const;
  [[nodiscard]] Result<> CheckGroupIsEmpty(GroupIndex group) const;
  // Returns null unless this head-end owns the replica's group and that group is restored.
  [[nodiscard]] const GroupView* FindOwnedGroup(const proto::ReplicaRecord& replica) const;
  [[nodiscard]] bool IsIntact(const proto::ReplicaRecord& replica) const;
  [[nodiscard]] ReplicaPredicate GetIntactPredicate() const;
  // See AwaitsPreparedCopies.
  [[nodiscard]] bool AwaitsCopies(const proto::TitleRecord& title) const;
  [[nodiscard]] ReplicaId GenerateReplicaId() const { return ReplicaId{loop.GenerateRandom()}; }
  [[nodiscard]] ReplicaIdGenerator GetReplicaIdGenerator() const {
    return std::bind_front(&CatalogContext::GenerateReplicaId, this);
  }
  // Returns the published replicas of `version`, or of one part of it: intact before damaged, serving before retiring,
  // and then those of the healthiest and idlest groups first.
  [[nodiscard]] std::vector<const proto::ReplicaRecord*> RankReplicas(
      const proto::TitleRecord& title, uint64_t version, std::optional<uint32_t> part = std::nullopt) const;
  // `replica` must be a result of RankReplicas.
  [[nodiscard]] proto::ReplicaLocation LocateReplica(const proto::ReplicaRecord& replica) const;
  // Returns `version` with its replicas, in the order of RankReplicas.
  [[nodiscard]] proto::TitleLocation LocateVersion(const proto::TitleRecord& title,
                                                   const proto::TitleInfo& version) const;

  // Runs `edit` in a catalog update if the replica still exists.
  void UpdateReplica(ReplicaId id, std::function<void(CatalogStore::Draft&, proto::ReplicaRecord&)> edit,
                     Completion<> done) const;

  // Sends `request` to the slots of `group` in `slots`, and completes when all calls have.
  template <typename Request>
  void CallSlots(const proto::GroupConfig& group, SlotMask slots, Request request, Duration timeout,
                 Completion<> done) const {
    const auto on_reply =
        JoinCompletions(std::popcount(slots & GetErasureScheme(group).GetAllSlots()), std::move(done));
    for (SlotIndex slot = 0; std::cmp_less(slot, group.slots_size()); ++slot) {
      if (!HasSlot(slots, slot)) continue;
      *request.mutable_target() = GetSlotTarget(group, slot);
      headend.rpc_client.Call<proto::Empty>(
          GetSlotAddress(group, slot), request, timeout,
          [on_reply](const Result<proto::Empty>& reply) { on_reply(reply ? Result<>() : ForwardError(reply)); });
    }
  }

  HeadendContext headend;
  EventLoop& loop;
  ClusterView& cluster;
  CatalogStore& store;
  DemandSource& demand;
  CatalogOptions options;
};

// Changes whenever a slot of `group` changes its holder or epoch.
uint64_t HashAssignments(const proto::GroupConfig& group);

// Returns false if `group` has changed since `assignment_hash` was taken. Otherwise, makes `draft` conditional on it.
bool RequireAssignments(const GroupView* group, uint64_t assignment_hash, CatalogStore::Draft& draft);

}  // namespace stripecast
