#include "headend/catalog/catalog_damage.h"

#include <ranges>

#include "headend/catalog/title_edits.h"

namespace stripecast {
namespace {

std::set<ReplicaId> ListDamagedReplicas(const CatalogContext& context, const GroupView& group) {
  std::set<ReplicaId> ids = context.store.index().GetGroupContents(group.config.group()).damaged_replicas;
  for (const SlotView& slot : group.slots) {
    for (const uint64_t id : slot.status.storage().damaged_replica_ids()) ids.insert(ReplicaId{id});
  }
  return ids;
}

}  // namespace

std::set<const proto::TitleRecord*> FindDamagedTitles(const CatalogContext& context) {
  const ReplicaPredicate is_intact = context.GetIntactPredicate();
  std::set<const proto::TitleRecord*> titles = context.store.index().incomplete_titles();
  const auto add_if_damaged = [&](const proto::TitleRecord* title) {
    if (title != nullptr && !titles.contains(title) && IsTitleDamaged(*title, is_intact)) titles.insert(title);
  };
  const auto examine_group = [&](GroupIndex index) {
    std::ranges::for_each(context.store.index().GetGroupContents(index).titles_by_sequence | std::views::values,
                          add_if_damaged);
  };
  for (const auto& [index, group] : context.cluster.GetGroups()) {
    if (group.awaits_reports) continue;
    if (group.IsReadable()) {
      for (const ReplicaId id : ListDamagedReplicas(context, group)) add_if_damaged(context.store.FindByReplica(id));
    } else {
      examine_group(index);
    }
  }
  // The records of an abandoned group's replicas are erased in steps, and its titles are listed until then.
  for (const proto::GroupEntry& entry : context.store.state().stamp().groups()) {
    if (entry.is_removed()) examine_group(entry.group());
  }
  return titles;
}

size_t CountTitlesInUnreadableGroups(const CatalogContext& context) {
  size_t title_count = 0;
  for (const auto& [index, group] : context.cluster.GetGroups()) {
    if (!group.IsReadable()) title_count += context.store.index().GetGroupContents(index).titles_by_sequence.size();
  }
  return title_count;
}

DamageSummary SummarizeDamage(const CatalogContext& context) {
  DamageSummary summary;
  for (const auto& [index, group] : context.cluster.GetGroups()) {
    for (const ReplicaId id : ListDamagedReplicas(context, group)) {
      const proto::TitleRecord* title = context.store.FindByReplica(id);
      // Until the catalog has the group's titles, a replica without a record may be that of a current version.
      const bool may_serve = title != nullptr ? IsServing(*FindReplica(*title, id)) : !context.IsRestored(group);
      if (may_serve) ++summary.replica_counts[index];
    }
  }
  summary.list_title_names = [&context] {
    std::set<std::string> names;
    for (const proto::TitleRecord* title : FindDamagedTitles(context)) names.insert(title->name());
    return names;
  };
  return summary;
}

}  // namespace stripecast
