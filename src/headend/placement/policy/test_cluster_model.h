#pragma once

#include <algorithm>
#include <cmath>
#include <deque>
#include <optional>
#include <random>

#include "erasure/reconstruction_plan.h"
#include "headend/placement/policy/demand_history.h"
#include "headend/placement/policy/plan.h"

namespace stripecast {

constexpr double kModelStorageBudget = 1.37;

struct ModelSettings {
  uint64_t seed = 1;
  uint32_t group_count = 6;
  double link_bitrate = 1400e6;
  // The share of seven links that admission may reserve.
  double admission_share = 0.91;
  ViewerXor viewer_xor = ViewerXor::kPrefix;
  bool has_mirrors = true;
  size_t title_count = 400;
  double parity_ratio = 0.149;
  double zipf_exponent = 0.9;
  size_t viewer_count = 14000;
  double ramp_s = 30;
  // The share of a group's idle link capacity that copies and mirror layers achieve.
  double background_efficiency = 0.4;
  PolicySettings policy{kModelStorageBudget};
};

// A model of groups of eight under the demand policy, in steps of one second. Viewers behave as in a scenario file: one
// who ends is replaced, and one who is refused retries the same title.
class ClusterModel {
 public:
  explicit ClusterModel(const ModelSettings& settings) : settings_(settings), random_(settings.seed) {
    GroupSnapshot group{7 * settings.link_bitrate * settings.admission_share, {}, true, uint64_t{1} << 50};
    for (uint32_t level = 0; level <= (settings.has_mirrors ? ErasureScheme(8).GetMaxMirrorLevel() : 0); ++level) {
      group.level_costs.push_back(GetDegradedCost(ErasureScheme(8), level, settings.viewer_xor).transfer_count);
    }
    built_.groups.assign(settings.group_count, group);
    jobs_.resize(settings.group_count);
    std::vector<uint64_t> group_bytes(settings.group_count);
    for (size_t index = 0; index < settings.title_count; ++index) AddTitle(group_bytes);
    planned_ = built_;
    ShufflePopularity();
  }

  void ShufflePopularity() {
    std::vector<double> weights;
    for (size_t rank = 1; rank <= settings_.title_count; ++rank) {
      weights.push_back(std::pow(rank, -settings_.zipf_exponent));
    }
    std::ranges::shuffle(weights, random_);
    popularity_ = {weights.begin(), weights.end()};
  }

  void RemoveViewers() {
    settings_.viewer_count = 0;
    viewers_.clear();
  }

  void RunUntil(int end_s) {
    while (now_s_ < end_s) {
      ++now_s_;
      AdmitViewers();
      RunJobs();
      if (is_policy_enabled) RunPolicy();
    }
  }

  [[nodiscard]] std::vector<double> GetUtilizations() const { return GetCurrentUtilizations(built_); }
  [[nodiscard]] double GetLinkEfficiency() const {
    return std::reduce(played_bitrates_.begin(), played_bitrates_.end()) /
           (settings_.group_count * 8 * settings_.link_bitrate);
  }
  [[nodiscard]] double GetStorageOverhead() const {
    return static_cast<double>(planned_.stored_bytes) / static_cast<double>(planned_.title_bytes);
  }

  bool is_policy_enabled = true;
  // Summed over the steps: the refused viewers for whom other groups had room.
  double avoidable_refusal_count = 0;
  std::map<PolicyAction::Kind, size_t> action_counts;

 private:
  struct Viewer {
    size_t title = 0;
    double remaining_s = 0;
    std::optional<GroupIndex> group;
  };
  struct Job {
    PolicyAction action;
    double remaining_bits = 0;
  };

  double DrawUniform(double low, double high) { return std::uniform_real_distribution(low, high)(random_); }
  [[nodiscard]] double GetDuration(size_t title) const {
    return static_cast<double>(built_.titles[title].parts[0].data_bytes) * 8 / bitrates_[title];
  }
  static ReplicaSnapshot* FindReplica(DemandSnapshot& state, size_t title, GroupIndex group) {
    auto& copies = state.titles[title].copies;
    const auto copy = std::ranges::find(copies, group, &CopySnapshot::group);
    return copy == copies.end() ? nullptr : copy->replicas.data();
  }

  void AddTitle(std::vector<uint64_t>& group_bytes) {
    const TitleId id{bitrates_.size()};
    const double size = bitrates_.emplace_back(DrawUniform(3e6, 5e6)) * DrawUniform(60, 240) / 8;
    const auto group = static_cast<GroupIndex>(std::ranges::min_element(group_bytes) - group_bytes.begin());
    const PartSnapshot rendition{.data_bytes = static_cast<uint64_t>(size),
                                 .parity_bytes = static_cast<uint64_t>(size * settings_.parity_ratio)};
    built_.titles.push_back({id, {rendition}, {{group, {ReplicaSnapshot()}}}});
    group_bytes[group] += rendition.data_bytes;
    built_.title_bytes += rendition.data_bytes;
    built_.stored_bytes = built_.base_bytes += GetReplicaBytes(rendition, 0);
  }

  void CountDemand(DemandSnapshot& state) {
    played_bitrates_.assign(settings_.group_count, 0);
    for (TitleSnapshot& title : state.titles) {
      title.parts[0].demand = 0;
      for (CopySnapshot& copy : title.copies) copy.replicas[0].admitted_bitrate = 0;
    }
    for (Viewer& viewer : viewers_) {
      state.titles[viewer.title].parts[0].demand += bitrates_[viewer.title];
      if (ReplicaSnapshot* replica = viewer.group ? FindReplica(state, viewer.title, *viewer.group) : nullptr) {
        replica->admitted_bitrate += bitrates_[viewer.title];
        played_bitrates_[*viewer.group] += bitrates_[viewer.title];
      } else {
        viewer.group.reset();
      }
    }
  }

  Viewer CreateViewer(double remaining_share) {
    const size_t title = popularity_(random_);
    return {title, std::min(GetDuration(title) * remaining_share, std::exponential_distribution(1.0 / 600)(random_))};
  }

  void AdmitViewers() {
    for (Viewer& viewer : viewers_) {
      if (viewer.group && --viewer.remaining_s <= 0) viewer = CreateViewer(1);
    }
    const double offered_count = static_cast<double>(settings_.viewer_count) * std::min(1.0, now_s_ / settings_.ramp_s);
    while (static_cast<double>(viewers_.size()) < offered_count) viewers_.push_back(CreateViewer(DrawUniform(0, 1)));
    std::ranges::shuffle(viewers_, random_);
    CountDemand(built_);
    std::vector<double> utilizations = GetUtilizations();
    double refusal_count = 0;
    for (Viewer& viewer : viewers_) {
      if (viewer.group) continue;
      const CopySnapshot& copy = *std::ranges::min_element(
          built_.titles[viewer.title].copies, {}, [&](const auto& other) { return utilizations[other.group]; });
      const double added = bitrates_[viewer.title] * GetLevelCost(built_.groups[0], copy.replicas[0].mirror_level) /
                           built_.groups[0].capacity;
      if (utilizations[copy.group] + added > 1) {
        ++refusal_count;
        continue;
      }
      utilizations[copy.group] += added;
      viewer.group = copy.group;
    }
    const double idle_bitrate =
        (settings_.group_count - std::reduce(utilizations.begin(), utilizations.end())) * built_.groups[0].capacity;
    avoidable_refusal_count += std::min(refusal_count, idle_bitrate / (4e6 * built_.groups[0].level_costs[0]));
    CountDemand(built_);
  }

  static void ApplyAction(const PolicyAction& action, DemandSnapshot& state) {
    const auto title = std::to_underlying(action.title_id);
    const PartSnapshot& rendition = state.titles[title].parts[0];
    std::vector<CopySnapshot>& copies = state.titles[title].copies;
    ReplicaSnapshot* replica = FindReplica(state, title, action.group);
    if (replica == nullptr) {
      replica = copies.emplace_back(CopySnapshot{action.group, {ReplicaSnapshot()}}).replicas.data();
    } else {
      state.stored_bytes -= GetReplicaBytes(rendition, replica->mirror_level);
    }
    if (action.kind == PolicyAction::Kind::kRetire) {
      std::erase_if(copies, [&](const auto& other) { return other.group == action.group; });
      return;
    }
    replica->mirror_level = action.mirror_level;
    state.stored_bytes += GetReplicaBytes(rendition, action.mirror_level);
  }

  void SetBusy(const PolicyAction& action, bool is_busy) {
    FindReplica(planned_, std::to_underlying(action.title_id), action.group)->state =
        is_busy ? ReplicaSnapshot::State::kBusy : ReplicaSnapshot::State::kIdle;
    GroupSnapshot& group = planned_.groups[action.group];
    uint32_t& count = action.kind == PolicyAction::Kind::kCopy ? group.active_copy_count : group.active_mirror_count;
    count = is_busy ? count + 1 : count - 1;
  }

  void RunJobs() {
    for (GroupIndex group = 0; group < settings_.group_count; ++group) {
      double bits = ((8 * 0.95 * settings_.link_bitrate) - played_bitrates_[group]) * settings_.background_efficiency;
      for (auto& jobs = jobs_[group]; !jobs.empty(); jobs.pop_front()) {
        bits -= std::exchange(jobs.front().remaining_bits, jobs.front().remaining_bits - bits);
        if (bits < 0) break;
        ApplyAction(jobs.front().action, built_);
        SetBusy(jobs.front().action, false);
      }
    }
  }

  double GetTransferredBits(const PolicyAction& action) {
    const auto title = std::to_underlying(action.title_id);
    const ReplicaSnapshot* replica = FindReplica(built_, title, action.group);
    uint64_t byte_count = replica == nullptr ? GetReplicaBytes(built_.titles[title].parts[0], 0) : 0;
    for (uint32_t layer = replica == nullptr ? 1 : replica->mirror_level + 1; layer <= action.mirror_level; ++layer) {
      byte_count += GetMirrorCut(ErasureScheme(8), layer) * built_.titles[title].parts[0].parity_bytes;
    }
    return 8 * static_cast<double>(byte_count);
  }

  void RunPolicy() {
    const TimePoint now{std::chrono::seconds(now_s_)};
    CountDemand(planned_);
    history_.UpdateSnapshot(now, planned_);
    const std::vector<PolicyAction> actions = PlanForDemand(settings_.policy, planned_);
    history_.RecordActions(now, actions);
    for (const PolicyAction& action : actions) {
      ++action_counts[action.kind];
      ApplyAction(action, planned_);
      if (action.IsAddition()) {
        SetBusy(action, true);
        jobs_[action.group].push_back({action, GetTransferredBits(action)});
      } else {
        ApplyAction(action, built_);
      }
    }
  }

  ModelSettings settings_;
  std::mt19937_64 random_;
  std::discrete_distribution<size_t> popularity_;
  int now_s_ = 0;
  std::vector<double> bitrates_;
  std::vector<double> played_bitrates_;
  std::vector<Viewer> viewers_;
  // What admission sees, and the same with the jobs in progress.
  DemandSnapshot built_;
  DemandSnapshot planned_;
  std::vector<std::deque<Job>> jobs_;
  DemandHistory history_{TimePoint(), 300s};
};

}  // namespace stripecast
