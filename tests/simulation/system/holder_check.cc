#include "tests/simulation/system/holder_check.h"

#include "node/membership/membership.h"
#include "protocol/group_config.h"
#include "tests/simulation/system/invariant.h"

namespace stripecast {
namespace {

constexpr Duration kCheckInterval = 100ms;
// Peers need a few heartbeats, on connections that may have to be opened again.
constexpr Duration kMaxConflictDuration = 4s;
// A throttled link can delay heartbeats for longer.
constexpr double kMinLinkMbit = 5;

bool CanTalk(const SimulatedHost* first, const SimulatedHost* second) {
  return first->CanSendTo(*second) && second->CanSendTo(*first) &&
         std::min(first->link_mbit, second->link_mbit) >= kMinLinkMbit;
}

}  // namespace

void HolderCheck::CheckHolders() {
  SimulatedWorld& world = cluster_.world();
  world.Schedule(kCheckInterval, lifetime_.Bind([this] { CheckHolders(); }));
  std::map<Slot, std::vector<const SimulatedHost*>> holders;
  std::map<uint64_t, int> group_sizes;
  for (SimulatedServer* original : cluster_.ListServers("node")) {
    for (SimulatedServer* node : {original, original->copy()}) {
      const Membership* membership = node != nullptr ? node->FindMembership() : nullptr;
      const auto slot = membership != nullptr ? membership->GetSlot() : std::nullopt;
      if (!slot) continue;
      const proto::GroupConfig& config = membership->GetGroupConfig();
      holders[{config.group_id(), *slot}].push_back(&node->host());
      group_sizes[config.group_id()] = config.slots_size();
    }
  }

  const auto previous_start_times = std::exchange(conflict_start_times_, {});
  for (const auto& [slot, rivals] : holders) {
    if (rivals.size() < 2) continue;
    int connected_count = 0;
    for (const auto& [other_slot, hosts] : holders) {
      const auto can_talk = std::bind_front(CanTalk, hosts.front());
      connected_count += other_slot.first == slot.first && std::ranges::all_of(rivals, can_talk) ? 1 : 0;
    }
    if (connected_count < GetMajority(group_sizes[slot.first])) continue;
    const auto previous = previous_start_times.find(slot);
    const TimePoint start_time = previous != previous_start_times.end() ? previous->second : world.Now();
    conflict_start_times_[slot] = start_time;
    CheckInvariant(world.Now() - start_time < kMaxConflictDuration, "One sender: both {} and {} hold slot {}",
                   rivals[0]->name, rivals[1]->name, slot.second);
  }
}

}  // namespace stripecast
