#include "headend/accounts/shard_table.h"

#include <algorithm>
#include <ranges>

#include "base/hash.h"

namespace stripecast {
namespace {

constexpr size_t kHolderCount = 3;
constexpr size_t kHolderQuorum = 2;

HolderList RankHolders(const auto& members, ShardIndex shard) {
  HolderList holders(std::min<size_t>(kHolderCount, members.size()));
  const auto get_score = [seed = MixHash(0, shard)](GroupIndex group) { return MixHash(seed, group); };
  std::ranges::partial_sort_copy(members, holders, std::greater(), get_score, get_score);
  return holders;
}

size_t CountRemovedGroups(const ClusterView& cluster, const auto& groups) {
  return std::ranges::count_if(groups, [&cluster](GroupIndex group) { return cluster.IsGroupRemoved(group); });
}

// Returns whether the removed ones of `groups` may have been a revocation's whole quorum.
bool HasLostQuorum(const ClusterView& cluster, const auto& groups) {
  return !groups.empty() && CountRemovedGroups(cluster, groups) >= std::min<size_t>(kHolderQuorum, groups.size());
}

void AddHolder(GroupIndex group, HolderList& holders) {
  if (std::ranges::count(holders, group) == 0) holders.push_back(group);
}

bool HasQuorum(const ClusterView& cluster, const HolderList& holders, const HolderAnswers& answers,
               ShardConsistency consistency) {
  const bool needs_one = holders.size() < kHolderCount && consistency < ShardConsistency::kAllWrites;
  const size_t quorum = std::min(needs_one ? 1 : kHolderQuorum, holders.size() - CountRemovedGroups(cluster, holders));
  const auto has_answered = [&](GroupIndex group) {
    const auto answer = answers.find(group);
    return answer != answers.end() && answer->second >= consistency;
  };
  return std::cmp_greater_equal(std::ranges::count_if(holders, has_answered), quorum);
}

}  // namespace

ShardTable::ShardTable(proto::ShardMap map) : map_(std::move(map)) {
  holders_.reserve(kShardCount);
  for (ShardIndex shard = 0; shard < kShardCount; ++shard)
    holders_.push_back({RankHolders(map_.groups(), shard), RankHolders(map_.next_groups(), shard)});
}

bool ShardTable::HasMember(GroupIndex group) const {
  return std::ranges::binary_search(map_.groups(), group) || std::ranges::binary_search(map_.next_groups(), group);
}

bool ShardTable::HasLostShards(const ClusterView& cluster) const { return HasLostQuorum(cluster, map_.groups()); }

bool ShardTable::HasLostMember(const ClusterView& cluster) const {
  return map_.groups_size() == 2 && CountRemovedGroups(cluster, map_.groups()) == 1;
}

bool ShardTable::IsCopyOutdated(const proto::Ticket& ticket) const {
  return std::ranges::any_of(map_.losses(), [&ticket](const proto::ShardMap::Loss& loss) {
    const auto has_survived = [&loss](GroupIndex group) {
      return std::ranges::count(loss.abandoned_groups(), group) == 0;
    };
    if (has_survived(ticket.group())) return false;
    const HolderList holders = RankHolders(loss.members(), GetStreamShard(StreamId{ticket.stream_id()}));
    return std::cmp_less(std::ranges::count_if(holders, has_survived), kHolderQuorum);
  });
}

HolderList ShardTable::ListHolders(ShardIndex shard) const {
  HolderList holders = holders_[shard].present;
  for (const GroupIndex group : holders_[shard].next) AddHolder(group, holders);
  return holders;
}

HolderList ShardTable::ChooseQuorum(const ClusterView& cluster, ShardIndex shard) const {
  HolderList quorum;
  for (const HolderList* holders : {&holders_[shard].present, &holders_[shard].next}) {
    size_t count = 0;
    for (const GroupIndex group : *holders) {
      if (count == kHolderQuorum || !IsGroupAvailable(cluster, group)) continue;
      AddHolder(group, quorum);
      ++count;
    }
  }
  return quorum;
}

HolderList ShardTable::ListMoveTargets(GroupIndex source, ShardIndex shard) const {
  const auto& [present, next] = holders_[shard];
  HolderList targets;
  if (map_.is_rebuilding()) targets = next;
  if (map_.is_rebuilding() || std::ranges::count(present, source) == 0) return targets;
  // A record is on two of three holders. It stays so if each new holder gets it, but one of two holders answers alone.
  std::ranges::copy_if(next, std::back_inserter(targets), [&, &present = present, &next = next](GroupIndex group) {
    return group != source && (next.size() < kHolderCount || std::ranges::count(present, group) == 0);
  });
  return targets;
}

ShardConsistency ShardTable::EvaluateAnswers(const ClusterView& cluster, ShardIndex shard,
                                             const HolderAnswers& answers) const {
  using enum ShardConsistency;
  const Holders& holders = holders_[shard];
  const bool has_holder = CountRemovedGroups(cluster, ListHolders(shard)) < ListHolders(shard).size();
  if (!has_holder || (!map_.is_rebuilding() && HasLostQuorum(cluster, holders.present))) return kNone;
  const bool may_lack_writes = MayLackWrites(cluster);
  for (const ShardConsistency consistency : {kCurrent, kAllWrites, kRevocations, kAvailable}) {
    if ((consistency < kAllWrites || !may_lack_writes) && HasQuorum(cluster, holders.present, answers, consistency) &&
        HasQuorum(cluster, holders.next, answers, consistency)) {
      return consistency;
    }
  }
  return kNone;
}

bool ShardTable::IsReplicated(const ClusterView& cluster, ShardIndex shard, HolderAnswers answers) const {
  using enum ShardConsistency;
  // Nodes that have not caught up store a record like any others.
  for (auto& [group, consistency] : answers) consistency = consistency == kNone ? kNone : kAllWrites;
  return EvaluateAnswers(cluster, shard, answers) != kNone &&
         HasQuorum(cluster, holders_[shard].present, answers, kAllWrites) &&
         HasQuorum(cluster, holders_[shard].next, answers, kAllWrites);
}

std::vector<GroupIndex> ListIntendedMembers(const ClusterView& cluster, const proto::ShardMap& map,
                                            const std::vector<GroupIndex>& released_groups) {
  std::vector<GroupIndex> members;
  for (const auto& [index, group] : cluster.GetGroups()) {
    if (!group.config.is_draining()) members.push_back(index);
  }
  // Groups are removed in ascending order.
  for (const auto& [index, group] : cluster.GetGroups() | std::views::reverse) {
    const bool is_member = map.groups().empty() || std::ranges::binary_search(map.groups(), index);
    if (members.size() < kHolderCount && group.config.is_draining() && is_member &&
        std::ranges::count(released_groups, index) == 0) {
      members.push_back(index);
    }
  }
  if (members.empty() && !cluster.GetGroups().empty()) members.push_back(cluster.GetGroups().rbegin()->first);
  std::ranges::sort(members);
  return members;
}

bool IsGroupAvailable(const ClusterView& cluster, GroupIndex group) {
  const GroupView* view = cluster.FindGroup(group);
  return view != nullptr &&
         (view->awaits_reports ||
          GetQuorumPolicy(view->config)
              .IsReadQuorum(static_cast<SlotMask>(~(view->suspected_slots | view->unreachable_slots))));
}

bool IsGroupWritable(const ClusterView& cluster, GroupIndex group) {
  if (!IsGroupAvailable(cluster, group)) return false;
  const GroupView& view = *cluster.FindGroup(group);
  return view.awaits_reports ||
         GetQuorumPolicy(view.config)
             .IsPositionWriteQuorum(static_cast<SlotMask>(~(view.suspected_slots | view.unreachable_slots)));
}

}  // namespace stripecast
