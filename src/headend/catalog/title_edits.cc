#include "headend/catalog/title_edits.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <set>

#include "base/hash.h"
#include "headend/catalog/title_copy.h"

namespace stripecast {
namespace {

constexpr int kRevisionEpochShift = 32;
constexpr int kMaxErasedIngestCount = 16;

bool AreEqual(const google::protobuf::Message& left, const google::protobuf::Message& right) {
  return left.SerializeAsString() == right.SerializeAsString();
}

void NormalizeReplica(uint64_t current_version, const PartSet& current_parts, proto::ReplicaRecord& replica) {
  if (IsActive(replica) && (replica.version() != current_version || !current_parts.test(GetPartIndex(replica))))
    WithdrawReplica(replica);
  const uint32_t level = replica.info().mirror_level();
  if (replica.target_mirror_level() <= level || (!IsServing(replica) && !IsWriting(replica))) {
    replica.clear_target_mirror_level();
  }
  if (replica.retained_mirror_level() <= level) replica.clear_retained_mirror_level();
  if (!IsWriting(replica)) replica.clear_write();
}

// Sets the revision of each marker that an edit of `previous` into `title` has changed.
void FlagChangedMarkers(const proto::TitleRecord& previous, proto::TitleRecord& title, uint64_t revision) {
  const bool has_new_header = !AreEqual(MakeMarkerHeader(previous), MakeMarkerHeader(title)) ||
                              previous.name() != title.name() || previous.title_id() != title.title_id();
  const bool has_new_version = GetNamedVersion(previous) != GetNamedVersion(title);
  std::set<uint64_t> changed_versions;
  for (const proto::TitleInfo& version : title.versions()) {
    const proto::TitleInfo* old = FindVersion(previous, version.version());
    if (old == nullptr || !AreEqual(*old, version)) changed_versions.insert(version.version());
  }
  absl::flat_hash_map<ReplicaId, const proto::ReplicaRecord*> old_replicas;
  for (const auto& replica : previous.replicas()) old_replicas[GetReplicaId(replica)] = &replica;

  for (auto& replica : *title.mutable_replicas()) {
    if (IsWriting(replica)) continue;
    const proto::ReplicaRecord* old = old_replicas[GetReplicaId(replica)];
    const bool needs_quorum = old == nullptr || old->state() != replica.state() || has_new_version ||
                              changed_versions.contains(replica.version());
    if (needs_quorum) replica.set_needs_marker_quorum(true);
    if (needs_quorum || has_new_header || !AreEqual(old->info(), replica.info()) ||
        GetMarkedMirrorLevel(*old) != GetMarkedMirrorLevel(replica)) {
      replica.set_pending_marker_revision(revision);
    }
  }
}

}  // namespace

uint64_t GetEpoch(uint64_t revision) { return revision >> kRevisionEpochShift; }

bool IsTitleDamaged(const proto::TitleRecord& title, const ReplicaPredicate& is_intact) {
  PartSet damaged_parts = GetCurrentParts(title);
  for (const auto& replica : title.replicas()) {
    const uint32_t part = GetPartIndex(replica);
    if (IsServing(replica) && damaged_parts.test(part) && is_intact(replica)) damaged_parts.reset(part);
  }
  return damaged_parts.any();
}

proto::ReplicaRecord& AddReplica(proto::TitleRecord& title, ReplicaId id, uint32_t rendition,
                                 const proto::GroupConfig& group) {
  proto::ReplicaRecord& replica = *title.add_replicas();
  replica.set_state(proto::REPLICA_STATE_WRITING);
  proto::ReplicaInfo& info = *replica.mutable_info();
  info.set_replica_id(std::to_underlying(id));
  info.set_rendition(rendition);
  info.set_group(group.group());
  info.set_group_size(group.slots_size());
  info.set_parity_count(group.parity_count());
  info.set_seed(MixHash(info.replica_id(), 0));
  info.set_has_compact_layers(true);
  return replica;
}

bool AwaitsAddedTrack(const proto::TitleRecord& title, GroupIndex group) {
  const proto::TitleInfo* version = FindCurrentVersion(title);
  if (version == nullptr || version->track_revisions_size() < 2) return false;
  PartSet pending_parts;
  PartSet durable_parts;
  size_t own_part_end = 0;
  for (const proto::ReplicaRecord& replica : title.replicas()) {
    if (!IsServing(replica) || replica.version() != title.current_version()) continue;
    (replica.needs_marker_quorum() ? pending_parts : durable_parts).set(GetPartIndex(replica));
    if (replica.info().group() == group) own_part_end = std::max<size_t>(own_part_end, GetPartIndex(replica) + 1);
  }
  return ((pending_parts & ~durable_parts) >> own_part_end).any();
}

bool IsCurrentVersionDurable(const proto::TitleRecord& title) {
  PartSet durable_parts;
  for (const auto& replica : title.replicas()) {
    if (IsServing(replica) && !replica.needs_marker_quorum()) durable_parts.set(GetPartIndex(replica));
  }
  return durable_parts == GetStoredParts(title) && !IsReinstatementPending(title);
}

bool IsWithdrawalPending(const proto::TitleRecord& title) {
  return std::ranges::any_of(title.replicas(), [&](const proto::ReplicaRecord& replica) {
    return replica.version() != title.current_version() && replica.state() == proto::REPLICA_STATE_RETIRING &&
           replica.needs_marker_quorum();
  });
}

bool IsTrackChangePending(const proto::TitleRecord& title) {
  const proto::TitleInfo* version = FindCurrentVersion(title);
  return version != nullptr && version->track_revisions_size() > 1 &&
         std::ranges::any_of(title.replicas(), [](const proto::ReplicaRecord& replica) {
           return IsServing(replica) && replica.needs_marker_quorum();
         });
}

bool MayBeReinstated(const proto::TitleRecord& title, const proto::ReplicaRecord& replica) {
  return replica.version() < title.lost_version() && IsRetiring(replica) && replica.needs_marker_quorum();
}

bool IsReinstatementPending(const proto::TitleRecord& title) {
  return title.lost_version() != 0 &&
         std::ranges::any_of(title.replicas(), std::bind_front(MayBeReinstated, std::cref(title)));
}

Result<> CheckCurrentVersionIsKnown(const proto::TitleRecord& title) {
  if (!IsReinstatementPending(title)) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "version {} of \"{}\" is lost, and the nodes of its previous version have yet to answer",
                   title.lost_version(), title.name());
}

void AddTombstone(proto::TitleRecord& title, ReplicaId id, const proto::GroupConfig& group) {
  proto::ReplicaRecord& replica = AddReplica(title, id, /*rendition=*/0, group);
  replica.set_version(title.last_version());
  replica.set_state(proto::REPLICA_STATE_DELETED);
}

void EraseReplica(proto::TitleRecord& title, ReplicaId id) {
  const proto::ReplicaRecord* erased = FindReplica(title, id);
  if (erased != nullptr && erased->state() == proto::REPLICA_STATE_DELETED && erased->version() != 0) {
    title.set_tombstone_group(erased->info().group());
    auto& ingests = *title.mutable_erased_ingests();
    if (erased->ingest_id() != 0 &&
        std::ranges::count(ingests, erased->ingest_id(), &proto::PublishedIngest::ingest_id) == 0) {
      if (ingests.size() == kMaxErasedIngestCount) ingests.erase(ingests.begin());
      proto::PublishedIngest& ingest = *ingests.Add();
      ingest.set_ingest_id(erased->ingest_id());
      ingest.set_version(erased->version());
    }
  }
  EraseIf(*title.mutable_replicas(), [id](const auto& replica) { return GetReplicaId(replica) == id; });
}

void ClearPreparation(proto::TitleRecord& title) {
  title.clear_prepared_viewer_count();
  title.clear_prepared_copy_count();
}

proto::TitleRecord RenameTitle(proto::TitleRecord title, const std::string& name) {
  title.set_name(name);
  for (proto::TitleInfo& version : *title.mutable_versions()) version.set_name(name);
  return title;
}

bool FinishEdit(const proto::TitleRecord& previous, proto::TitleRecord& title, uint64_t epoch) {
  NormalizeCurrentVersion(title);
  const PartSet current_parts = GetCurrentParts(title);
  for (auto& replica : *title.mutable_replicas()) NormalizeReplica(title.current_version(), current_parts, replica);
  if (GetNamedVersion(title) == 0) ClearPreparation(title);
  if (AreEqual(title, previous)) return false;

  EraseIf(*title.mutable_versions(), [&](const proto::TitleInfo& info) {
    return std::ranges::count(title.replicas(), info.version(), &proto::ReplicaRecord::version) == 0;
  });

  const uint64_t revision = std::max(title.revision(), epoch << kRevisionEpochShift) + 1;
  FlagChangedMarkers(previous, title, revision);
  title.set_revision(revision);
  return true;
}

}  // namespace stripecast
