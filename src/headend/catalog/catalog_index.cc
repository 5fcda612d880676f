#include "headend/catalog/catalog_index.h"

#include "headend/catalog/copy_edits.h"
#include "protocol/group_config.h"
#include "protocol/title_name.h"

namespace stripecast {
namespace {

bool IsPending(const proto::ReplicaRecord& replica) {
  return !IsServing(replica) || replica.target_mirror_level() != 0 || replica.retained_mirror_level() != 0;
}

const proto::TitleRecord* FindTitle(const auto& titles, auto id) {
  const auto title = titles.find(id);
  return title == titles.end() ? nullptr : title->second;
}

std::optional<GroupIndex> GetTombstoneGroup(const proto::TitleRecord& title) {
  return title.has_tombstone_group() ? std::optional(title.tombstone_group()) : std::nullopt;
}

}  // namespace

const proto::TitleRecord& CatalogIndex::PutTitle(proto::TitleRecord title, uint64_t sequence) {
  NormalizeCurrentVersion(title);  // Records of version 0.2.0 have no `lost_version`.
  Entry& entry = entries_[title.name()];
  if (const std::string name = NormalizeTitleName(title.name()); name != title.name()) {
    unnormalized_names_[name].insert(title.name());
  }
  CountBytes(entry.title, -1);
  // A renamed title is stored under its new name before its old record is replaced.
  const TitleId previous_id{entry.title.title_id()};
  if (FindById(previous_id) == &entry.title) {
    titles_by_id_.erase(previous_id);
    unsettled_titles_.erase(previous_id);
  }
  for (const auto& replica : entry.title.replicas()) {
    const ReplicaId id = GetReplicaId(replica);
    GroupContents& group = groups_[replica.info().group()];
    if (FindTitle(group.pending_marker_titles, previous_id) == &entry.title)
      group.pending_marker_titles.erase(previous_id);
    group.titles_by_sequence.erase(entry.sequence);
    if (FindByReplica(id) != &entry.title) continue;
    group.replicas.erase(id);
    group.damaged_replicas.erase(id);
    replicas_.erase(id);
    pending_replicas_.erase(id);
  }

  if (const auto names = tombstone_names_.find(GetTombstoneGroup(entry.title)); names != tombstone_names_.end()) {
    names->second.erase(title.name());
    if (names->second.empty()) tombstone_names_.erase(names);
  }

  if (title.current_version() != 0 && entry.title.current_version() == 0) search_.AddName(title.name());
  if (title.current_version() == 0 && entry.title.current_version() != 0) search_.RemoveName(title.name());

  entry = {std::move(title), sequence};
  if (DependsOnTombstone(entry.title)) tombstone_names_[GetTombstoneGroup(entry.title)].insert(entry.title.name());
  CountBytes(entry.title, 1);
  incomplete_titles_.erase(&entry.title);
  if (IsTitleDamaged(entry.title, [](const proto::ReplicaRecord&) { return true; }))
    incomplete_titles_.insert(&entry.title);
  prepared_names_.erase(entry.title.name());
  if (entry.title.prepared_viewer_count() != 0 && entry.title.current_version() != 0)
    prepared_names_.insert(entry.title.name());
  all_prepared_names_.erase(entry.title.name());
  if (IsPrepared(entry.title) && entry.title.current_version() != 0) all_prepared_names_.insert(entry.title.name());
  titles_by_id_[TitleId{entry.title.title_id()}] = &entry.title;
  unsettled_titles_.erase(TitleId{entry.title.title_id()});
  if (NeedsCopyChange(entry.title)) unsettled_titles_[TitleId{entry.title.title_id()}] = &entry.title;
  for (const auto& replica : entry.title.replicas()) {
    const ReplicaId id = GetReplicaId(replica);
    GroupContents& group = groups_[replica.info().group()];
    group.replicas[id] = group.titles_by_sequence[sequence] = &entry.title;
    replicas_[id] = {&entry.title, &replica};
    if (replica.is_damaged()) group.damaged_replicas.insert(id);
    if (replica.pending_marker_revision() != 0)
      group.pending_marker_titles[TitleId{entry.title.title_id()}] = &entry.title;
    if (IsPending(replica)) pending_replicas_[id] = {&entry.title, &replica};
  }
  return entry.title;
}

const proto::TitleRecord* CatalogIndex::FindByName(std::string_view name) const {
  const proto::TitleRecord* match = FindByExactName(name);
  const auto compare_candidate = [&](const std::string& candidate_name) {
    const proto::TitleRecord* title = FindByExactName(candidate_name);
    if (match == nullptr || (title != nullptr && match->current_version() == 0 && title->current_version() != 0)) {
      match = title;
    }
  };
  const std::string normalized_name = NormalizeTitleName(name);
  compare_candidate(normalized_name);
  if (const auto names = unnormalized_names_.find(normalized_name); names != unnormalized_names_.end()) {
    std::ranges::for_each(names->second, compare_candidate);
  }
  return match;
}

const proto::TitleRecord* CatalogIndex::FindByExactName(std::string_view name) const {
  const auto entry = entries_.find(name);
  return entry == entries_.end() ? nullptr : &entry->second.title;
}

const proto::TitleRecord* CatalogIndex::FindById(TitleId id) const { return FindTitle(titles_by_id_, id); }

const proto::TitleRecord* CatalogIndex::FindByReplica(ReplicaId id) const { return FindReplica(id).title; }

IndexedReplica CatalogIndex::FindReplica(ReplicaId id) const {
  const auto replica = replicas_.find(id);
  return replica == replicas_.end() ? IndexedReplica() : replica->second;
}

const GroupContents& CatalogIndex::GetGroupContents(GroupIndex group) const {
  static const GroupContents kEmptyContents;
  const auto contents = groups_.find(group);
  return contents == groups_.end() ? kEmptyContents : contents->second;
}

void CatalogIndex::CountBytes(const proto::TitleRecord& title, int sign) {
  if (const proto::TitleInfo* version = FindCurrentVersion(title)) {
    totals_.title_count += sign;
    const size_t copy_count = title.prepared_copy_count() > 1 ? ListActiveCopies(title).size() : 1;
    const size_t further_count = std::max<size_t>(std::min<size_t>(copy_count, title.prepared_copy_count()), 1) - 1;
    for (const uint32_t part : ListCurrentParts(*version)) {
      const proto::RenditionInfo& storage = GetStorageInfo(*version, part);
      totals_.data_bytes += sign * storage.data_bytes();
      totals_.parity_bytes += sign * storage.parity_bytes();
      totals_.prepared_copy_bytes += sign * further_count * GetStoredBytes(storage, /*mirror_level=*/0);
    }
  }
  std::set<std::tuple<uint64_t, GroupIndex, GroupIndex>> feeds;
  for (const auto& replica : title.replicas()) {
    const proto::CopyFeed& feed = replica.write().feed();
    if (IsPartial(replica) && feed.filled_share() < 1 &&
        feeds.emplace(replica.version(), replica.info().group(), feed.source_group()).second) {
      FeedRates& rates = groups_[feed.source_group()].feed_rates;
      if ((rates[replica.info().group()] += sign * feed.bits_per_second()) == 0) rates.erase(replica.info().group());
    }
    uint64_t planned_bytes = replica.write().estimated_bytes();
    uint64_t stored_bytes = planned_bytes;
    uint64_t written_bytes = 0;
    if (const proto::RenditionInfo* rendition = FindStorageInfo(title, replica)) {
      const ErasureScheme scheme = GetErasureScheme(replica.info());
      planned_bytes = GetStoredBytes(*rendition, GetPlannedMirrorLevel(replica), scheme);
      stored_bytes = std::max(planned_bytes, GetStoredBytes(*rendition, replica.retained_mirror_level(), scheme));
      if (IsServing(replica)) written_bytes = GetStoredBytes(*rendition, replica.info().mirror_level(), scheme);
    }
    if (!IsServing(replica) && !IsWriting(replica)) planned_bytes = 0;
    GroupContents& group = groups_[replica.info().group()];
    group.stored_bytes += sign * stored_bytes;
    group.unwritten_bytes += sign * (planned_bytes - written_bytes);
    group.reclaiming_bytes += sign * (stored_bytes - planned_bytes);
  }
}

}  // namespace stripecast
