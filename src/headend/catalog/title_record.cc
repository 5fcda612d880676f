#include "headend/catalog/title_record.h"

#include <algorithm>

namespace stripecast {
namespace {

// All markers of a copy together have all of `version`. If each had, their size would be quadratic in the tracks.
void AddMarkerTracks(const proto::TitleInfo& version, uint32_t own_track, proto::TitleInfo& info) {
  info.set_first_version(version.first_version());
  *info.mutable_track_revisions() = version.track_revisions();
  for (const proto::TrackInfo& track : version.tracks()) {
    if (std::cmp_equal(info.tracks_size(), own_track)) {
      *info.add_tracks() = track;
      continue;
    }
    proto::TrackInfo& stub = *info.add_tracks();
    stub.set_track_id(track.track_id());
    stub.set_kind(track.kind());
  }
  for (const proto::RenditionInfo& rendition : version.renditions()) {
    if (rendition.export_tracks(0) == own_track) {
      *info.add_renditions() = rendition;
    } else {
      *info.add_renditions()->mutable_export_tracks() = rendition.export_tracks();
    }
  }
}

}  // namespace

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

const proto::RenditionInfo* FindStorageInfo(const proto::TitleRecord& title, const proto::ReplicaRecord& replica) {
  const proto::TitleInfo* version = FindVersion(title, replica.version());
  return version == nullptr ? nullptr : &GetStorageInfo(*version, replica.info());
}

const proto::ReplicaRecord* FindActiveReplica(const proto::TitleRecord& title, uint32_t part, GroupIndex group) {
  for (const auto& replica : title.replicas()) {
    if (IsActive(replica) && GetPartIndex(replica) == part && replica.info().group() == group) return &replica;
  }
  return nullptr;
}

void WithdrawReplica(proto::ReplicaRecord& replica) {
  if (IsPartial(replica)) return replica.mutable_write()->mutable_feed()->set_is_withdrawn(true);
  replica.set_state(IsServing(replica) ? proto::REPLICA_STATE_RETIRING : proto::REPLICA_STATE_DELETED);
}

bool FeedsPartialReplica(const proto::TitleRecord& title, const proto::ReplicaRecord& replica) {
  return std::ranges::any_of(title.replicas(), [&](const proto::ReplicaRecord& other) {
    return IsPartial(other) && other.write().feed().source_replica_id() == replica.info().replica_id();
  });
}

PartSet GetCurrentParts(const proto::TitleRecord& title) {
  PartSet parts;
  if (const proto::TitleInfo* version = FindCurrentVersion(title)) {
    for (const uint32_t part : ListCurrentParts(*version)) parts.set(part);
  }
  return parts;
}

bool IsCurrentPart(const proto::TitleRecord& title, const proto::ReplicaRecord& replica) {
  return replica.version() == title.current_version() && GetCurrentParts(title).test(GetPartIndex(replica));
}

bool IsFirstPublication(const proto::TitleRecord& title) {
  const proto::TitleInfo* version = FindCurrentVersion(title);
  return version != nullptr && title.last_version() == 1 && version->track_revisions_size() <= 1;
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

proto::ReplicaMarker MakeMarkerHeader(const proto::TitleRecord& title) {
  proto::ReplicaMarker marker;
  marker.set_revision(title.revision());
  marker.set_current_version(GetNamedVersion(title));
  marker.set_prepared_viewer_count(title.prepared_viewer_count());
  marker.set_prepared_copy_count(title.prepared_copy_count());
  marker.set_preparation_command(title.preparation_command());
  marker.set_first_version(title.first_version());
  if (title.has_rights()) *marker.mutable_rights() = title.rights();
  return marker;
}

proto::ReplicaMarker MakeMarker(const proto::TitleRecord& title, const proto::ReplicaRecord& replica) {
  proto::ReplicaMarker marker = MakeMarkerHeader(title);
  proto::TitleInfo& info = *marker.mutable_title();
  if (const proto::TitleInfo* version = FindVersion(title, replica.version())) {
    if (HasTracks(*version)) {
      AddMarkerTracks(*version, GetPartIndex(replica), info);
    } else {
      info = *version;
    }
  }
  info.set_title_id(title.title_id());
  info.set_name(title.name());
  info.set_version(replica.version());
  *marker.mutable_replica() = replica.info();
  marker.set_state(replica.state());
  marker.set_target_mirror_level(GetMarkedMirrorLevel(replica));
  return marker;
}

std::vector<const proto::ReplicaRecord*> ListServingReplicas(const proto::TitleRecord& title, uint32_t part) {
  std::vector<const proto::ReplicaRecord*> replicas;
  for (const auto& replica : title.replicas()) {
    if (IsServing(replica) && GetPartIndex(replica) == part) replicas.push_back(&replica);
  }
  if (!std::ranges::all_of(replicas, &proto::ReplicaRecord::is_damaged)) {
    std::erase_if(replicas, std::mem_fn(&proto::ReplicaRecord::is_damaged));
  }
  return replicas;
}

std::vector<const proto::ReplicaRecord*> ListAdmittingReplicas(const proto::TitleRecord& title, uint32_t part) {
  std::vector<const proto::ReplicaRecord*> replicas = ListServingReplicas(title, part);
  for (const auto& replica : title.replicas()) {
    if (IsPartial(replica) && TakesStreams(replica) && GetPartIndex(replica) == part) replicas.push_back(&replica);
  }
  return replicas;
}

CopySource ChooseCopySource(const proto::TitleRecord& title, const proto::ReplicaRecord& copy, size_t source_count) {
  constexpr size_t kChildCount = 2;
  std::vector<const proto::ReplicaRecord*> earlier_copies;
  for (const auto& other : title.replicas()) {
    if (GetReplicaId(other) == GetReplicaId(copy)) break;
    if (IsCopying(other) && other.version() == copy.version() && GetPartIndex(other) == GetPartIndex(copy))
      earlier_copies.push_back(&other);
  }
  // The busiest source is read only while it is the only one.
  const size_t root_count = std::max<size_t>(source_count - 1, 1);
  const size_t index = earlier_copies.size();
  return {index % root_count, index < root_count ? nullptr : earlier_copies[(index - root_count) / kChildCount]};
}

}  // namespace stripecast
