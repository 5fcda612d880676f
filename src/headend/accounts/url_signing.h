#pragma once

#include "auth/url_claims.pb.h"
#include "headend/api/json_api.h"

namespace stripecast {

// Of an account and of an idempotency key, in bytes.
constexpr size_t kMaxReferenceLength = 128;

// Returns the claims that a POST /v1/urls asks for, without signed_unix_ms.
Result<proto::LinkClaims> ParseLinkRequest(const ApiCall& call, EventLoop& loop);

// Returns the signed paths at which any gateway serves the link's title, or the whole catalog.
Json SignLinkPaths(const KeyRing& keys, const proto::LinkClaims& link);

// As CheckUnixTime, for LinkClaims.signed_unix_ms. It also accepts 0 and 1, which stand for a URL without that time.
Result<> CheckSigningTime(std::string_view field, int64_t unix_ms);

}  // namespace stripecast
