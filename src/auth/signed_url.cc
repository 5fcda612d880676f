#include "auth/signed_url.h"

namespace stripecast {
namespace {

template <typename Claims>
Result<Claims> VerifyClaims(const KeyRing& keys, std::string_view token, WallTime now) {
  Claims claims;
  const Result<std::string> payload = keys.Verify(claims.GetTypeName(), token, KeyScope::kGateway);
  if (!payload || !claims.ParseFromString(*payload))
    return MakeError(ErrorCode::kUnauthenticated, "the URL's signature is invalid");
  if (now >= WallTime(std::chrono::seconds(claims.expiry_unix_s()))) {
    return MakeError(ErrorCode::kUnauthenticated, "the URL has expired; request a new one");
  }
  return claims;
}

}  // namespace

std::string SignClaims(const KeyRing& keys, const proto::LinkClaims& claims) {
  return keys.Sign(claims.GetTypeName(), claims.SerializeAsString(), KeyScope::kGateway);
}

std::string SignClaims(const KeyRing& keys, const proto::PlaybackClaims& claims) {
  proto::PlaybackClaims prefix;
  prefix.set_routing_key(claims.link().link_id());
  return keys.Sign(claims.GetTypeName(), prefix.SerializeAsString() + claims.SerializeAsString(), KeyScope::kGateway);
}

Result<proto::LinkClaims> VerifyLinkToken(const KeyRing& keys, std::string_view token, WallTime now) {
  return VerifyClaims<proto::LinkClaims>(keys, token, now);
}

Result<proto::PlaybackClaims> VerifyPlaybackToken(const KeyRing& keys, std::string_view token, WallTime now) {
  return VerifyClaims<proto::PlaybackClaims>(keys, token, now);
}

}  // namespace stripecast
