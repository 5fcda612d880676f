#include "headend/catalog/marker_merge.h"

#include "headend/catalog/title_edits.h"
#include "protocol/replica_marker.h"

namespace stripecast {
namespace {

// Within an epoch, versions only rise and a deleted version never returns. A later epoch has read every group, so it
// overrides an unacknowledged change that it did not find.
void MergeCurrentVersion(proto::TitleRecord& title, const proto::ReplicaMarker& marker) {
  const auto get_rank = [](uint64_t epoch, uint64_t current_version, uint64_t deleted_version) {
    return std::tuple(epoch, current_version != 0 ? current_version : deleted_version, current_version == 0);
  };
  const uint64_t version = marker.title().version();
  if (get_rank(GetEpoch(marker.revision()), marker.current_version(), version) >
      get_rank(title.marker_epoch(), GetNamedVersion(title), title.last_version())) {
    title.clear_lost_version();
    title.set_marker_epoch(GetEpoch(marker.revision()));
    title.set_current_version(marker.current_version());
  }
  title.set_last_version(std::max({title.last_version(), version, marker.current_version()}));
}

// Catalogs of format version 1 could give one version number to different renditions.
bool HasOtherRenditions(const proto::TitleInfo& known, const proto::TitleInfo& info) {
  constexpr auto kGetChecksum = &proto::RenditionInfo::manifest_sha256;
  return !std::ranges::equal(known.renditions(), info.renditions(), {}, kGetChecksum, kGetChecksum);
}

// Merges the version of `marker` into `title`. Returns false if the marker's replica does not store a part of it.
//
// The highest revision wins. Two epochs can have given one index to different tracks only if the earlier change was
// never acknowledged, and then the later one has the higher number.
bool MergeVersion(proto::TitleRecord& title, const proto::ReplicaMarker& marker) {
  const proto::TitleInfo& info = marker.title();
  const auto known = std::ranges::find(*title.mutable_versions(), info.version(), &proto::TitleInfo::version);
  if (known == title.mutable_versions()->end()) {
    (*title.add_versions() = info).set_name(title.name());
    return true;
  }
  if (!HasTracks(*known) || !HasTracks(info)) return !HasOtherRenditions(*known, info);

  if (GetCurrentRevision(info).revision() > GetCurrentRevision(*known).revision()) {
    const proto::TitleInfo earlier = std::exchange(*known, info);
    known->set_name(title.name());
    FillStubs(earlier, *known);
    for (proto::ReplicaRecord& replica : *title.mutable_replicas()) {
      if (replica.version() == info.version() && !HasSameTrack(info, earlier, GetPartIndex(replica))) {
        replica.set_state(proto::REPLICA_STATE_DELETED);
      }
    }
  }
  FillStubs(info, *known);
  return HasSameTrack(*known, info, GetPartIndex(marker.replica()));
}

// The replica's viewers keep playing, so it and its source must not be erased. Its marker was stored without a
// confirmation of the catalog, and so says nothing about the title's current version.
void MergePartialReplica(proto::TitleRecord& title, const proto::ReplicaMarker& marker) {
  if (FindReplica(title, ReplicaId{marker.replica().replica_id()}) != nullptr || !MergeVersion(title, marker)) return;
  proto::ReplicaRecord& replica = *title.add_replicas();
  *replica.mutable_info() = marker.replica();
  replica.set_version(marker.title().version());
  replica.set_state(proto::REPLICA_STATE_WRITING);
  proto::CopyFeed& feed = *replica.mutable_write()->mutable_feed();
  feed.set_source_replica_id(marker.source().replica().replica_id());
  feed.set_source_group(marker.source().replica().group());
  feed.set_bits_per_second(marker.source().bits_per_second());
}

}  // namespace

void MergeMarkers(proto::TitleRecord& title, std::span<const proto::ReplicaMarker> markers) {
  const uint64_t known_revision = title.revision();
  for (const proto::ReplicaMarker& marker : markers) {
    const uint64_t version = marker.title().version();
    title.set_revision(std::max(title.revision(), marker.revision()));
    if (IsPartialMarker(marker)) {
      MergePartialReplica(title, marker);
      continue;
    }
    MergeCurrentVersion(title, marker);
    if (marker.revision() > title.marker_revision()) {
      title.set_marker_revision(marker.revision());
      title.set_prepared_viewer_count(marker.prepared_viewer_count());
      title.set_prepared_copy_count(marker.prepared_copy_count());
    }
    title.set_preparation_command(std::max(title.preparation_command(), marker.preparation_command()));
    if (marker.rights().command() > title.rights().command()) *title.mutable_rights() = marker.rights();
    title.set_first_version(std::max(title.first_version(), marker.first_version()));

    proto::ReplicaRecord* replica = FindMutableReplica(title, ReplicaId{marker.replica().replica_id()});
    if (marker.state() == proto::REPLICA_STATE_DELETED) {
      if (replica != nullptr) replica->set_state(marker.state());
      title.set_tombstone_group(marker.replica().group());
      continue;
    }
    if (!MergeVersion(title, marker)) continue;
    if (replica == nullptr) {
      replica = title.add_replicas();
    } else if ((marker.revision() <= known_revision && !IsWriting(*replica)) ||
               replica->state() == proto::REPLICA_STATE_DELETED) {
      continue;
    }
    *replica->mutable_info() = marker.replica();
    replica->set_version(version);
    replica->set_state(marker.state());
    replica->set_retained_mirror_level(marker.target_mirror_level());
  }
}

}  // namespace stripecast
