#include "headend/catalog/ingest_edits.h"

#include <map>
#include <ranges>

#include "headend/catalog/part_validation.h"
#include "headend/catalog/track_edits.h"
#include "protocol/title_identity.h"

namespace stripecast {
namespace {

// An ingest that discards a first pass over its sources has two replicas for each track.
constexpr uint32_t kMaxIngestReplicaCount = 2 * kMaxTrackCount;
constexpr uint32_t kMaxUnpublishedReplicaCount = 4 * kMaxTrackCount;
// Each epoch has its own version numbers, because an earlier one may have left a version on an unreachable node.
constexpr uint64_t kVersionsPerEpoch = 1'000'000;

using Replicas = std::vector<proto::ReplicaRecord*>;
using ReplicasByPart = std::map<uint32_t, proto::ReplicaRecord*>;

bool IsIngesting(const proto::ReplicaRecord& replica) { return IsWriting(replica) && replica.ingest_id() != 0; }

uint64_t GetEpochEndVersion(const proto::TitleRecord& title) {
  return (GetEpoch(title.revision()) + 1) * kVersionsPerEpoch;
}

// A `last_version` beyond this epoch's numbers is that of a restored title. Its former cluster may have issued further
// numbers after the backup, as may an earlier epoch, so the next one skips a random count.
uint64_t GetNextVersion(const proto::TitleRecord& title, uint64_t random) {
  if (title.last_version() == 0) return 1;
  if (title.last_version() >= GetEpochEndVersion(title)) return title.last_version() + 1 + (random % kVersionsPerEpoch);
  return std::max(title.last_version(), GetEpoch(title.revision()) * kVersionsPerEpoch) + 1;
}

// Returns whether the saved version may get its number again. A deleted or replaced version never returns.
bool CanKeepVersion(const proto::TitleRecord& title, const proto::TitleIdentity& identity) {
  if (identity.title_id() == 0 || FindVersion(title, identity.version()) != nullptr) return false;
  if (title.last_version() == 0) return true;
  const uint64_t latest_version = GetNamedVersion(title) != 0 ? GetNamedVersion(title) : title.last_version();
  return identity.title_id() == title.title_id() &&
         (identity.version() > latest_version || identity.version() == title.lost_version());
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

Result<> CheckReplicaLimit(const proto::TitleRecord& title) {
  if (std::ranges::count_if(title.replicas(), IsIngesting) < kMaxUnpublishedReplicaCount) return {};
  return MakeError(ErrorCode::kResourceExhausted, "cannot save \"{}\": {} replicas of it are already being written",
                   title.name(), kMaxUnpublishedReplicaCount);
}

// Returns 0 unless the ingest is known to have been published.
uint64_t FindPublishedVersion(const proto::TitleRecord& title, uint64_t ingest_id) {
  for (const auto& replica : title.replicas()) {
    if (replica.ingest_id() == ingest_id && replica.version() != 0) return replica.version();
  }
  const auto erased = std::ranges::find(title.erased_ingests(), ingest_id, &proto::PublishedIngest::ingest_id);
  return erased == title.erased_ingests().end() ? 0 : erased->version();
}

Result<proto::TitleInfo> MakeVersionInfo(const proto::TitleRecord& title, uint64_t version,
                                         const proto::PublishIngestRequest& request) {
  proto::TitleInfo info;
  info.set_title_id(title.title_id());
  info.set_version(version);
  info.set_name(title.name());
  if (request.tracks().empty()) {
    *info.mutable_renditions() = request.renditions();
  } else if (const auto added = AddTracks(info, request, /*epoch=*/0); !added) {
    return ForwardError(added);
  } else if (const auto restored = RestoreTrackHistory(request.identity(), info); !restored) {
    return ForwardError(restored);
  }
  return info;
}

bool HasSameChecksums(const proto::TitleInfo& version, const proto::PublishIngestRequest& request, auto get_checksum) {
  return std::ranges::equal(version.renditions(), request.renditions(), {}, get_checksum, get_checksum);
}

// Returns whether `digests` are the sources of all renditions of `version`, or of all that were not added later.
bool HasSources(const proto::TitleInfo& version, const std::ranges::range auto& digests) {
  constexpr auto kGetSource = &proto::RenditionInfo::source_sha256;
  if (std::ranges::equal(version.renditions(), digests, {}, kGetSource)) return true;
  if (version.track_revisions().empty() || std::ranges::empty(digests)) return false;
  const auto is_original = [&](const proto::RenditionInfo& rendition) {
    return rendition.export_tracks().empty() ||
           std::ranges::count(version.track_revisions(0).tracks(), rendition.export_tracks(0)) > 0;
  };
  return std::ranges::equal(version.renditions() | std::views::filter(is_original), digests, {}, kGetSource);
}

bool ListsTrack(const proto::TitleInfo& version, uint64_t track_id) {
  return FindTrackIndex(version, GetCurrentRevision(version), track_id).has_value();
}

// Returns whether `version` was saved with the content of `request`. Tracks may have been added or removed since.
bool HasSameContent(const proto::TitleInfo& version, const proto::PublishIngestRequest& request) {
  if (request.tracks().empty()) {
    return !HasTracks(version) && HasSameChecksums(version, request, &proto::RenditionInfo::manifest_sha256);
  }
  const auto is_known = [&](const proto::TrackInfo& track) {
    return std::ranges::count(version.tracks(), track.track_id(), &proto::TrackInfo::track_id) != 0;
  };
  return HasSources(version, request.renditions() | std::views::transform(&proto::RenditionInfo::source_sha256)) &&
         std::ranges::all_of(request.tracks(), is_known);
}

// Returns whether publishing `request` would change nothing.
bool IsAlreadySaved(const proto::TitleRecord& title, const proto::PublishIngestRequest& request,
                    const ReplicaPredicate& is_intact) {
  const proto::TitleInfo* current = FindCurrentVersion(title);
  if (current == nullptr || IsTitleDamaged(title, is_intact)) return false;
  const bool adds_only_tracks = !request.tracks().empty() && request.renditions().empty();
  return (adds_only_tracks || HasSameContent(*current, request)) && request.moved_track_ids().empty() &&
         std::ranges::all_of(request.tracks(),
                             [&](const auto& track) { return ListsTrack(*current, track.track_id()); });
}

// Returns the replica of each of the request's tracks, or of each rendition if the ingest stores no tracks.
Result<Replicas> SelectReplicas(const Replicas& granted, const proto::PublishIngestRequest& request) {
  if (granted.front()->info().has_track() == request.tracks().empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the request must have tracks if and only if the ingest had a track_count");
  }
  if (request.tracks().empty()) {
    if (std::ssize(granted) == request.renditions_size()) return granted;
    return MakeError(ErrorCode::kInvalidArgument, "the request has {} renditions, expected {}",
                     request.renditions_size(), granted.size());
  }
  Replicas selected;
  for (const uint64_t id : request.track_replica_ids()) {
    const auto replica = std::ranges::find(granted, id, [](const auto* record) { return record->info().replica_id(); });
    if (replica == granted.end()) {
      return MakeError(ErrorCode::kInvalidArgument, "the replica {:016x} does not belong to the ingest", id);
    }
    selected.push_back(*replica);
  }
  return selected;
}

// Returns those of the `selected` replicas that store a current part of `version`, one for each part.
ReplicasByPart MatchParts(const proto::TitleInfo& version, const proto::PublishIngestRequest& request,
                          const Replicas& selected) {
  ReplicasByPart replicas;
  for (int index = 0; index < std::ssize(selected); ++index) {
    std::optional<uint32_t> part = index;
    if (HasTracks(version))
      part = FindTrackIndex(version, GetCurrentRevision(version), request.tracks(index).track_id());
    if (part) replicas.emplace(*part, selected[index]);
  }
  return replicas;
}

bool HasIntactReplica(const proto::TitleRecord& title, uint32_t part, const ReplicaPredicate& is_intact) {
  return std::ranges::any_of(ListServingReplicas(title, part),
                             [&](const auto* replica) { return is_intact(*replica); });
}

// Makes `replicas` the only ones that serve their parts of the current version.
void ServeParts(proto::TitleRecord& title, const ReplicasByPart& replicas) {
  for (proto::ReplicaRecord& other : *title.mutable_replicas()) {
    if (IsActive(other) && replicas.contains(GetPartIndex(other))) WithdrawReplica(other);
  }
  for (const auto& [part, replica] : replicas) {
    if (replica->info().has_track()) replica->mutable_info()->set_track(part);
    replica->set_version(title.current_version());
    replica->set_state(proto::REPLICA_STATE_SERVING);
  }
}

// A track that is already listed is taken only if it has no intact replica.
Result<> ExtendCurrentVersion(proto::TitleRecord& title, const proto::PublishIngestRequest& request,
                              const Replicas& selected, const ReplicaPredicate& is_intact) {
  proto::TitleInfo& version = GetMutableCurrentVersion(title);
  if (auto added = AddTracks(version, request, GetEpoch(title.revision())); !added) return added;
  ReplicasByPart replicas = MatchParts(version, request, selected);
  std::erase_if(replicas, [&](const auto& entry) { return HasIntactReplica(title, entry.first, is_intact); });
  ServeParts(title, replicas);
  return {};
}

// Each copy of a damaged title lacks an intact part, so the ingest's replicas replace them all. The planner then adds
// the tracks that came from other sources.
Result<> RepairCurrentVersion(proto::TitleRecord& title, const proto::PublishIngestRequest& request,
                              const Replicas& selected, const ReplicaPredicate& is_intact) {
  if (!IsTitleDamaged(title, is_intact)) return {};
  const ReplicasByPart replicas = MatchParts(*FindCurrentVersion(title), request, selected);
  if (std::ranges::all_of(replicas,
                          [&](const auto& entry) { return HasIntactReplica(title, entry.first, is_intact); })) {
    return MakeError(ErrorCode::kAlreadyExists,
                     "cannot repair \"{}\": its damaged track is not from these sources; add that track's file again "
                     "with `stripecast tracks add`, or remove the track",
                     title.name());
  }
  ServeParts(title, replicas);
  return {};
}

// Fails unless content that differs from the `current` version may replace it without a request to do so.
Result<> CheckMaySupersede(const proto::TitleRecord& title, const proto::TitleInfo& current,
                           const proto::PublishIngestRequest& request, const ReplicaPredicate& is_intact) {
  if (!IsTitleDamaged(title, is_intact) || !HasSameChecksums(current, request, &proto::RenditionInfo::source_sha256)) {
    return MakeExistsError(title);
  }
  // The sources' hashes do not cover subtitle files, which only the client can compare.
  if (request.superseded_version() == current.version() && current.track_revisions_size() <= 1) return {};
  return MakeError(ErrorCode::kAlreadyExists,
                   "cannot repair \"{}\": its damaged version has other content and may have subtitles{} that this "
                   "one lacks; start its nodes, ingest it with its original subtitle files, or replace it",
                   title.name(), current.track_revisions_size() > 1 ? " or added tracks" : "");
}

Result<> PublishNewVersion(proto::TitleRecord& title, const proto::PublishIngestRequest& request,
                           const Replicas& selected) {
  const proto::TitleIdentity& identity = request.identity();
  const bool keeps_version = CanKeepVersion(title, identity);
  if (keeps_version) title.set_title_id(identity.title_id());
  const uint64_t number = keeps_version ? identity.version() : GetNextVersion(title, selected.front()->ingest_id());
  auto version = MakeVersionInfo(title, number, request);
  if (!version) return ForwardError(version);
  if (title.current_version() == 0) ClearPreparation(title);
  title.clear_refused_additions();
  // The new version continues one that was replaced or lost, but not one that was deleted.
  const proto::TitleInfo* previous = FindVersion(title, GetNamedVersion(title));
  const uint64_t previous_first_version = previous == nullptr ? title.first_version() : previous->first_version();
  version->set_first_version(GetNamedVersion(title) == 0 ? version->version() : previous_first_version);
  if (keeps_version) version->set_first_version(identity.first_version());
  title.set_first_version(version->first_version());
  if (number > title.last_version())
    title.set_last_version(keeps_version ? std::max(number, GetEpochEndVersion(title)) : number);
  title.clear_lost_version();
  title.set_current_version(version->version());
  ServeParts(title, MatchParts(*version, request, selected));
  *title.add_versions() = std::move(*version);
  return {};
}

Result<> PublishReplicas(proto::TitleRecord& title, const proto::PublishIngestRequest& request,
                         const Replicas& selected, const ReplicaPredicate& is_intact) {
  const proto::PendingWrite& write = selected.front()->write();
  if (write.repaired_version() != 0 && write.repaired_version() != title.current_version()) {
    return MakeAbortedError(title, selected.front()->ingest_id());
  }
  if (write.base_version() != 0) {
    if (auto is_current = CheckBaseIsCurrent(title, write.base_version(), write.base_track_revision()); !is_current) {
      return is_current;
    }
    return write.base_track_revision() != 0 ? ExtendCurrentVersion(title, request, selected, is_intact)
                                            : PublishNewVersion(title, request, selected);
  }
  if (const proto::TitleInfo* current = FindCurrentVersion(title); current != nullptr && !write.may_replace()) {
    if (HasSameContent(*current, request)) return RepairCurrentVersion(title, request, selected, is_intact);
    if (auto allowed = CheckMaySupersede(title, *current, request, is_intact); !allowed) return allowed;
  }
  return PublishNewVersion(title, request, selected);
}

}  // namespace

Result<bool> IsIngestNeeded(const proto::TitleRecord& title, const proto::BeginIngestRequest& request,
                            const ReplicaPredicate& is_intact) {
  if (request.base_version() != 0) {
    const Result<> is_current = CheckBaseIsCurrent(title, request.base_version(), request.base_track_revision());
    if (!is_current) return ForwardError(is_current);
  } else if (const proto::TitleInfo* current = FindCurrentVersion(title)) {
    const bool has_same_sources = HasSources(*current, request.source_sha256s());
    if (has_same_sources && !IsTitleDamaged(title, is_intact)) return false;
    if (!has_same_sources && !request.replace()) return MakeExistsError(title);
  }
  if (const auto allowed = CheckReplicaLimit(title); !allowed) return ForwardError(allowed);
  return true;
}

Result<bool> ResolveRetriedPublish(proto::TitleRecord& title, const proto::BeginIngestRequest& request) {
  const proto::RetriedPublish& retry = request.retried_publish();
  AbortIngest(title, retry.ingest_id());
  const proto::TitleInfo* current = FindCurrentVersion(title);
  const auto lists_track = [&](const std::string& sha256) { return ListsTrack(*current, GetTrackId(sha256)); };
  const bool has_parts = current != nullptr && !retry.manifest_sha256s().empty() &&
                         (HasTracks(*current) ? std::ranges::all_of(retry.manifest_sha256s(), lists_track)
                                              : std::ranges::equal(current->renditions(), retry.manifest_sha256s(), {},
                                                                   &proto::RenditionInfo::manifest_sha256));
  // The base of an addition already protects other clients' changes.
  if (request.base_track_revision() != 0) {
    return has_parts && current->version() == request.base_version() &&
           GetCurrentRevision(*current).revision() > request.base_track_revision();
  }
  if (title.last_version() <= retry.last_version()) return false;
  if (has_parts && current->version() > retry.last_version()) return true;
  return MakeError(ErrorCode::kFailedPrecondition,
                   "cannot save \"{}\" again: the title has changed since the earlier publish request, and another "
                   "attempt could undo that change; check the title and repeat the command if necessary",
                   title.name());
}

std::vector<proto::ReplicaRecord*> ListIngestReplicas(proto::TitleRecord& title, uint64_t ingest_id) {
  Replicas replicas;
  for (auto& replica : *title.mutable_replicas()) {
    if (IsIngesting(replica) && replica.ingest_id() == ingest_id) replicas.push_back(&replica);
  }
  return replicas;
}

Result<> AddIngestReplicas(proto::TitleRecord& title, uint64_t ingest_id, uint32_t replica_count,
                           const ReplicaIdGenerator& generate_id) {
  const Replicas replicas = ListIngestReplicas(title, ingest_id);
  if (replicas.empty()) return MakeAbortedError(title, ingest_id);
  if (!replicas.front()->info().has_track() || replica_count > kMaxIngestReplicaCount) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "replica_count is {}; only an ingest with a track_count can add replicas, up to {}", replica_count,
                     kMaxIngestReplicaCount);
  }
  if (auto allowed = CheckReplicaLimit(title); !allowed && replica_count > replicas.size()) return allowed;
  for (size_t count = replicas.size(); count < replica_count; ++count) {
    proto::ReplicaRecord& replica = *title.add_replicas() = *replicas.front();
    replica.mutable_info()->set_replica_id(std::to_underlying(generate_id()));
    replica.mutable_write()->clear_estimated_bytes();  // The first replicas have the estimate of all.
  }
  return {};
}

Result<proto::TitleInfo> PublishIngest(proto::TitleRecord& title, uint64_t ingest_id,
                                       const proto::PublishIngestRequest& request, const ReplicaPredicate& is_intact) {
  if (const auto valid = ValidatePublishRequest(request); !valid) return ForwardError(valid);
  if (const uint64_t published = FindPublishedVersion(title, ingest_id); published != 0) {
    const proto::TitleInfo* version = FindVersion(title, published);
    return version != nullptr ? *version : MakeVersionInfo(title, published, request);
  }
  const Replicas granted = ListIngestReplicas(title, ingest_id);
  if (granted.empty()) {
    if (IsAlreadySaved(title, request, is_intact)) return *FindCurrentVersion(title);
    return MakeAbortedError(title, ingest_id);
  }
  const auto selected = SelectReplicas(granted, request);
  if (!selected) return ForwardError(selected);
  if (const auto published = PublishReplicas(title, request, *selected, is_intact); !published) {
    return ForwardError(published);
  }
  AbortIngest(title, ingest_id);  // Erases the replicas that the version does not use.
  return *FindCurrentVersion(title);
}

Result<> RenewIngest(proto::TitleRecord& title, uint64_t ingest_id) {
  const Replicas replicas = ListIngestReplicas(title, ingest_id);
  if (replicas.empty()) return MakeAbortedError(title, ingest_id);
  for (auto* replica : replicas) replica->mutable_write()->set_renewal_count(replica->write().renewal_count() + 1);
  return {};
}

void AbortIngest(proto::TitleRecord& title, uint64_t ingest_id) {
  for (auto* replica : ListIngestReplicas(title, ingest_id)) replica->set_state(proto::REPLICA_STATE_DELETED);
}

}  // namespace stripecast
