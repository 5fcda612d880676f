#pragma once

#include <map>
#include <string>

#include "base/ids.h"

namespace stripecast {

// Decides whether this process holds its slot, when others run on copies of its disk.
//
// Each peer votes for one address of the slot, and changes its vote only after that address has been silent. Among the
// peers that are heard, the address with the most votes wins, and the lowest of those that tie. Not thread-safe.
class SlotElection {
 public:
  explicit SlotElection(std::string own_address) : own_address_(std::move(own_address)) {}

  // `rival_address` is empty if the peer votes for this process.
  void RecordVote(SlotIndex voter, const std::string& rival_address);

  // Returns the address of the winner, or an empty string if this process wins or no voter is connected.
  [[nodiscard]] std::string FindWinningRival(SlotMask connected_slots) const;

 private:
  std::string own_address_;
  std::map<SlotIndex, std::string> rival_addresses_;  // By voter.
};

}  // namespace stripecast
