#include "ingest/upload/change_confirmation.h"

#include "base/quote.h"
#include "io/loop_tasks.h"
#include "protocol/title_tracks.h"

namespace stripecast {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kMinCopyTimeout = 60s;
// Copies use only idle links and disks, so they can be far slower than an upload.
constexpr uint64_t kMinCopyBytesPerSecond = 1'000'000;

Duration GetCopyTimeout(const proto::TitleInfo& title) {
  uint64_t byte_count = 0;
  for (const uint32_t part : ListCurrentParts(title)) byte_count += GetStorageInfo(title, part).data_bytes();
  return kMinCopyTimeout + std::chrono::seconds(byte_count / kMinCopyBytesPerSecond);
}

}  // namespace

Task<bool> WaitForPreparedCopies(const TitleContext& context, std::string name) {
  const TimePoint start_time = context.loop.Now();
  for (bool has_waited = false;; has_waited = true) {
    const auto location = co_await CallAsync<proto::TitleLocation>(&CatalogApi::LocateTitle, context.catalog, name);
    if (!location) co_return ForwardError(location);
    if (!location->awaits_copies()) co_return has_waited;
    if (const Duration timeout = GetCopyTimeout(location->title()); context.loop.Now() - start_time > timeout) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "a prepared copy of {} is still incomplete after {:.0f} s; `stripecast titles prepare` waits "
                          "for it",
                          QuoteText(name), ToSeconds(timeout));
    }
    co_await SleepFor(context.loop, kPollInterval);
  }
}

Task<proto::TitleInfo> SendAfterPreparedCopies(const TitleContext& context, std::string name,
                                               std::function<Task<proto::TitleInfo>()> send_request) {
  auto response = co_await send_request();
  if (response || response.error().code != ErrorCode::kUnavailable) co_return response;
  const Result<bool> has_waited = co_await WaitForPreparedCopies(context, std::move(name));
  if (!has_waited.value_or(false)) co_return response;
  co_return co_await send_request();
}

Task<> ConfirmTitle(const TitleContext& context, proto::TitleInfo title) {
  const auto confirm = [&] {
    return CallAsync<proto::TitleInfo>(&CatalogApi::ConfirmTitle, context.catalog, title.name());
  };
  const auto stored = co_await SendAfterPreparedCopies(context, title.name(), confirm);
  if (!stored) co_return ForwardError(stored);
  if (stored->version() == title.version() &&
      GetCurrentRevision(*stored).revision() == GetCurrentRevision(title).revision()) {
    co_return {};
  }
  co_return MakeError(ErrorCode::kFailedPrecondition,
                      "{} has changed since version {} with track revision {}; check the title and repeat the command "
                      "if necessary",
                      QuoteText(title.name()), title.version(), GetCurrentRevision(title).revision());
}

}  // namespace stripecast
