#include "headend/streams/group_claims.h"

#include <spdlog/spdlog.h>

#include "protocol/group_config.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

constexpr Duration kUpdateInterval = 1s;
constexpr Duration kNodeTimeout = 800ms;
// The low bits of a claim number are random, so that two head-ends do not choose the same.
constexpr uint32_t kRandomBitCount = 32;

}  // namespace

GroupClaims::GroupClaims(StreamContext context, Observer observer)
    : context_(context), observer_(std::move(observer)), timer_(context.loop.CreateTimer([this] { StartUpdates(); })) {
  timer_->StartAfter(kUpdateInterval);
}

void GroupClaims::HandleOwnership(GroupIndex group, bool is_owned) {
  const bool was_held = IsHeld(group);
  states_.erase(group);
  if (is_owned) states_[group].held_number = 0;
  if (is_owned || was_held) observer_(group, is_owned ? std::optional<uint64_t>(0) : std::nullopt);
}

bool GroupClaims::IsHeld(GroupIndex group) const {
  const auto state = states_.find(group);
  return state != states_.end() && state->second.held_number;
}

const std::string& GroupClaims::GetHolderAddress(const proto::GroupConfig& config) const {
  const auto state = states_.find(config.group());
  if (context_.cluster.IsMetadataAvailable() || state == states_.end()) return config.owner().rpc_address();
  const std::string& address = state->second.latest_status.rpc_address();
  return address.empty() ? config.owner().rpc_address() : address;
}

void GroupClaims::SetHeldNumber(GroupIndex group, std::optional<uint64_t> number) {
  if (std::exchange(states_.at(group).held_number, number) == number) return;
  spdlog::info("this head-end {} the streams of group {}", number ? "has claimed" : "has lost", group);
  observer_(group, number);
}

void GroupClaims::StartUpdates() {
  // Jitter separates head-ends whose claims have split the nodes.
  timer_->StartAfter(kUpdateInterval - Duration(context_.loop.GenerateRandom() % (kUpdateInterval / 5).count()));
  for (const auto& [group, view] : context_.cluster.GetGroups()) {
    if (!view.is_owned && !IsHeld(group) && context_.cluster.IsMetadataAvailable()) continue;
    std::optional<Task<>>& update = states_[group].update;
    if (!update || update->IsDone()) update = UpdateClaim(group);
  }
}

// HandleOwnership cancels it at the end of the term.
Task<> GroupClaims::UpdateClaim(GroupIndex group) {
  GroupState& state = states_.at(group);
  const GroupView& view = *context_.cluster.FindGroup(group);
  const bool is_owner = view.is_owned;
  const uint32_t read_quorum = GetQuorumPolicy(view.config).GetReadQuorum();
  const auto would_accept = [is_owner](const proto::ClaimStatus& status) {
    return (is_owner || status.is_idle()) && !status.is_sender_outdated();
  };

  // A holder repeats its claim for the nodes that have missed it.
  const uint64_t held_number = state.held_number.value_or(0);
  const auto first_kind = held_number != 0 ? proto::ClaimGroup::FORCE : proto::ClaimGroup::QUERY;
  auto statuses = co_await CallNodes(group, first_kind, held_number, /*calls_all=*/held_number != 0);
  const bool is_outdated = std::ranges::any_of(*statuses, &proto::ClaimStatus::is_sender_outdated);
  if (state.highest_number > held_number || (is_outdated && !is_owner)) SetHeldNumber(group, std::nullopt);
  if (state.held_number || is_outdated) co_return {};

  if (std::ranges::none_of(*statuses, would_accept)) co_return {};
  // A claim that only some nodes accept would still interrupt the holder.
  statuses = co_await CallNodes(group, proto::ClaimGroup::QUERY, 0, /*calls_all=*/true);
  if (std::cmp_less(std::ranges::count_if(*statuses, would_accept), read_quorum)) co_return {};
  if (!is_owner && context_.cluster.IsMetadataAvailable()) co_return {};
  const uint64_t number = (((state.highest_number >> kRandomBitCount) + 1) << kRandomBitCount) |
                          (context_.loop.GenerateRandom() >> kRandomBitCount);
  const auto kind = is_owner ? proto::ClaimGroup::FORCE : proto::ClaimGroup::ACQUIRE;
  statuses = co_await CallNodes(group, kind, number, /*calls_all=*/true);
  if (std::cmp_greater_equal(std::ranges::count(*statuses, number, &proto::ClaimStatus::number), read_quorum)) {
    SetHeldNumber(group, number);
  }
  co_return {};
}

Task<std::vector<proto::ClaimStatus>> GroupClaims::CallNodes(GroupIndex group, proto::ClaimGroup::Kind kind,
                                                             uint64_t number, bool calls_all) {
  const GroupView& view = *context_.cluster.FindGroup(group);
  const uint64_t term = view.config.owner().term();
  proto::ClaimGroup request;
  request.set_kind(kind);
  request.mutable_claim()->set_group_id(view.config.group_id());
  request.mutable_claim()->set_term(term);
  request.mutable_claim()->set_number(number);
  request.mutable_claim()->set_rpc_address(context_.cluster.GetOwnAddress());
  request.set_is_from_owner(view.is_owned);
  if (!view.is_owned) {
    request.set_config_version(view.config.version());
    request.mutable_stamp()->set_epoch(context_.cluster.GetCatalogStamp().epoch());
    *request.mutable_stamp()->mutable_writers() = context_.cluster.GetCatalogStamp().writers();
  }
  std::vector<Task<proto::ClaimStatus>> calls;
  const auto random_slot = static_cast<int>(context_.loop.GenerateRandom() % view.config.slots_size());
  for (int slot = 0; slot < view.config.slots_size(); ++slot) {
    if (!calls_all && slot != random_slot) continue;
    calls.push_back(CallRpc<proto::ClaimStatus>(context_.rpc_client, view.config.slots(slot).internal_address(),
                                                request, kNodeTimeout));
  }
  std::vector<proto::ClaimStatus> statuses;
  for (const Task<proto::ClaimStatus>& call : calls) {
    const auto status = co_await call;
    if (!status) continue;
    statuses.push_back(*status);
    GroupState& state = states_.at(group);
    if (status->term() == term) state.highest_number = std::max(state.highest_number, status->number());
    if (std::pair(status->term(), status->number()) >
        std::pair(state.latest_status.term(), state.latest_status.number())) {
      state.latest_status = *status;
    }
  }
  co_return statuses;
}

}  // namespace stripecast
