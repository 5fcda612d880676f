#include "node/membership/slot_election.h"

#include <algorithm>
#include <bit>

namespace stripecast {

void SlotElection::RecordVote(SlotIndex voter, const std::string& rival_address) {
  if (rival_address.empty() || rival_address == own_address_) {
    rival_addresses_.erase(voter);
  } else {
    rival_addresses_[voter] = rival_address;
  }
}

std::string SlotElection::FindWinningRival(SlotMask connected_slots) const {
  if (rival_addresses_.empty()) return "";
  std::map<std::string, int> vote_counts{{own_address_, std::popcount(connected_slots)}};
  for (const auto& [voter, address] : rival_addresses_) {
    if (!HasSlot(connected_slots, voter)) continue;
    ++vote_counts[address];
    --vote_counts[own_address_];
  }
  const auto winner = std::ranges::max_element(vote_counts, {}, [](const auto& entry) { return entry.second; });
  return winner->first == own_address_ ? "" : winner->first;
}

}  // namespace stripecast
