#include "headend/accounts/account_routes.h"

#include <absl/strings/numbers.h>
#include <google/protobuf/stubs/common.h>

#include <set>

#include "auth/signed_url.h"
#include "headend/accounts/shard_entry.h"
#include "headend/accounts/url_signing.h"
#include "headend/admission/replica_choice.h"
#include "headend/cluster/command_order.h"
#include "headend/streams/rights_enforcer.h"
#include "headend/streams/stream_routes.h"
#include "protocol/proto_json.h"
#include "protocol/title_name.h"
#include "protocol/unix_time.h"

namespace stripecast {
namespace {

Result<std::string> ParseAccount(const ApiCall& call) {
  std::string account = call.GetParameter("account");
  if (account.empty() || !google::protobuf::internal::IsStructurallyValidUTF8(account))
    return MakeError(ErrorCode::kInvalidArgument, "the account is empty or not valid UTF-8");
  return account;
}

Result<Json> MakeResponse(Json body) { return Result<Json>(std::in_place, std::move(body)); }

bool HasCurrentVersion(const proto::TitleRecord* title) { return title != nullptr && title->current_version() != 0; }

Task<> AnswerCall(ApiCall call, Task<Json> task) {
  Result<Json> response = co_await task;
  response ? call.Reply(std::move(*response)) : call.Fail(ForwardError(response));
  co_return {};
}

}  // namespace

AccountRoutes::AccountRoutes(HeadendContext headend, StreamContext context, StreamRouter& router,
                             AccountDirectory& directory)
    : context_(context), keys_(headend.keys), router_(router), directory_(directory) {
  using enum RequestPriority;
  const auto add_route = [&](const char* method, const ApiEndpoint& endpoint, auto handler) {
    headend.api.AddRoute(method, endpoint, Role::kBackend, [handler, this](const ApiCall& call) {
      calls_.AddTask(AnswerCall(call, std::invoke(handler, this, call)));
    });
  };
  add_route("GET", {"/v1/accounts/{account}/streams", {}, {}, kBeforeStart}, &AccountRoutes::ListStreams);
  add_route("GET", {"/v1/accounts/{account}/positions", {}, {}, kBeforeStart}, &AccountRoutes::ListPositions);
  add_route("GET", "/v1/accounts/{account}/revocation-time", &AccountRoutes::GetRevocationTime);
  add_route("DELETE", {"/v1/accounts/{account}/streams", {}, {"revocation_unix_ms"}}, &AccountRoutes::RevokeAccount);
  add_route("DELETE", "/v1/urls/{link_id}", &AccountRoutes::RevokeLink);
  add_route(
      "POST",
      {"/v1/urls",
       {"title", "all_titles", "account", "expires_in_s", "max_streams", "cdn", "download", "end_unix_s", "max_height"},
       {},
       kBeforeStart},
      &AccountRoutes::SignLink);
  add_route("POST", {"/v1/url-checks", ListFieldNames(proto::LinkClaims())}, &AccountRoutes::CheckLink);
}

Result<Json> AccountRoutes::DescribeStreams(const Result<RecordList>& records) const {
  if (!records) return ForwardError(records);
  Json response;
  Json& streams = response["streams"] = Json::array();
  for (const proto::StreamRecord& record : *records) streams.push_back(DescribeStream(context_.catalog, record));
  return MakeResponse(std::move(response));
}

Result<Json> AccountRoutes::DescribeList(const Result<RecordList>& records) const {
  if (!records) return ForwardError(records);
  for (const proto::StreamRecord& record : *records) {
    const auto title = context_.catalog.LookUpTitle(TitleId{record.ticket().title_id()});
    if (!title && title.error().code != ErrorCode::kNotFound) return ForwardError(title);
  }
  return DescribeStreams(records);
}

Task<Json> AccountRoutes::ListStreams(ApiCall call) {
  const auto account = ParseAccount(call);
  if (!account) co_return ForwardError(account);
  const auto records = co_await directory_.ListActiveStreams(*account);
  co_return DescribeList(records);
}

Task<Json> AccountRoutes::ListPositions(ApiCall call) {
  const auto account = ParseAccount(call);
  if (!account) co_return ForwardError(account);
  auto streams = co_await directory_.ListAllStreams(*account);
  if (!streams) co_return ForwardError(streams);
  const auto find_title = [this](const auto& record) {
    return context_.catalog.FindById(TitleId{record.ticket().title_id()});
  };
  const auto may_be_missing_from_catalog = [&](const proto::StreamRecord& record) {
    const proto::TitleRecord* title = find_title(record);
    if (HasCurrentVersion(title)) return false;
    return title == nullptr || record.ticket().title_version() > title->last_version() ||
           !context_.catalog.CheckComplete();
  };
  if (std::ranges::any_of(streams->records, may_be_missing_from_catalog)) {
    const Result<> confirmed = co_await router_.ConfirmCatalog();
    if (!confirmed) co_return ForwardError(confirmed);
  }
  SortByLatestUse(streams->records);
  std::set<uint64_t> title_ids;
  for (proto::StreamRecord& record : std::exchange(streams->records, {})) {
    const proto::TitleRecord* title = find_title(record);
    if (record.ticket().delivery() == proto::Ticket::DOWNLOAD || !HasCurrentVersion(title) ||
        IsOfDeletedFilm(*title, record.ticket()) || !title_ids.insert(record.ticket().title_id()).second)
      continue;
    record.set_position_us(LimitToCurrentVersion(*title, record).count());
    streams->records.push_back(std::move(record));
  }
  const auto records = co_await directory_.ApplyRemainingRevocations(std::move(*streams));
  co_return DescribeList(records);
}

Task<Json> AccountRoutes::GetRevocationTime(ApiCall call) {
  const auto account = ParseAccount(call);
  if (!account) co_return ForwardError(account);
  const auto time_unix_ms = co_await directory_.ChooseRevocationTime(*account);
  if (!time_unix_ms) co_return ForwardError(time_unix_ms);
  Json response;
  response["revocation_unix_ms"] = *time_unix_ms;
  co_return MakeResponse(std::move(response));
}

Task<Json> AccountRoutes::RevokeAccount(ApiCall call) {
  const auto account = ParseAccount(call);
  if (!account) co_return ForwardError(account);
  int64_t time_unix_ms = 0;
  if (const std::string text = call.GetParameter("revocation_unix_ms"); text.empty()) {
    const auto chosen = co_await directory_.ChooseRevocationTime(*account);
    if (!chosen) co_return ForwardError(chosen);
    // The client may have repeated the request elsewhere, and have issued new URLs since.
    if (const auto awaited = CheckClientWaits(call); !awaited) co_return ForwardError(awaited);
    time_unix_ms = *chosen;
  } else if (const int64_t now_unix_ms = context_.loop.GetWallTime().time_since_epoch() / 1ms;
             !absl::SimpleAtoi(text, &time_unix_ms) || time_unix_ms < now_unix_ms - (kPositionRetention / 1ms) ||
             time_unix_ms > now_unix_ms + (kMaxRevocationLead / 1ms)) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "cannot revoke the account: \"revocation_unix_ms\" is {}, but the time is {} ms; pass a "
                        "recent result of GET .../revocation-time, which is in milliseconds",
                        text, now_unix_ms);
  }
  const auto records = co_await directory_.RevokeAccess(MakeRevocation(/*link_id=*/0, *account, time_unix_ms));
  co_return DescribeStreams(records);
}

Task<Json> AccountRoutes::RevokeLink(ApiCall call) {
  const auto id = ParseId<LinkId>(call.GetParameter("link_id"));
  if (!id) co_return ForwardError(id);
  const int64_t now_unix_ms = context_.loop.GetWallTime().time_since_epoch() / 1ms;
  const auto records = co_await directory_.RevokeAccess(MakeRevocation(std::to_underlying(*id), "", now_unix_ms));
  co_return DescribeStreams(records);
}

Task<Json> AccountRoutes::SignLink(ApiCall call) {
  auto link = ParseLinkRequest(call, context_.loop);
  if (!link) co_return ForwardError(link);
  if (!link->title().empty() && !context_.catalog.LookUpTitle(link->title())) {
    const Result<> confirmed = co_await router_.ConfirmCatalog();
    const auto title = context_.catalog.LookUpTitle(link->title());
    if (!title) co_return confirmed ? ForwardError(title) : ForwardError(confirmed);
  }
  const auto time_unix_ms = co_await directory_.ChooseSigningTime(*link);
  if (!time_unix_ms) co_return ForwardError(time_unix_ms);
  link->set_signed_unix_ms(*time_unix_ms);
  co_return MakeResponse(SignLinkPaths(keys_, *link));
}

Task<Json> AccountRoutes::CheckLink(ApiCall call) {
  proto::LinkClaims link;
  Result<> result = ParseMessageFromJson(call.body(), link);
  if (result) result = CheckSigningTime("signed_unix_ms", link.signed_unix_ms());
  if (result && link.expiry_unix_s() != 0) result = CheckUnixTime("expiry_unix_s", link.expiry_unix_s(), 1s);
  if (result) result = co_await directory_.CheckLink(link);
  // A gateway may have the poster of a title whose record this head-end has yet to read or restore.
  if (result && !link.title().empty() && context_.catalog.FindByName(link.title()) == nullptr)
    result = co_await router_.ConfirmCatalog();
  if (const proto::TitleRecord* title = context_.catalog.FindByName(link.title()); result && title != nullptr)
    result = co_await ConfirmWindow(context_, TitleId{title->title_id()});
  if (!result) co_return ForwardError(result);
  co_return MakeResponse(Json::object());
}

}  // namespace stripecast
