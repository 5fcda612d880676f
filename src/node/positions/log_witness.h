#pragma once

#include "node/membership/membership.h"
#include "node/positions/position_log.h"

namespace stripecast {

// Detects a position log that was reverted together with its volume, as long as one peer was not.
//
// A node that has caught up announces the version of each commit to its peers once that is synced. They store it in
// their own logs, and return it during the node's next catch-up. Not thread-safe.
class LogWitness {
 public:
  // The referents must outlive this object.
  LogWitness(NodeContext context, const Membership& membership, PositionLog& log)
      : context_(context), membership_(membership), log_(log) {}

  // The node must hold a slot.
  void AnnounceVersion(uint64_t version);
  void HandleAnnouncement(const proto::AnnounceLogVersion& announcement, const RpcResponder& responder);
  // Returns true if the peer that sent `page` has seen a later version of this node's log. The node must hold a slot.
  [[nodiscard]] bool ProvesRollback(const proto::StreamPage& page) const;

 private:
  // Identifies the present holder of `slot`.
  [[nodiscard]] uint64_t GetHolderKey(SlotIndex slot) const;

  NodeContext context_;
  const Membership& membership_;
  PositionLog& log_;
};

}  // namespace stripecast
