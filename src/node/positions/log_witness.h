#pragma once

#include "node/membership/membership.h"
#include "node/positions/position_log.h"

namespace stripecast {

// Detects a position log that was reverted together with its volume, as long as one peer was not.
//
// Once a node has caught up, its heartbeats carry the version of its last synced commit. Its peers store that in their
// own logs, and return it during the node's next catch-up. A revert that loses only the commits after the node's last
// heartbeat is not detected. Not thread-safe.
class LogWitness {
 public:
  // The referents must outlive this object.
  LogWitness(Membership& membership, PositionLog& log) : membership_(membership), log_(log) {}

  // The node must hold a slot.
  void AnnounceVersion(uint64_t version);
  void HandleAnnouncement(const proto::PeerLogVersion& announcement);
  // Returns true if the peer that sent `page` has seen a later version of this node's log. The node must hold a slot.
  [[nodiscard]] bool ProvesRollback(const proto::StreamPage& page) const;

 private:
  // Identifies the present holder of `slot`.
  [[nodiscard]] uint64_t GetHolderKey(SlotIndex slot) const;

  Membership& membership_;
  PositionLog& log_;
};

}  // namespace stripecast
