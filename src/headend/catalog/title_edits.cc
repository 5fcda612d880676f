#include "headend/catalog/title_edits.h"

#include <algorithm>
#include <bit>

#include "base/hash.h"
#include "erasure/manifest.h"
#include "erasure/stripe_map.h"

namespace stripecast {
namespace {

constexpr uint64_t kMaxTitleBytes = uint64_t{1} << 50;
constexpr int kMaxUnpublishedReplicaCount = 256;
// Each epoch has its own version numbers, because an earlier one may have left a version on an unreachable node.
constexpr uint64_t kVersionsPerEpoch = 1'000'000;
constexpr int kRevisionEpochShift = 32;
constexpr int kMaxErasedIngestCount = 16;

uint64_t GetNextVersion(const proto::TitleRecord& title) {
  if (title.last_version() == 0) return 1;
  return std::max(title.last_version(), GetEpoch(title.revision()) * kVersionsPerEpoch) + 1;
}

bool IsSha256(std::string_view text) {
  return text.size() == 64 && text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

Result<> ValidateRendition(const proto::RenditionInfo& info) {
  for (const auto& [field, is_valid] : std::initializer_list<std::pair<const char*, bool>>{
           {"manifest_sha256", IsSha256(info.manifest_sha256())},
           {"sha256", IsSha256(info.sha256())},
           {"source_sha256", IsSha256(info.source_sha256())},
           {"duration_us", info.duration_us() > 0},
           {"unit_count", info.unit_count() > 0},
           {"data_bytes", info.data_bytes() > 0 && info.data_bytes() <= kMaxTitleBytes},
           {"parity_bytes", info.parity_bytes() > 0 && info.parity_bytes() <= info.data_bytes()},
           {"mirror_layer_bytes", std::cmp_less_equal(info.mirror_layer_bytes_size(), kMaxMirrorLevel) &&
                                      std::ranges::all_of(info.mirror_layer_bytes(),
                                                          [&](uint64_t byte_count) {
                                                            return byte_count > 0 && byte_count <= info.parity_bytes();
                                                          })},
           {"partial_saving", info.partial_saving() >= 0 && info.partial_saving() <= 1},
           {"max_unit_length", info.max_unit_length() <= kMaxUnitLength},
           {"peak_stripe_bits_per_second", info.peak_stripe_bits_per_second() >= 0},
           {"stripe_bits_per_second_deviation", info.stripe_bits_per_second_deviation() >= 0}}) {
    if (!is_valid) return MakeError(ErrorCode::kInvalidArgument, "a rendition's \"{}\" is missing or invalid", field);
  }
  return {};
}

std::vector<proto::ReplicaRecord*> ListUnpublishedReplicas(proto::TitleRecord& title, uint64_t ingest_id) {
  std::vector<proto::ReplicaRecord*> replicas;
  for (auto& replica : *title.mutable_replicas()) {
    if (IsWriting(replica) && !IsCopying(replica) && replica.ingest_id() == ingest_id) replicas.push_back(&replica);
  }
  return replicas;
}

std::unexpected<Error> MakeExistsError(const proto::TitleRecord& title) {
  return MakeError(ErrorCode::kAlreadyExists,
                   "cannot save \"{}\": a title with this name already exists; replace it or choose another name",
                   title.name());
}

std::unexpected<Error> MakeAbortedError(const proto::TitleRecord& title, uint64_t ingest_id) {
  return MakeError(ErrorCode::kFailedPrecondition, "cannot save \"{}\": ingest {:016x} was aborted or has expired",
                   title.name(), ingest_id);
}

// Adds each of `replicas` to the current version if its rendition has no intact replica, and discards the others.
void RepairCurrentVersion(proto::TitleRecord& title, std::span<proto::ReplicaRecord* const> replicas,
                          const ReplicaPredicate& is_intact) {
  for (proto::ReplicaRecord* replica : replicas) {
    const auto existing_replicas = ListServingReplicas(title, replica->info().rendition());
    if (std::ranges::any_of(existing_replicas, [&](const auto* existing) { return is_intact(*existing); })) {
      replica->set_state(proto::REPLICA_STATE_DELETED);
      continue;
    }
    for (auto& other : *title.mutable_replicas()) {
      if (IsServing(other) && other.info().rendition() == replica->info().rendition()) {
        other.set_state(proto::REPLICA_STATE_RETIRING);
      }
    }
    replica->set_version(title.current_version());
    replica->set_state(proto::REPLICA_STATE_SERVING);
  }
}

void NormalizeReplica(uint64_t current_version, proto::ReplicaRecord& replica) {
  if (replica.version() != current_version) {
    if (IsServing(replica)) replica.set_state(proto::REPLICA_STATE_RETIRING);
    if (IsCopying(replica)) replica.set_state(proto::REPLICA_STATE_DELETED);
  }
  const uint32_t level = replica.info().mirror_level();
  if (replica.target_mirror_level() <= level || (!IsServing(replica) && !IsWriting(replica))) {
    replica.clear_target_mirror_level();
  }
  if (replica.retained_mirror_level() <= level) replica.clear_retained_mirror_level();
  if (!IsWriting(replica)) replica.clear_write();
}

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

// Catalogs of format version 1 could give one version number to different contents.
bool HasOtherContent(const proto::TitleRecord& title, const proto::TitleInfo& info) {
  const proto::TitleInfo* known = FindVersion(title, info.version());
  constexpr auto kGetChecksum = &proto::RenditionInfo::manifest_sha256;
  return known != nullptr &&
         !std::ranges::equal(known->renditions(), info.renditions(), {}, kGetChecksum, kGetChecksum);
}

// Returns 0 unless the ingest is known to have been published.
uint64_t FindPublishedVersion(const proto::TitleRecord& title, uint64_t ingest_id) {
  for (const auto& replica : title.replicas()) {
    if (replica.ingest_id() == ingest_id && replica.version() != 0) return replica.version();
  }
  const auto erased = std::ranges::find(title.erased_ingests(), ingest_id, &proto::PublishedIngest::ingest_id);
  return erased == title.erased_ingests().end() ? 0 : erased->version();
}

proto::TitleInfo MakeVersionInfo(const proto::TitleRecord& title, uint64_t version,
                                 const proto::PublishIngestRequest& request) {
  proto::TitleInfo info;
  info.set_title_id(title.title_id());
  info.set_version(version);
  info.set_name(title.name());
  *info.mutable_renditions() = request.renditions();
  return info;
}

}  // namespace

uint64_t GetEpoch(uint64_t revision) { return revision >> kRevisionEpochShift; }

bool IsTitleDamaged(const proto::TitleRecord& title, const ReplicaPredicate& is_intact) {
  const proto::TitleInfo* version = FindCurrentVersion(title);
  uint32_t intact_renditions = 0;
  for (const auto& replica : title.replicas()) {
    if (IsServing(replica) && is_intact(replica)) intact_renditions |= 1U << replica.info().rendition();
  }
  return version != nullptr && std::popcount(intact_renditions) < version->renditions_size();
}

Result<> ValidateIngestRequest(const proto::BeginIngestRequest& request) {
  if (request.rendition_count() < 1 || request.rendition_count() > kMaxRenditionCount) {
    return MakeError(ErrorCode::kInvalidArgument, "rendition_count is {}, expected 1 to {}", request.rendition_count(),
                     kMaxRenditionCount);
  }
  if (request.estimated_bytes() > kMaxTitleBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "estimated_bytes is {}, expected at most {}",
                     request.estimated_bytes(), kMaxTitleBytes);
  }
  return {};
}

Result<bool> IsIngestNeeded(const proto::TitleRecord& title, const proto::BeginIngestRequest& request,
                            const ReplicaPredicate& is_intact) {
  if (const proto::TitleInfo* current = FindCurrentVersion(title)) {
    const bool has_same_sources =
        std::ranges::equal(current->renditions(), request.source_sha256s(), {}, &proto::RenditionInfo::source_sha256);
    if (has_same_sources && !IsTitleDamaged(title, is_intact)) return false;
    if (!has_same_sources && !request.replace()) return MakeExistsError(title);
  }
  if (std::ranges::count_if(title.replicas(), IsWriting) >= kMaxUnpublishedReplicaCount) {
    return MakeError(ErrorCode::kResourceExhausted, "cannot save \"{}\": {} replicas of it are already being written",
                     title.name(), kMaxUnpublishedReplicaCount);
  }
  return true;
}

Result<bool> ResolveRetriedPublish(proto::TitleRecord& title, const proto::RetriedPublish& retry) {
  AbortIngest(title, retry.ingest_id());
  if (title.last_version() <= retry.last_version()) return false;
  const proto::TitleInfo* current = FindCurrentVersion(title);
  if (current != nullptr && current->version() > retry.last_version() &&
      std::ranges::equal(current->renditions(), retry.manifest_sha256s(), {}, &proto::RenditionInfo::manifest_sha256)) {
    return true;
  }
  return MakeError(ErrorCode::kFailedPrecondition,
                   "cannot save \"{}\" again: the title has changed since the earlier publish request, and another "
                   "attempt could undo that change; check the title and repeat the command if necessary",
                   title.name());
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
  info.set_seed(MixHash(info.replica_id(), 0));
  info.set_has_compact_layers(true);
  return replica;
}

Result<proto::TitleInfo> PublishIngest(proto::TitleRecord& title, uint64_t ingest_id,
                                       const proto::PublishIngestRequest& request, const ReplicaPredicate& is_intact) {
  for (const auto& rendition : request.renditions()) {
    if (const auto valid = ValidateRendition(rendition); !valid) return ForwardError(valid);
  }
  if (const uint64_t published = FindPublishedVersion(title, ingest_id); published != 0) {
    const proto::TitleInfo* version = FindVersion(title, published);
    return version != nullptr ? *version : MakeVersionInfo(title, published, request);
  }
  const auto replicas = ListUnpublishedReplicas(title, ingest_id);
  const proto::TitleInfo* current = FindCurrentVersion(title);
  const auto matches_current = [&](auto get_checksum) {
    return current != nullptr &&
           std::ranges::equal(current->renditions(), request.renditions(), {}, get_checksum, get_checksum);
  };
  const bool is_damaged = IsTitleDamaged(title, is_intact);
  const bool has_same_content = matches_current(&proto::RenditionInfo::manifest_sha256);
  if (replicas.empty()) {
    if (has_same_content && !is_damaged) return *current;
    return MakeAbortedError(title, ingest_id);
  }
  if (std::ssize(replicas) != request.renditions_size()) {
    return MakeError(ErrorCode::kInvalidArgument, "the request has {} renditions, expected {}",
                     request.renditions_size(), replicas.size());
  }
  const proto::PendingWrite& write = replicas.front()->write();
  if (write.repaired_version() != 0 && write.repaired_version() != title.current_version()) {
    return MakeAbortedError(title, ingest_id);
  }
  if (current != nullptr && !write.may_replace()) {
    if (has_same_content) {
      RepairCurrentVersion(title, replicas, is_intact);
      return *current;
    }
    if (!is_damaged || !matches_current(&proto::RenditionInfo::source_sha256)) return MakeExistsError(title);
    // The sources' hashes do not cover subtitle files, which only the client can compare.
    if (request.superseded_version() != current->version()) {
      return MakeError(ErrorCode::kAlreadyExists,
                       "cannot repair \"{}\": its damaged version has other content and may have subtitles that this "
                       "one lacks; start its nodes, ingest it with its original subtitle files, or replace it",
                       title.name());
    }
  }

  if (current == nullptr) title.clear_prepared_viewer_count();
  title.clear_refused_additions();
  // The new version continues one that was replaced or lost, but not one that was deleted.
  const bool is_new_film = GetNamedVersion(title) == 0;
  const proto::TitleInfo* previous = FindVersion(title, GetNamedVersion(title));
  const uint64_t previous_first_version = previous == nullptr ? title.first_version() : previous->first_version();
  title.set_last_version(GetNextVersion(title));
  title.set_current_version(title.last_version());
  for (proto::ReplicaRecord* replica : replicas) {
    replica->set_version(title.current_version());
    replica->set_state(proto::REPLICA_STATE_SERVING);
  }
  proto::TitleInfo version = MakeVersionInfo(title, title.current_version(), request);
  version.set_first_version(is_new_film ? version.version() : previous_first_version);
  title.set_first_version(version.first_version());
  return *title.add_versions() = std::move(version);
}

Result<> RenewIngest(proto::TitleRecord& title, uint64_t ingest_id) {
  const auto replicas = ListUnpublishedReplicas(title, ingest_id);
  if (replicas.empty()) return MakeAbortedError(title, ingest_id);
  for (auto* replica : replicas) replica->mutable_write()->set_renewal_count(replica->write().renewal_count() + 1);
  return {};
}

void AbortIngest(proto::TitleRecord& title, uint64_t ingest_id) {
  for (auto* replica : ListUnpublishedReplicas(title, ingest_id)) replica->set_state(proto::REPLICA_STATE_DELETED);
}

bool IsCurrentVersionDurable(const proto::TitleRecord& title) {
  uint32_t served_renditions = 0;
  uint32_t durable_renditions = 0;
  for (const auto& replica : title.replicas()) {
    if (!IsServing(replica)) continue;
    served_renditions |= 1U << replica.info().rendition();
    if (!replica.needs_marker_quorum()) durable_renditions |= 1U << replica.info().rendition();
  }
  return durable_renditions == served_renditions && !IsReinstatementPending(title);
}

bool IsWithdrawalPending(const proto::TitleRecord& title) {
  return std::ranges::any_of(title.replicas(), [&](const proto::ReplicaRecord& replica) {
    return replica.version() != title.current_version() && replica.state() == proto::REPLICA_STATE_RETIRING &&
           replica.needs_marker_quorum();
  });
}

bool MayBeReinstated(const proto::TitleRecord& title, const proto::ReplicaRecord& replica) {
  return replica.version() < title.lost_version() && IsRetiring(replica) && replica.needs_marker_quorum();
}

bool IsReinstatementPending(const proto::TitleRecord& title) {
  return std::ranges::any_of(title.replicas(), std::bind_front(MayBeReinstated, std::cref(title)));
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

proto::TitleRecord RenameTitle(proto::TitleRecord title, const std::string& name) {
  title.set_name(name);
  for (proto::TitleInfo& version : *title.mutable_versions()) version.set_name(name);
  return title;
}

void MergeMarkers(proto::TitleRecord& title, std::span<const proto::ReplicaMarker> markers) {
  const uint64_t known_revision = title.revision();
  for (const proto::ReplicaMarker& marker : markers) {
    const uint64_t version = marker.title().version();
    MergeCurrentVersion(title, marker);
    title.set_revision(std::max(title.revision(), marker.revision()));
    if (marker.revision() > title.marker_revision()) {
      title.set_marker_revision(marker.revision());
      title.set_prepared_viewer_count(marker.prepared_viewer_count());
    }
    title.set_preparation_command(std::max(title.preparation_command(), marker.preparation_command()));
    title.set_first_version(std::max(title.first_version(), marker.first_version()));
    if (marker.has_home_group()) title.set_home_group(marker.home_group());

    proto::ReplicaRecord* replica = FindMutableReplica(title, ReplicaId{marker.replica().replica_id()});
    if (marker.state() == proto::REPLICA_STATE_DELETED) {
      if (replica != nullptr) replica->set_state(marker.state());
      title.set_tombstone_group(marker.replica().group());
      continue;
    }
    if (HasOtherContent(title, marker.title())) continue;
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
    if (FindVersion(title, version) == nullptr) {
      proto::TitleInfo& info = *title.add_versions() = marker.title();
      info.set_name(title.name());
    }
  }
}

bool FinishEdit(const proto::TitleRecord& previous, proto::TitleRecord& title, uint64_t epoch) {
  NormalizeCurrentVersion(title);
  for (auto& replica : *title.mutable_replicas()) NormalizeReplica(title.current_version(), replica);
  if (GetNamedVersion(title) == 0) title.clear_prepared_viewer_count();
  if (title.SerializeAsString() == previous.SerializeAsString()) return false;

  EraseIf(*title.mutable_versions(), [&](const proto::TitleInfo& info) {
    return std::ranges::count(title.replicas(), info.version(), &proto::ReplicaRecord::version) == 0;
  });

  if (!title.has_home_group() && title.last_version() != 0) {
    title.set_home_group(GetTitleHomeGroup(previous.current_version() != 0 ? previous : title));
  }

  const uint64_t revision = std::max(title.revision(), epoch << kRevisionEpochShift) + 1;
  for (auto& replica : *title.mutable_replicas()) {
    if (IsWriting(replica)) continue;
    const proto::ReplicaRecord* old = FindReplica(previous, GetReplicaId(replica));
    if (old == nullptr ||
        MakeMarker(previous, *old).SerializeAsString() != MakeMarker(title, replica).SerializeAsString()) {
      replica.set_pending_marker_revision(revision);
    }
    if (old == nullptr || old->state() != replica.state() || GetNamedVersion(previous) != GetNamedVersion(title)) {
      replica.set_needs_marker_quorum(true);
    }
  }
  title.set_revision(revision);
  return true;
}

}  // namespace stripecast
