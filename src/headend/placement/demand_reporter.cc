#include "headend/placement/demand_reporter.h"

#include <absl/container/flat_hash_map.h>

namespace stripecast {
namespace {

struct TitleRank {
  uint64_t title_id = 0;
  double demand = 0;
  // The highest of its replicas, in saved bits per second for each byte.
  double layer_value = 0;
};

double GetDemand(const proto::ReplicaDemand& replica) {
  return replica.admitted_bits_per_second() + replica.refused_bits_per_second();
}

double GetLayerValue(const IndexedReplica& replica, double demand, const std::vector<double>& costs) {
  const uint32_t level = replica.record->info().mirror_level();
  if (!IsServing(*replica.record) || replica.record->target_mirror_level() != 0 || level + 1 >= costs.size()) return 0;
  const proto::RenditionInfo& storage = *FindStorageInfo(*replica.title, *replica.record);
  const uint64_t byte_count = GetStoredBytes(storage, level + 1) - GetStoredBytes(storage, level);
  return demand * (costs[level] - costs[level + 1]) / static_cast<double>(std::max<uint64_t>(byte_count, 1));
}

void SelectHighest(std::vector<TitleRank>& ranks, double TitleRank::* field, std::set<uint64_t>& title_ids) {
  const auto end = ranks.begin() + static_cast<ptrdiff_t>(std::min(ranks.size(), DemandReporter::kHotTitlesPerGroup));
  std::ranges::nth_element(ranks, end, std::greater(), field);
  for (auto rank = ranks.begin(); rank != end; ++rank) title_ids.insert(rank->title_id);
}

}  // namespace

DemandReporter::DemandReporter(const proto::GetDemandRequest& request, const CatalogIndex& index, CostModel cost_model)
    : request_(request),
      index_(index),
      cost_model_(cost_model),
      requested_ids_(request.title_ids().begin(), request.title_ids().end()) {}

bool DemandReporter::IsRequested(const proto::TitleRecord& title) const {
  return (request_.has_first_name() && title.name() >= request_.first_name() &&
          (request_.end_name().empty() || title.name() < request_.end_name())) ||
         requested_ids_.contains(title.title_id());
}

void DemandReporter::AddGroup(proto::GroupDemand demand, GroupLayout layout, proto::DemandReport& report) const {
  const std::vector<double> costs = cost_model_.GetLevelCosts(layout, demand.requested_share());
  google::protobuf::RepeatedPtrField<proto::ReplicaDemand> entries;
  entries.Swap(demand.mutable_replicas());
  std::vector<IndexedReplica> replicas;  // One for each entry.
  std::vector<TitleRank> ranks;
  absl::flat_hash_map<uint64_t, size_t> rank_indexes;
  for (const proto::ReplicaDemand& entry : entries) {
    const IndexedReplica& replica = replicas.emplace_back(index_.FindReplica(ReplicaId{entry.replica_id()}));
    if (replica.title == nullptr) continue;
    const auto [rank_index, is_new] = rank_indexes.try_emplace(replica.title->title_id(), ranks.size());
    TitleRank& rank = is_new ? ranks.emplace_back(replica.title->title_id()) : ranks[rank_index->second];
    rank.demand += GetDemand(entry);
    rank.layer_value = std::max(rank.layer_value, GetLayerValue(replica, GetDemand(entry), costs));
  }
  std::set<uint64_t> hot_ids;
  SelectHighest(ranks, &TitleRank::demand, hot_ids);
  SelectHighest(ranks, &TitleRank::layer_value, hot_ids);
  report.mutable_hot_title_ids()->Add(hot_ids.begin(), hot_ids.end());

  for (int index = 0; index < entries.size(); ++index) {
    const proto::ReplicaDemand& entry = entries[index];
    const auto& [title, record] = replicas[index];
    if (title == nullptr) continue;
    if (IsRequested(*title) || hot_ids.contains(title->title_id())) {
      *demand.add_replicas() = entry;
      continue;
    }
    const double cost = costs[std::min<size_t>(GetPlannedMirrorLevel(*record), costs.size() - 1)];
    demand.set_unlisted_bits_per_second(demand.unlisted_bits_per_second() + entry.admitted_bits_per_second());
    demand.set_unlisted_load(demand.unlisted_load() + (cost * entry.admitted_bits_per_second()));
    demand.set_unlisted_demand(demand.unlisted_demand() + GetDemand(entry));
  }
  *report.add_groups() = std::move(demand);
}

}  // namespace stripecast
