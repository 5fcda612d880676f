#pragma once

#include "auth/key_ring.h"
#include "auth/url_claims.pb.h"
#include "base/time.h"

// The tokens in the gateway's URLs. Each is one path segment.
namespace stripecast {

enum class LinkId : uint64_t {};

constexpr std::string_view kHlsFileName = "master.m3u8";
constexpr std::string_view kDashFileName = "manifest.mpd";

std::string SignClaims(const KeyRing& keys, const proto::LinkClaims& claims);
// The token has the link's id at the same offset as the link's own token.
std::string SignClaims(const KeyRing& keys, const proto::PlaybackClaims& claims);

// Both fail with kUnauthenticated if `token` is altered, of the other kind, or has expired at `now`.
Result<proto::LinkClaims> VerifyLinkToken(const KeyRing& keys, std::string_view token, WallTime now);
Result<proto::PlaybackClaims> VerifyPlaybackToken(const KeyRing& keys, std::string_view token, WallTime now);

}  // namespace stripecast
