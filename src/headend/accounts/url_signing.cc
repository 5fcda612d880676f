#include "headend/accounts/url_signing.h"

#include "auth/signed_url.h"
#include "base/ids.h"
#include "headend/accounts/shard_entry.h"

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
  const WallTime expiry_time = loop.GetWallTime() + FromSeconds(*lifetime_s);
  proto::LinkClaims link;
  link.set_link_id(MakeLinkId(*account, loop.GenerateRandom()));
  link.set_expiry_unix_s(std::chrono::ceil<std::chrono::seconds>(expiry_time.time_since_epoch()).count());
  link.set_account(*account);
  link.set_max_streams(*max_streams);
  link.set_title(*title);
  link.set_is_cdn(*is_cdn);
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

Result<> CheckUnixTime(std::string_view field, int64_t value, Duration unit) {
  const auto get_start = [unit](int year) {
    return std::chrono::sys_days(std::chrono::year(year) / 1 / 1).time_since_epoch() / unit;
  };
  if (value >= get_start(2000) && value < get_start(3000)) return {};
  return MakeError(ErrorCode::kInvalidArgument, "the field \"{}\" is {}, which is no Unix time in {}", field, value,
                   unit == 1s ? "seconds" : "milliseconds");
}

Result<> CheckSigningTime(std::string_view field, int64_t unix_ms) {
  return unix_ms == 0 || unix_ms == 1 ? Result<>() : CheckUnixTime(field, unix_ms, 1ms);
}

}  // namespace stripecast
