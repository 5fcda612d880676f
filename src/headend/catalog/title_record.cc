#include "headend/catalog/title_record.h"

#include <algorithm>

namespace stripecast {

const proto::TitleInfo* FindVersion(const proto::TitleRecord& title, uint64_t version) {
  for (const auto& info : title.versions()) {
    if (info.version() == version) return &info;
  }
  return nullptr;
}

const proto::TitleInfo* FindCurrentVersion(const proto::TitleRecord& title) {
  return FindVersion(title, title.current_version());
}

const proto::ReplicaRecord* FindReplica(const proto::TitleRecord& title, ReplicaId id) {
  for (const auto& replica : title.replicas()) {
    if (GetReplicaId(replica) == id) return &replica;
  }
  return nullptr;
}

proto::ReplicaRecord* FindMutableReplica(proto::TitleRecord& title, ReplicaId id) {
  for (auto& replica : *title.mutable_replicas()) {
    if (GetReplicaId(replica) == id) return &replica;
  }
  return nullptr;
}

const proto::RenditionInfo* FindRendition(const proto::TitleRecord& title, const proto::ReplicaRecord& replica) {
  const proto::TitleInfo* version = FindVersion(title, replica.version());
  return version == nullptr ? nullptr : &GetStorageInfo(*version, replica.info());
}

const proto::ReplicaRecord* FindActiveReplica(const proto::TitleRecord& title, uint32_t rendition, GroupIndex group) {
  for (const auto& replica : title.replicas()) {
    const bool is_active = IsServing(replica) || IsCopying(replica);
    if (is_active && replica.info().rendition() == rendition && replica.info().group() == group) return &replica;
  }
  return nullptr;
}

void NormalizeCurrentVersion(proto::TitleRecord& title) {
  const uint64_t version = GetNamedVersion(title);
  const bool has_replica = std::ranges::any_of(title.replicas(), [version](const proto::ReplicaRecord& replica) {
    return replica.version() == version && IsPublished(replica);
  });
  title.set_current_version(has_replica ? version : 0);
  title.set_lost_version(has_replica ? 0 : version);
}

bool DependsOnTombstone(const proto::TitleRecord& title) {
  return title.last_version() != 0 && std::ranges::none_of(title.replicas(), [](const proto::ReplicaRecord& replica) {
           return replica.version() != 0 && !IsWriting(replica);
         });
}

GroupIndex GetTitleHomeGroup(const proto::TitleRecord& title) {
  if (title.has_home_group()) return title.home_group();
  const auto replicas = ListServingReplicas(title, /*rendition=*/0);
  return replicas.empty() ? 0 : replicas.front()->info().group();
}

proto::ReplicaMarker MakeMarker(const proto::TitleRecord& title, const proto::ReplicaRecord& replica) {
  proto::ReplicaMarker marker;
  if (const proto::TitleInfo* version = FindVersion(title, replica.version())) *marker.mutable_title() = *version;
  marker.mutable_title()->set_title_id(title.title_id());
  marker.mutable_title()->set_name(title.name());
  marker.mutable_title()->set_version(replica.version());
  *marker.mutable_replica() = replica.info();
  marker.set_state(replica.state());
  marker.set_revision(title.revision());
  marker.set_current_version(GetNamedVersion(title));
  marker.set_prepared_viewer_count(title.prepared_viewer_count());
  marker.set_preparation_command(title.preparation_command());
  marker.set_first_version(title.first_version());
  marker.set_target_mirror_level(std::max(replica.target_mirror_level(), replica.retained_mirror_level()));
  if (title.has_home_group()) marker.set_home_group(title.home_group());
  return marker;
}

std::vector<const proto::ReplicaRecord*> ListServingReplicas(const proto::TitleRecord& title, uint32_t rendition) {
  std::vector<const proto::ReplicaRecord*> replicas;
  for (const auto& replica : title.replicas()) {
    if (IsServing(replica) && replica.info().rendition() == rendition) {
      replicas.push_back(&replica);
    }
  }
  if (!std::ranges::all_of(replicas, &proto::ReplicaRecord::is_damaged)) {
    std::erase_if(replicas, std::mem_fn(&proto::ReplicaRecord::is_damaged));
  }
  return replicas;
}

std::vector<uint32_t> ListLowerRenditions(const proto::TitleRecord& title, uint32_t rendition) {
  const auto& renditions = FindCurrentVersion(title)->renditions();
  std::vector<uint32_t> indexes;
  for (int index = 0; index < renditions.size(); ++index) {
    if (renditions[index].data_bytes() < renditions[static_cast<int>(rendition)].data_bytes()) indexes.push_back(index);
  }
  return indexes;
}

std::optional<size_t> ChooseCopySource(const proto::TitleRecord& title, const proto::ReplicaRecord& copy,
                                       size_t source_count) {
  size_t index = 0;
  for (const auto& other : title.replicas()) {
    if (GetReplicaId(other) == GetReplicaId(copy)) break;
    if (IsCopying(other) && other.version() == copy.version() && other.info().rendition() == copy.info().rendition())
      ++index;
  }
  // The busiest source is read only while it is the only one.
  return index == 0 || index + 1 < source_count ? std::optional(index) : std::nullopt;
}

}  // namespace stripecast
