#include "headend/catalog/title_copy.h"

#include <ranges>
#include <set>

namespace stripecast {
namespace {

uint64_t GetCopySeed(const proto::ReplicaRecord& replica) {
  return replica.info().has_track() ? replica.info().seed() : 0;
}

bool BelongsToCopy(const proto::ReplicaRecord& replica, const TitleCopy& copy) {
  return replica.info().group() == copy.group && GetCopySeed(replica) == copy.seed;
}

bool IsStored(const proto::ReplicaRecord& replica, uint64_t version) {
  return replica.version() == version && replica.state() != proto::REPLICA_STATE_DELETED;
}

}  // namespace

const proto::ReplicaRecord* TitleCopy::FindPart(uint32_t part) const {
  const proto::ReplicaRecord* found = nullptr;
  for (const proto::ReplicaRecord* replica : replicas) {
    if (GetPartIndex(replica->info()) == part && (found == nullptr || !IsActive(*found))) found = replica;
  }
  return found;
}

const proto::TrackRevision* TitleCopy::FindServedRevision() const {
  const auto is_serving = [this](uint32_t track) {
    const proto::ReplicaRecord* replica = FindPart(track);
    return replica != nullptr && TakesStreams(*replica);
  };
  for (const proto::TrackRevision& revision : std::views::reverse(version->track_revisions())) {
    if (std::ranges::all_of(revision.tracks(), is_serving)) return &revision;
  }
  return nullptr;
}

bool TitleCopy::LacksOnlyAddedTracks() const {
  const PartSet active_parts = GetParts(IsActive);
  PartSet missing_parts;
  for (const uint32_t track : GetCurrentRevision(*version).tracks())
    missing_parts.set(track, !active_parts.test(track));
  return std::ranges::any_of(version->track_revisions(), [&](const proto::TrackRevision& revision) {
    return std::ranges::none_of(revision.tracks(), [&](uint32_t track) { return missing_parts.test(track); }) &&
           std::ranges::any_of(revision.tracks(), [&](uint32_t track) { return active_parts.test(track); });
  });
}

std::vector<TitleCopy> ListCopies(const proto::TitleRecord& title, uint64_t version) {
  std::vector<TitleCopy> copies;
  const proto::TitleInfo* info = FindVersion(title, version);
  for (const proto::ReplicaRecord& replica : title.replicas()) {
    if (info == nullptr || !IsStored(replica, version)) continue;
    // The replicas of a copy are mostly adjacent.
    const auto copy = std::find_if(copies.rbegin(), copies.rend(), std::bind_front(BelongsToCopy, std::cref(replica)));
    if (copy != copies.rend()) {
      copy->replicas.push_back(&replica);
    } else {
      copies.push_back({info, replica.info().group(), GetCopySeed(replica), {&replica}});
    }
  }
  return copies;
}

std::vector<TitleCopy> ListActiveCopies(const proto::TitleRecord& title) {
  std::vector<TitleCopy> copies = ListCopies(title, title.current_version());
  std::erase_if(copies, [](const TitleCopy& copy) { return copy.GetParts(IsActive).none(); });
  return copies;
}

PartSet GetStoredParts(const proto::TitleRecord& title) {
  PartSet parts;
  for (const proto::ReplicaRecord& replica : title.replicas()) {
    if (IsServing(replica)) parts.set(GetPartIndex(replica));
  }
  return parts;
}

size_t CountCopyGroups(const proto::TitleRecord& title, const std::function<bool(const TitleCopy&)>& predicate) {
  std::set<GroupIndex> groups;
  for (const TitleCopy& copy : ListActiveCopies(title)) {
    if (predicate(copy)) groups.insert(copy.group);
  }
  return groups.size();
}

bool LacksPreparedCopies(const proto::TitleRecord& title) {
  if (title.prepared_copy_count() < 2 || FindCurrentVersion(title) == nullptr) return false;
  const PartSet stored_parts = GetStoredParts(title);
  const auto is_complete = [&](const TitleCopy& copy) { return copy.GetParts(IsServing) == stored_parts; };
  return CountCopyGroups(title, is_complete) < title.prepared_copy_count();
}

TitleCopy GetCopy(const proto::TitleRecord& title, const proto::ReplicaRecord& replica) {
  TitleCopy copy{FindVersion(title, replica.version()), replica.info().group(), GetCopySeed(replica), {}};
  for (const proto::ReplicaRecord& other : title.replicas()) {
    if (IsStored(other, replica.version()) && BelongsToCopy(other, copy)) copy.replicas.push_back(&other);
  }
  return copy;
}

}  // namespace stripecast
