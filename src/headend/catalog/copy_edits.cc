#include "headend/catalog/copy_edits.h"

#include <set>

namespace stripecast {
namespace {

auto IsCopyingTo(GroupIndex group) {
  return [group](const proto::ReplicaRecord& replica) { return IsCopying(replica) && replica.info().group() == group; };
}

void WithdrawCopy(proto::TitleRecord& title, const TitleCopy& copy) {
  for (proto::ReplicaRecord& replica : *title.mutable_replicas()) {
    if (IsActive(replica) && std::ranges::count(copy.replicas, &replica) > 0) WithdrawReplica(replica);
  }
}

}  // namespace

void StartCopy(proto::TitleRecord& title, const proto::GroupConfig& group, ReplicaId replaced_replica,
               const ReplicaIdGenerator& generate_id) {
  // A repair or a reinstatement can leave a group with two active copies. The larger one is completed.
  PartSet present_parts;
  std::optional<uint64_t> seed;
  for (const TitleCopy& copy : ListActiveCopies(title)) {
    if (copy.group != group.group() || copy.GetParts(IsActive).count() <= present_parts.count()) continue;
    present_parts = copy.GetParts(IsActive);
    seed = copy.seed;
  }
  const PartSet missing_parts = GetStoredParts(title) & ~present_parts;
  const proto::TitleInfo& version = *FindCurrentVersion(title);
  for (const uint32_t part : ListCurrentParts(version)) {
    if (!missing_parts.test(part)) continue;
    proto::ReplicaRecord& replica = AddReplica(title, generate_id(), HasTracks(version) ? 0 : part, group);
    replica.set_version(version.version());
    replica.mutable_write()->set_replaced_replica_id(std::to_underlying(replaced_replica));
    if (!HasTracks(version)) continue;
    seed = seed.value_or(replica.info().seed());
    replica.mutable_info()->set_seed(*seed);
    replica.mutable_info()->set_track(part);
  }
}

void PublishCopy(proto::TitleRecord& title, const proto::GroupConfig& group, std::span<const ReplicaId> written_ids,
                 const ReplicaIdGenerator& generate_id) {
  const auto is_copying = IsCopyingTo(group.group());
  const auto first = std::ranges::find_if(title.replicas(), is_copying);
  if (first == title.replicas().end()) return;
  const ReplicaId replaced_id{first->write().replaced_replica_id()};
  StartCopy(title, group, replaced_id, generate_id);
  const auto is_unwritten = [&](const proto::ReplicaRecord& replica) {
    return is_copying(replica) && std::ranges::count(written_ids, GetReplicaId(replica)) == 0;
  };
  if (std::ranges::any_of(title.replicas(), is_unwritten)) return;
  for (proto::ReplicaRecord& replica : *title.mutable_replicas()) {
    if (is_copying(replica)) replica.set_state(proto::REPLICA_STATE_SERVING);
  }
  if (const proto::ReplicaRecord* replaced = FindReplica(title, replaced_id))
    WithdrawCopy(title, GetCopy(title, *replaced));
}

void AbortCopy(proto::TitleRecord& title, GroupIndex group) {
  for (proto::ReplicaRecord& replica : *title.mutable_replicas()) {
    if (IsCopyingTo(group)(replica)) WithdrawReplica(replica);
  }
}

void AddFeed(proto::TitleRecord& title, GroupIndex group, GroupIndex source_group, uint64_t bits_per_second) {
  for (proto::ReplicaRecord& replica : *title.mutable_replicas()) {
    if (!IsCopyingTo(group)(replica) || IsPartial(replica)) continue;
    const proto::ReplicaRecord* source = FindActiveReplica(title, GetPartIndex(replica), source_group);
    if (source == nullptr || !IsServing(*source)) continue;
    proto::CopyFeed& feed = *replica.mutable_write()->mutable_feed();
    feed.set_source_replica_id(source->info().replica_id());
    feed.set_source_group(source_group);
    feed.set_bits_per_second(bits_per_second);
  }
}

void RetireCopy(proto::TitleRecord& title, ReplicaId id, const ReplicaPredicate& is_intact,
                size_t min_successor_count) {
  const proto::ReplicaRecord* member = FindReplica(title, id);
  if (member == nullptr || !IsServing(*member)) return;
  const PartSet stored_parts = GetStoredParts(title);
  const auto is_successor = [&](const TitleCopy& copy) {
    return std::ranges::count(copy.replicas, member) == 0 &&
           copy.GetParts([&](const auto& replica) { return IsServing(replica) && is_intact(replica); }) == stored_parts;
  };
  if (CountCopyGroups(title, is_successor) >= min_successor_count) WithdrawCopy(title, GetCopy(title, *member));
}

bool NeedsCopyChange(const proto::TitleRecord& title) {
  const std::vector<TitleCopy> copies = ListActiveCopies(title);
  const PartSet stored_parts = GetStoredParts(title);
  const auto is_incomplete = [&](const TitleCopy& copy) { return (stored_parts & ~copy.GetParts(IsActive)).any(); };
  std::set<GroupIndex> groups;
  for (const TitleCopy& copy : copies) groups.insert(copy.group);
  return !copies.empty() && (groups.size() < std::max<size_t>(title.prepared_copy_count(), copies.size()) ||
                             std::ranges::any_of(copies, is_incomplete));
}

}  // namespace stripecast
