#include "headend/recovery/rollback_detector.h"

#include <bit>

#include "erasure/stripe_map.h"
#include "protocol/catalog_stamp.h"
#include "protocol/group_config.h"

namespace stripecast {
namespace {

// Bounds the requests and syncs that each change costs in a large cluster.
constexpr size_t kMaxWitnessGroupCount = 5;
constexpr Duration kRequestTimeout = 1s;
constexpr Duration kFullRoundInterval = 2s;
constexpr Duration kRetryDelay = 100ms;

using StampTargets = std::vector<std::pair<std::string, proto::SlotTarget>>;

void AddUnassignedNodes(const ClusterState& state, StampTargets& targets) {
  std::set<uint64_t> holder_ids;
  for (const proto::GroupConfig* config : state.GetGroupConfigs()) {
    for (const auto& slot : config->slots()) holder_ids.insert(slot.node_id());
  }
  for (const auto& [name, record] : state.records.nodes) {
    const proto::NodeProperties& node = record.value.properties();
    if (record.value.is_retired() || holder_ids.contains(node.node_id())) continue;
    targets.emplace_back(node.internal_address(), proto::SlotTarget());
  }
}

}  // namespace

RollbackDetector::RollbackDetector(const CatalogContext& context, const ClusterState& cluster_state)
    : context_(context),
      cluster_state_(cluster_state),
      timer_(context.loop.CreateTimer([this] { rounds_.AddTask(RunRound()); })) {
  timer_->StartAfter(kRetryDelay);
}

void RollbackDetector::ConfirmState(Completion<> done) {
  queued_confirmations_.push_back(std::move(done));
  if (!is_round_running_) timer_->StartAfter({});
}

Task<> RollbackDetector::ConfirmLatestState() {
  Result<> result = co_await CallAsync(&CatalogStore::Refresh, context_.store);
  if (result) result = co_await CallAsync(&RollbackDetector::ConfirmState, this);
  if (result) result = context_.CheckComplete();
  co_return result ? CheckQuorum() : result;
}

Task<> RollbackDetector::UpdateDurableState(CatalogStore::StateEdit edit) {
  const uint64_t epoch = context_.store.state().stamp().epoch();
  Result<> result = co_await CallAsync(&CatalogStore::UpdateState, context_.store, edit);
  if (result && context_.cluster.GetGroups().empty()) {
    const auto stored = co_await ExchangeStamp({}, /*includes_spares=*/true);
    if (!stored) result = ForwardError(stored);
  } else if (result) {
    result = co_await CallAsync(&RollbackDetector::ConfirmState, this);
    if (result) result = CheckQuorum();
  }
  // Another head-end may have started a later epoch from stamps that lack the edit.
  co_return result ? context_.store.CheckEpoch(epoch) : result;
}

bool RollbackDetector::IsConfirmed(uint64_t sequence) const {
  const proto::CatalogState& state = context_.store.state();
  return state.is_complete() && state.catalog_id() == confirmed_catalog_id_ && sequence <= confirmed_sequence_;
}

Result<> RollbackDetector::CheckQuorum() const {
  if (has_quorum_) return {};
  if (ListWitnessGroups().empty()) {
    return MakeError(
        ErrorCode::kUnavailable,
        "cannot confirm that etcd has the latest catalog: there is no group, and fewer than {} spares have "
        "answered",
        kMinGroupSize);
  }
  return MakeError(ErrorCode::kUnavailable,
                   "cannot confirm that etcd has the latest catalog: no majority of the nodes of groups {} answers; "
                   "start them",
                   fmt::join(ListWitnessGroups(), ", "));
}

Result<> RollbackDetector::CheckHalfOfWitnesses() const { return has_half_of_witnesses_ ? Result<>() : CheckQuorum(); }

Task<> RollbackDetector::CompareWithMajority() {
  const std::set<GroupIndex> groups = ListWitnessGroups();
  const std::function<bool(const AcceptingSlots&)> is_majority = [this, groups](const AcceptingSlots& slots) {
    return std::is_gt(CompareVotes(groups, slots));
  };
  const auto accepting_slots = co_await ExchangeStamp(groups, /*includes_spares=*/false, is_majority);
  co_return accepting_slots ? Result<>() : ForwardError(accepting_slots);
}

Task<> RollbackDetector::RunRound() {
  is_round_running_ = true;
  auto confirmations = std::exchange(queued_confirmations_, {});
  const uint64_t catalog_id = context_.store.state().catalog_id();
  const uint64_t sequence = context_.store.state().sequence();
  const uint64_t gap_count = context_.store.read_gap_count();
  const std::set<GroupIndex> witness_groups = ListWitnessGroups();
  const auto is_quorum = std::bind_front(&RollbackDetector::IsQuorum, this, witness_groups);

  std::set<GroupIndex> groups = witness_groups;
  const bool is_full_round = context_.loop.Now() >= next_full_round_time_;
  if (is_full_round) next_full_round_time_ = context_.loop.Now() + kFullRoundInterval;
  // After a gap, only a group itself can vouch for its titles while the witnesses do not.
  const uint64_t min_gap_count = has_quorum_ ? 0 : gap_count;
  for (const auto& [index, group] : context_.cluster.GetGroups()) {
    if ((is_full_round && group.is_owned) ||
        !context_.store.IsComparedWithGroup(group.config.group_id(), min_gap_count)) {
      groups.insert(index);
    }
  }
  const auto accepting_slots = co_await ExchangeStamp(groups, is_full_round, is_quorum);
  if (accepting_slots) checked_gap_count_ = gap_count;
  has_quorum_ = accepting_slots && is_quorum(*accepting_slots);
  has_half_of_witnesses_ = accepting_slots && std::is_gteq(CompareVotes(witness_groups, *accepting_slots));
  if (has_quorum_) {
    // The round has ended with a tie, and further witnesses may answer.
    if (!context_.store.IsComparedWithMajority() && comparison_.running_count() == 0) {
      comparison_.AddTask(CompareWithMajority());
    }
    confirmed_catalog_id_ = catalog_id;
    confirmed_sequence_ = sequence;
  }

  for (Completion<>& done : confirmations) done(accepting_slots ? Result<>() : ForwardError(accepting_slots));
  is_round_running_ = false;
  timer_->StartAt(has_quorum_ ? next_full_round_time_ : context_.loop.Now() + kRetryDelay);
  if (!queued_confirmations_.empty()) timer_->StartAfter({});
  co_return {};
}

Task<RollbackDetector::AcceptingSlots> RollbackDetector::ExchangeStamp(
    std::set<GroupIndex> groups, bool includes_spares, std::function<bool(const AcceptingSlots&)> is_sufficient) {
  CatalogStore& store = context_.store;
  if (!store.IsLoaded()) co_return MakeError(ErrorCode::kUnavailable, "the head-end is reading the catalog");
  const uint64_t epoch = store.state().stamp().epoch();
  const uint64_t gap_count = store.read_gap_count();
  auto accepting_slots =
      co_await CallAsync<AcceptingSlots>(&RollbackDetector::SendStamp, this, groups, includes_spares, is_sufficient);
  if (store.HasUnexplainedStamp()) {
    const Result<> refreshed = co_await CallAsync(&CatalogStore::Refresh, store);
    if (!refreshed) co_return ForwardError(refreshed);
  }
  if (const auto same = store.CheckEpoch(epoch); !same) co_return ForwardError(same);
  if (IsQuorum(ListWitnessGroups(), *accepting_slots)) store.MarkComparedWithWitnesses(gap_count);
  if (std::is_gt(CompareVotes(ListWitnessGroups(), *accepting_slots))) store.MarkComparedWithMajority(gap_count);
  co_return accepting_slots;
}

void RollbackDetector::SendStamp(const std::set<GroupIndex>& groups, bool includes_spares,
                                 std::function<bool(const AcceptingSlots&)> is_sufficient,
                                 Completion<AcceptingSlots> done) {
  StampTargets targets;
  for (const GroupIndex index : groups) {
    const GroupView* group = context_.cluster.FindGroup(index);
    for (SlotIndex slot = 0; group != nullptr && slot < group->slots.size(); ++slot) {
      targets.emplace_back(GetSlotAddress(group->config, slot), GetSlotTarget(group->config, slot));
    }
  }
  if (includes_spares) AddUnassignedNodes(cluster_state_, targets);
  if (targets.empty()) return done(AcceptingSlots());

  struct Exchange {
    proto::ExchangeStampRequest request;
    size_t pending_count = 0;
    std::function<bool(const AcceptingSlots&)> is_sufficient;
    Completion<AcceptingSlots> done;
    AcceptingSlots accepting_slots;
  };
  const auto exchange =
      std::make_shared<Exchange>(Exchange{{}, targets.size(), std::move(is_sufficient), std::move(done)});
  *exchange->request.mutable_stamp() = context_.store.state().stamp();
  // A report that arrives after the completion is still evidence.
  const auto handle_report = [this, exchange, gap_count = context_.store.read_gap_count()](
                                 const std::string& address, const proto::SlotTarget& target,
                                 const Result<proto::StampReport>& report) {
    const proto::CatalogStamp& stamp = exchange->request.stamp();
    if (report) context_.store.ObserveStamp(report->stamp());
    if (report && report->stamp().epoch() == stamp.epoch() && IncludesStamp(report->stamp(), stamp)) {
      if (target.node_id() == 0) accepting_spares_.insert(address);
      if (report->holds_slot()) {
        const SlotMask slots = exchange->accepting_slots[target.group()] |= GetSlotBit(target.slot());
        RecordComparison(target.group(), slots, gap_count);
      }
    }
    const bool is_last = --exchange->pending_count == 0;
    if (exchange->done &&
        (is_last || (exchange->is_sufficient && exchange->is_sufficient(exchange->accepting_slots)))) {
      std::exchange(exchange->done, nullptr)(exchange->accepting_slots);
    }
  };
  for (const auto& [address, target] : targets) {
    *exchange->request.mutable_target() = target;
    context_.headend.rpc_client.Call<proto::StampReport>(
        address, exchange->request, kRequestTimeout, lifetime_.Bind(std::bind_front(handle_report, address, target)));
  }
}

std::set<GroupIndex> RollbackDetector::ListWitnessGroups() const {
  std::set<GroupIndex> groups;
  for (const proto::GroupEntry& entry : context_.store.state().stamp().groups()) {
    if (!entry.is_removed() && groups.size() < kMaxWitnessGroupCount) groups.insert(entry.group());
  }
  return groups;
}

// Each acknowledged change of a group's titles has left its stamp on a write quorum of that group.
void RollbackDetector::RecordComparison(GroupIndex index, SlotMask accepting_slots, uint64_t gap_count) {
  const GroupView* group = context_.cluster.FindGroup(index);
  if (group != nullptr && GetQuorumPolicy(group->config).IsReadQuorum(accepting_slots)) {
    context_.store.MarkComparedWithGroup(group->config.group_id(), gap_count);
  }
}

// The nodes of a group that the catalog has lost would have registered and reported a later stamp by now.
bool RollbackDetector::HaveSparesAccepted() const {
  return accepting_spares_.size() >= kMinGroupSize && !context_.store.HasUnexplainedStamp() &&
         context_.loop.Now() - context_.store.load_time() >= kRegistrationWindow;
}

// After the removal of the last group, the spares are the witnesses.
std::strong_ordering RollbackDetector::CompareVotes(const std::set<GroupIndex>& witness_groups,
                                                    const AcceptingSlots& accepting_slots) const {
  if (witness_groups.empty()) {
    const bool is_accepted = !context_.store.state().stamp().groups().empty() && HaveSparesAccepted();
    return is_accepted ? std::strong_ordering::greater : std::strong_ordering::less;
  }
  size_t slot_count = 0;
  size_t vote_count = 0;
  for (const GroupIndex index : witness_groups) {
    const GroupView* group = context_.cluster.FindGroup(index);
    if (group == nullptr) return std::strong_ordering::less;
    slot_count += group->slots.size();
    if (const auto slots = accepting_slots.find(index); slots != accepting_slots.end()) {
      vote_count += std::popcount(slots->second);
    }
  }
  return vote_count <=> slot_count - vote_count;
}

// The first slot of the first group breaks a tie.
bool RollbackDetector::IsQuorum(const std::set<GroupIndex>& witness_groups,
                                const AcceptingSlots& accepting_slots) const {
  const std::strong_ordering order = CompareVotes(witness_groups, accepting_slots);
  if (std::is_neq(order)) return std::is_gt(order);
  const auto slots = accepting_slots.find(*witness_groups.begin());
  return slots != accepting_slots.end() && HasSlot(slots->second, 0);
}

}  // namespace stripecast
