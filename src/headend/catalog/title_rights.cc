#include "headend/catalog/title_rights.h"

#include <absl/time/time.h>

#include "base/quote.h"

namespace stripecast {
namespace {

std::string FormatUnixTime(int64_t unix_s) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(unix_s), absl::UTCTimeZone());
}

bool HasEnded(int64_t end_unix_s, WallTime now) { return end_unix_s != 0 && now.time_since_epoch() / 1s >= end_unix_s; }

}  // namespace

Result<> CheckWindow(const proto::TitleRecord& title, WallTime now) {
  const proto::TitleRights& rights = title.rights();
  if (now.time_since_epoch() / 1s < rights.available_from_unix_s()) {
    return MakeError(ErrorCode::kPermissionDenied, "{} is not available before {}", QuoteText(title.name()),
                     FormatUnixTime(rights.available_from_unix_s()));
  }
  if (!HasEnded(rights.available_until_unix_s(), now)) return {};
  return MakeError(ErrorCode::kPermissionDenied, "{} was available until {}", QuoteText(title.name()),
                   FormatUnixTime(rights.available_until_unix_s()));
}

Result<> CheckHardEnd(int64_t end_unix_s, WallTime now) {
  if (!HasEnded(end_unix_s, now)) return {};
  return MakeError(ErrorCode::kPermissionDenied, "the viewer's access ended at {}", FormatUnixTime(end_unix_s));
}

std::optional<int64_t> FindHardEnd(int64_t until_unix_s, int64_t end_unix_s) {
  if (end_unix_s == 0 && until_unix_s == 0) return std::nullopt;
  return end_unix_s == 0 || until_unix_s == 0 ? end_unix_s + until_unix_s : std::min(end_unix_s, until_unix_s);
}

}  // namespace stripecast
