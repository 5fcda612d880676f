#include "headend/accounts/url_signing.h"

#include "auth/signed_url.h"
#include "base/ids.h"
#include "headend/accounts/shard_entry.h"
#include "protocol/unix_time.h"

namespace stripecast {
namespace {

constexpr Duration kDefaultUrlLifetime = 24h;
constexpr Duration kMaxUrlLifetime = std::chrono::days(30);

}  // namespace

Result<proto::LinkClaims> ParseLinkRequest(const ApiCall& call, EventLoop& loop) {
  const auto title = call.GetField<std::string>("title", "");
  if (!title) return ForwardError(title);
  const auto permits_all_titles = call.GetField<bool>("all_titles", false);
  if (!permits_all_titles) return ForwardError(permits_all_titles);
  // A backend that lacks a value often omits its field, so an absent title must not widen the URL.
  if (*permits_all_titles ? call.body().contains("title") : title->empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "cannot sign a URL: give either a \"title\" that is not empty, or \"all_titles\": true to permit "
                     "the whole catalog");
  }
  const auto account = call.GetField<std::string>("account", "");
  if (!account) return ForwardError(account);
  if (account->size() > kMaxReferenceLength) {
    return MakeError(ErrorCode::kInvalidArgument, "the field \"account\" may have at most {} bytes",
                     kMaxReferenceLength);
  }
  const auto lifetime_s = call.GetField<double>("expires_in_s", ToSeconds(kDefaultUrlLifetime));
  if (!lifetime_s || *lifetime_s <= 0 || *lifetime_s > ToSeconds(kMaxUrlLifetime)) {
    return MakeError(ErrorCode::kInvalidArgument, "the field \"expires_in_s\" must be a number above 0 and up to {}",
                     ToSeconds(kMaxUrlLifetime));
  }
  const auto max_streams = call.GetField<uint32_t>("max_streams", 0);
  if (!max_streams) return ForwardError(max_streams);
  if (*max_streams != 0 && account->empty())
    return MakeError(ErrorCode::kInvalidArgument, "max_streams requires an account");
  const auto is_cdn = call.GetField<bool>("cdn", false);
  if (!is_cdn) return ForwardError(is_cdn);
  const auto is_download = call.GetField<bool>("download", false);
  if (!is_download) return ForwardError(is_download);
  if (*is_download && (*is_cdn || *max_streams != 0))
    return MakeError(ErrorCode::kInvalidArgument, R"(the field "download" excludes "cdn" and "max_streams")");
  const auto max_height = call.GetField<uint32_t>("max_height", 0);
  if (!max_height) return ForwardError(max_height);
  const auto end_unix_s = call.GetField<int64_t>("end_unix_s", 0);
  if (!end_unix_s) return ForwardError(end_unix_s);
  if (*end_unix_s != 0) {
    if (const auto checked = CheckUnixTime("end_unix_s", *end_unix_s, 1s); !checked) return ForwardError(checked);
    if (WallTime(*end_unix_s * 1s) <= loop.GetWallTime())
      return MakeError(ErrorCode::kInvalidArgument, "the field \"end_unix_s\" is {}, which has passed", *end_unix_s);
  }
  const WallTime expiry_time = loop.GetWallTime() + FromSeconds(*lifetime_s);
  proto::LinkClaims link;
  link.set_link_id(MakeLinkId(*account, loop.GenerateRandom()));
  link.set_expiry_unix_s(std::chrono::ceil<std::chrono::seconds>(expiry_time.time_since_epoch()).count());
  link.set_account(*account);
  link.set_max_streams(*max_streams);
  link.set_title(*title);
  link.set_is_cdn(*is_cdn);
  link.set_is_download(*is_download);
  link.set_max_height(*max_height);
  link.set_end_unix_s(*end_unix_s);
  if (*end_unix_s != 0) link.set_expiry_unix_s(std::min(link.expiry_unix_s(), *end_unix_s));
  return link;
}

Json SignLinkPaths(const KeyRing& keys, const proto::LinkClaims& link) {
  const std::string token = SignClaims(keys, link);
  Json paths = {{"page_path", "/player/#" + token}, {"link_path", fmt::format("/links/{}/", token)}};
  paths["link_id"] = FormatId(LinkId{link.link_id()});
  if (link.title().empty()) return paths;
  paths["hls_path"] = fmt::format("/links/{}/{}", token, kHlsFileName);
  paths["dash_path"] = fmt::format("/links/{}/{}", token, kDashFileName);
  return paths;
}

Result<> CheckSigningTime(std::string_view field, int64_t unix_ms) {
  return unix_ms == 0 || unix_ms == 1 ? Result<>() : CheckUnixTime(field, unix_ms, 1ms);
}

}  // namespace stripecast
