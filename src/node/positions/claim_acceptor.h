#pragma once

#include "node/membership/membership.h"
#include "node/positions/position_log.h"
#include "protocol/group_claim.pb.h"

namespace stripecast {

// Decides which head-end may read and write this node's stream records: the owner of the node's term, or whichever
// head-end has the highest claim in that term. Claims are kept in the position log. Not thread-safe.
class ClaimAcceptor {
 public:
  // The referents must outlive this object.
  ClaimAcceptor(EventLoop& loop, const Membership& membership, const proto::CatalogStamp& stamp, PositionLog& log);

  // Fails unless this node holds a slot of the fence's group and knows of no later term or claim. Success counts as a
  // request of the current holder.
  [[nodiscard]] Result<> CheckOwner(const proto::OwnerFence& fence);
  // Returns whether this node rejects every earlier fence.
  [[nodiscard]] bool IsCurrentFence(const proto::OwnerFence& fence) const;
  // Returns the RPC address of the head-end with the current fence.
  [[nodiscard]] const std::string& GetHolderAddress() const;

  void HandleClaim(const proto::ClaimGroup& request, const RpcResponder& responder);

 private:
  // Returns 0 if no claim has superseded the owner of the node's term.
  [[nodiscard]] uint64_t GetClaimNumber() const;

  EventLoop& loop_;
  const Membership& membership_;
  const proto::CatalogStamp& stamp_;
  PositionLog& log_;
  TimePoint request_time_;  // Of the current holder's last request, or of the node's start.
};

}  // namespace stripecast
