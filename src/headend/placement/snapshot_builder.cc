#include "headend/placement/snapshot_builder.h"

#include "headend/placement/copy_settlement.h"
#include "protocol/group_config.h"

namespace stripecast {
namespace {

// See Preparation::bitrate. A part that was lost together with etcd has no duration.
double GetCrowdBitrate(const proto::RenditionInfo& storage) {
  return storage.duration_us() == 0 ? 0 : GetMeanBitrate(storage) + storage.stripe_bits_per_second_deviation();
}

}  // namespace

SnapshotBuilder::SnapshotBuilder(const std::map<GroupIndex, GroupView>& groups, const CatalogIndex& index,
                                 CostModel cost_model, WallTime now)
    : groups_(groups), index_(index), cost_model_(cost_model), now_(now) {
  snapshot_.title_bytes = index.totals().data_bytes;
  snapshot_.base_bytes = index.totals().data_bytes + index.totals().parity_bytes;
  for (const auto& [group_index, space] : spaces_) {
    snapshot_.stored_bytes += index.GetGroupContents(group_index).stored_bytes;
    snapshot_.reclaiming_bytes += index.GetGroupContents(group_index).reclaiming_bytes;
    snapshot_.groups.resize(group_index + 1);
    GroupSnapshot& group = snapshot_.groups.back();
    group.is_healthy = space.refusal_cause.empty();
    group.writable_bytes = space.accepts_copies ? space.free_bytes : 0;
    group.total_bytes = space.is_readable ? space.total_bytes : 0;
    group.unused_bytes = space.free_bytes + index.GetGroupContents(group_index).reclaiming_bytes;
    group.level_costs = cost_model.GetLevelCosts(GetGroupLayout(groups.at(group_index).config));
  }
  // The copies that operators have asked for are outside the budget.
  snapshot_.stored_bytes -= std::min(snapshot_.stored_bytes, index.totals().prepared_copy_bytes);
  CountPendingWrites();
}

void SnapshotBuilder::CountPendingWrites() {
  std::set<std::pair<uint64_t, GroupIndex>> active_copies;
  for (const auto& [id, pending] : index_.pending_replicas()) {
    const proto::ReplicaRecord& replica = *pending.record;
    const GroupIndex index = replica.info().group();
    if (!groups_.contains(index)) continue;
    if (IsMove(replica)) {
      snapshot_.reclaiming_bytes += GetStoredBytes(*FindStorageInfo(*pending.title, replica),
                                                   GetPlannedMirrorLevel(replica), GetErasureScheme(replica.info()));
    } else if (IsCopying(replica)) {
      if (active_copies.emplace(pending.title->title_id(), index).second) ++snapshot_.groups[index].active_copy_count;
    } else if (IsWriting(replica)) {
      // An ingest is not in title_bytes either.
      snapshot_.stored_bytes -= std::min(snapshot_.stored_bytes, replica.write().estimated_bytes());
    } else if (replica.target_mirror_level() != 0) {
      ++snapshot_.groups[index].active_mirror_count;
    }
  }
}

void SnapshotBuilder::AddDemand(const proto::GroupDemand& demand) {
  if (!groups_.contains(demand.group())) return;
  GroupSnapshot& group = snapshot_.groups[demand.group()];
  group.capacity = demand.capacity_bits_per_second();
  group.level_costs =
      cost_model_.GetLevelCosts(GetGroupLayout(groups_.at(demand.group()).config), demand.requested_share());
  group.is_limited_by_backlog = demand.is_limited_by_backlog();
  group.unlisted_bitrate = demand.unlisted_bits_per_second();
  group.unlisted_load = demand.unlisted_load();
  group.unlisted_demand = demand.unlisted_demand();
  for (const proto::ReplicaDemand& entry : demand.replicas()) {
    const IndexedReplica replica = index_.FindReplica(ReplicaId{entry.replica_id()});
    TitleSnapshot* title = replica.title == nullptr ? nullptr : AddTitle(*replica.title);
    if (title == nullptr) continue;
    // The viewers of a replaced version predict those of the part with the same index in its successor.
    const auto part = std::ranges::find(title->parts, GetPartIndex(*replica.record), &PartSnapshot::index);
    if (part == title->parts.end()) continue;
    part->demand += entry.admitted_bits_per_second() + entry.refused_bits_per_second();
    const auto copy = std::ranges::find(title->copies, demand.group(), &CopySnapshot::group);
    if (copy == title->copies.end()) continue;
    copy->replicas[part - title->parts.begin()].admitted_bitrate += entry.admitted_bits_per_second();
  }
}

void SnapshotBuilder::AddIdleTitle(const proto::TitleRecord& title) {
  const auto is_addition = [&title](const proto::ReplicaRecord& replica) {
    return replica.info().mirror_level() != 0 || replica.info().group() != title.replicas(0).info().group();
  };
  if (std::ranges::any_of(title.replicas(), is_addition)) AddTitle(title);
}

void SnapshotBuilder::AddPreparation(const proto::TitleRecord& title) {
  const TitleSnapshot* added = AddTitle(title);
  if (added == nullptr) return;
  Preparation preparation{static_cast<size_t>(added - snapshot_.titles.data()), title.prepared_viewer_count()};
  const proto::TitleInfo& version = *FindCurrentVersion(title);
  for (const proto::RenditionInfo& rendition : version.renditions()) {
    if (!HasTracks(version)) preparation.bitrate = std::max(preparation.bitrate, GetCrowdBitrate(rendition));
    // A viewer plays the first track of the export with one of the others.
    for (int index = 0; index < rendition.export_tracks_size(); ++index) {
      double& highest = index == 0 ? preparation.bitrate : preparation.audio_bitrate;
      highest = std::max(highest, GetCrowdBitrate(GetStorageInfo(version, rendition.export_tracks(index))));
    }
  }
  for (const proto::RefusedAddition& refusal : title.refused_additions()) {
    preparation.refused_levels.emplace_back(refusal.group(), refusal.mirror_level());
  }
  snapshot_.preparations.push_back(std::move(preparation));
}

TitleSnapshot* SnapshotBuilder::AddTitle(const proto::TitleRecord& title) {
  const TitleId id{title.title_id()};
  if (const auto known = title_indexes_.find(id); known != title_indexes_.end())
    return &snapshot_.titles[known->second];
  const proto::TitleInfo* version = FindCurrentVersion(title);
  if (version == nullptr) return nullptr;
  TitleSnapshot added{.title_id = id,
                      .is_protected = title.prepared_viewer_count() != 0,
                      .min_copy_count = std::max(title.prepared_copy_count(), 1U)};
  const PartSet stored_parts = GetStoredParts(title);
  for (const uint32_t part : ListCurrentParts(*version)) {
    if (!stored_parts.test(part)) continue;
    const proto::RenditionInfo& storage = GetStorageInfo(*version, part);
    added.parts.push_back({part,
                           storage.data_bytes(),
                           storage.parity_bytes(),
                           {storage.mirror_layer_bytes().begin(), storage.mirror_layer_bytes().end()}});
  }
  const std::set<GroupIndex> completed_groups = ListCompletedGroups(title);
  bool has_serving_copy = false;
  for (const TitleCopy& copy : ListActiveCopies(title)) {
    const auto group = groups_.find(copy.group);
    if (group == groups_.end() || !group->second.IsReadable() || copy.GetParts(IsMove).any()) continue;
    added.copies.push_back(DescribeCopy(copy, added.parts, completed_groups.contains(copy.group)));
    has_serving_copy |= copy.GetParts(IsServing).any();
  }
  if (!has_serving_copy) return nullptr;
  const size_t free_count = std::max(kMaxReplicaCount - title.replicas_size(), 0);
  added.max_copy_count = added.copies.size() + (free_count / added.parts.size());
  title_indexes_[id] = snapshot_.titles.size();
  return &snapshot_.titles.emplace_back(std::move(added));
}

std::set<GroupIndex> SnapshotBuilder::ListCompletedGroups(const proto::TitleRecord& title) const {
  std::set<GroupIndex> groups;
  if (!index_.unsettled_titles().contains(TitleId{title.title_id()})) return groups;
  const TitlePlacement placement(spaces_, title, now_);
  for (const CopyChange& change : ListCopyChanges(placement)) {
    if (change.target) groups.insert(*change.target);
  }
  return groups;
}

CopySnapshot SnapshotBuilder::DescribeCopy(const TitleCopy& copy, const std::vector<PartSnapshot>& parts,
                                           bool will_be_completed) const {
  using State = ReplicaSnapshot::State;
  CopySnapshot described{.group = copy.group, .is_copying = will_be_completed || copy.GetParts(IsCopying).any()};
  for (const PartSnapshot& part : parts) {
    const proto::ReplicaRecord* replica = copy.FindPart(part.index);
    const bool is_missing = replica == nullptr || !IsActive(*replica);
    if (is_missing || !IsReplicaIntact(groups_, *replica)) {
      described.replicas.push_back({.state = is_missing && will_be_completed ? State::kBusy : State::kUnusable});
      continue;
    }
    const bool is_busy = IsCopying(*replica) || replica->target_mirror_level() != 0;
    described.replicas.push_back({GetPlannedMirrorLevel(*replica), is_busy ? State::kBusy : State::kIdle});
  }
  return described;
}

}  // namespace stripecast
