#include "node/positions/claim_acceptor.h"

#include "protocol/catalog_stamp.h"

namespace stripecast {

ClaimAcceptor::ClaimAcceptor(EventLoop& loop, const Membership& membership, const proto::CatalogStamp& stamp,
                             PositionLog& log)
    : loop_(loop), membership_(membership), stamp_(stamp), log_(log), request_time_(loop.Now()) {}

uint64_t ClaimAcceptor::GetClaimNumber() const {
  const proto::GroupConfig& config = membership_.GetGroupConfig();
  const proto::OwnerClaim& claim = log_.claim();
  return claim.group_id() == config.group_id() && claim.term() == config.owner().term() ? claim.number() : 0;
}

const std::string& ClaimAcceptor::GetHolderAddress() const {
  return GetClaimNumber() != 0 ? log_.claim().rpc_address() : membership_.GetGroupConfig().owner().rpc_address();
}

bool ClaimAcceptor::IsCurrentFence(const proto::OwnerFence& fence) const {
  return fence.term() == membership_.GetGroupConfig().owner().term() && fence.claim_number() == GetClaimNumber();
}

Result<> ClaimAcceptor::CheckOwner(const proto::OwnerFence& fence) {
  if (!membership_.GetSlot() || membership_.GetGroupConfig().group() != fence.group()) {
    return MakeError(ErrorCode::kUnavailable, "the node holds no slot of group {}", fence.group());
  }
  const uint64_t term = membership_.GetGroupConfig().owner().term();
  if (fence.term() < term) {
    return MakeError(ErrorCode::kUnavailable, "term {} of group {} was succeeded by term {}", fence.term(),
                     fence.group(), term);
  }
  if (fence.term() == term && fence.claim_number() < GetClaimNumber()) {
    return MakeError(ErrorCode::kUnavailable, "the head-end at {} has claimed group {}", GetHolderAddress(),
                     fence.group());
  }
  request_time_ = loop_.Now();
  return {};
}

void ClaimAcceptor::HandleClaim(const proto::ClaimGroup& request, const RpcResponder& responder) {
  const proto::GroupConfig& config = membership_.GetGroupConfig();
  const proto::OwnerClaim& claim = request.claim();
  if (!membership_.GetSlot() || config.group_id() != claim.group_id() || config.owner().term() < claim.term()) {
    return responder.Fail(MakeError(ErrorCode::kUnavailable, "the node holds no slot in term {}", claim.term()));
  }
  proto::ClaimStatus status;
  status.set_term(config.owner().term());
  status.set_is_idle(loop_.Now() - request_time_ >= kClaimTimeout);
  // A deletion or a drain waits only for the configured owner to read it.
  const bool has_current_view = request.config_version() >= config.version() && IncludesStamp(request.stamp(), stamp_);
  status.set_is_sender_outdated(claim.term() < status.term() || !(request.is_from_owner() || has_current_view));
  const bool may_accept =
      request.kind() == proto::ClaimGroup::FORCE || (request.kind() == proto::ClaimGroup::ACQUIRE && status.is_idle());
  const bool is_accepted = may_accept && !status.is_sender_outdated() && claim.number() > GetClaimNumber();
  if (is_accepted) {
    log_.SetClaim(claim);
    request_time_ = loop_.Now();
  }
  status.set_number(GetClaimNumber());
  status.set_rpc_address(GetHolderAddress());
  if (!is_accepted) return responder.Reply(status);
  log_.Sync([responder, status](const Result<>& synced) {
    synced ? responder.Reply(status) : responder.Fail(ForwardError(synced));
  });
}

}  // namespace stripecast
