#include "headend/placement/snapshot_builder.h"

#include "base/time.h"
#include "erasure/reconstruction_plan.h"

namespace stripecast {

SnapshotBuilder::SnapshotBuilder(const std::map<GroupIndex, GroupView>& groups, const CatalogIndex& index,
                                 CostModel cost_model)
    : groups_(groups), index_(index) {
  snapshot_.title_bytes = index.totals().data_bytes;
  snapshot_.base_bytes = index.totals().data_bytes + index.totals().parity_bytes;
  for (const auto& [group_index, space] : GetGroupSpaces(groups, index)) {
    snapshot_.stored_bytes += index.GetGroupContents(group_index).stored_bytes;
    snapshot_.reclaiming_bytes += index.GetGroupContents(group_index).reclaiming_bytes;
    snapshot_.groups.resize(group_index + 1);
    GroupSnapshot& group = snapshot_.groups.back();
    group.group_size = space.scheme.group_size();
    group.is_healthy = space.refusal_cause.empty();
    group.writable_bytes = space.accepts_copies ? space.free_bytes : 0;
    group.total_bytes = space.is_readable ? space.total_bytes : 0;
    group.unused_bytes = space.free_bytes + index.GetGroupContents(group_index).reclaiming_bytes;
    group.level_costs.resize(cost_model.has_mirrors ? space.scheme.GetMaxMirrorLevel() + 1 : 1);
    for (uint32_t level = 0; level < group.level_costs.size(); ++level) {
      group.level_costs[level] = GetDegradedCost(space.scheme, level, cost_model.viewer_xor).transfer_count;
    }
  }
  for (const auto& [id, title] : index.pending_replicas()) {
    const proto::ReplicaRecord& replica = *FindReplica(*title, id);
    if (!groups.contains(replica.info().group())) continue;
    GroupSnapshot& group = snapshot_.groups[replica.info().group()];
    if (IsMove(replica)) {
      snapshot_.reclaiming_bytes += GetStoredBytes(*FindRendition(*title, replica), GetPlannedMirrorLevel(replica));
    } else if (IsCopying(replica)) {
      ++group.active_copy_count;
    } else if (IsWriting(replica)) {
      snapshot_.stored_bytes -= replica.write().estimated_bytes();  // An ingest is not in title_bytes either.
    } else if (replica.target_mirror_level() != 0) {
      ++group.active_mirror_count;
    }
  }
}

void SnapshotBuilder::AddDemand(const proto::GroupDemand& demand) {
  if (!groups_.contains(demand.group())) return;
  snapshot_.groups[demand.group()].capacity = demand.capacity_bits_per_second();
  snapshot_.groups[demand.group()].is_limited_by_backlog = demand.is_limited_by_backlog();
  for (const proto::ReplicaDemand& entry : demand.replicas()) {
    const ReplicaId id{entry.replica_id()};
    const proto::TitleRecord* title = index_.FindByReplica(id);
    RenditionSnapshot* rendition =
        title == nullptr ? nullptr : AddRendition(*title, FindReplica(*title, id)->info().rendition());
    if (rendition == nullptr) continue;
    rendition->demand += entry.admitted_bits_per_second() + entry.refused_bits_per_second();
    const auto replica = std::ranges::find(rendition->replicas, demand.group(), &ReplicaSnapshot::group);
    if (replica != rendition->replicas.end()) replica->admitted_bitrate += entry.admitted_bits_per_second();
  }
}

void SnapshotBuilder::AddTitle(const proto::TitleRecord& title) {
  for (const auto& replica : title.replicas()) AddRendition(title, replica.info().rendition());
}

void SnapshotBuilder::AddPreparation(const proto::TitleRecord& title) {
  Preparation preparation{TitleId{title.title_id()}, title.prepared_viewer_count()};
  for (const proto::RenditionInfo& info : FindCurrentVersion(title)->renditions()) {
    const RenditionSnapshot* rendition = AddRendition(title, preparation.rendition_indexes.size());
    if (rendition == nullptr) return;
    preparation.rendition_indexes.push_back(rendition - snapshot_.renditions.data());
    const double mean_bitrate = 8 * static_cast<double>(info.data_bytes()) / ToSeconds(Duration(info.duration_us()));
    preparation.bitrate = std::max(preparation.bitrate, mean_bitrate + info.stripe_bits_per_second_deviation());
  }
  for (const proto::RefusedAddition& refusal : title.refused_additions()) {
    preparation.refused_levels.emplace_back(refusal.group(), refusal.mirror_level());
  }
  snapshot_.preparations.push_back(std::move(preparation));
}

RenditionSnapshot* SnapshotBuilder::AddRendition(const proto::TitleRecord& title, uint32_t rendition) {
  const std::pair key(TitleId{title.title_id()}, rendition);
  if (const auto known = rendition_indexes_.find(key); known != rendition_indexes_.end()) {
    return &snapshot_.renditions[known->second];
  }
  RenditionSnapshot added{
      .title_id = key.first, .rendition = rendition, .is_prepared = title.prepared_viewer_count() != 0};
  for (const auto& replica : title.replicas()) {
    if (replica.info().rendition() != rendition || !IsReplicaIntact(groups_, replica)) continue;
    if (IsServing(replica)) {
      const proto::RenditionInfo& info = *FindRendition(title, replica);
      added.data_bytes = info.data_bytes();
      added.parity_bytes = info.parity_bytes();
      added.mirror_layer_bytes.assign(info.mirror_layer_bytes().begin(), info.mirror_layer_bytes().end());
    } else if (!IsCopying(replica) || IsMove(replica)) {
      continue;
    }
    const bool is_busy = IsCopying(replica) || replica.target_mirror_level() != 0;
    const bool has_dependent = std::ranges::any_of(title.replicas(), [&](const proto::ReplicaRecord& other) {
      return &other != &replica && other.info().group() == replica.info().group() &&
             (IsServing(other) || IsCopying(other)) &&
             std::ranges::count(ListLowerRenditions(title, other.info().rendition()), rendition) != 0;
    });
    added.replicas.push_back(
        {replica.info().group(), GetPlannedMirrorLevel(replica), is_busy, 0, has_dependent, IsCopying(replica)});
  }
  if (added.data_bytes == 0) return nullptr;
  rendition_indexes_[key] = snapshot_.renditions.size();
  return &snapshot_.renditions.emplace_back(std::move(added));
}

}  // namespace stripecast
