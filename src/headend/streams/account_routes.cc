#include "headend/streams/account_routes.h"

#include <google/protobuf/stubs/common.h>

#include <set>

#include "headend/streams/stream_routes.h"
#include "protocol/proto_json.h"
#include "protocol/signed_url.h"

namespace stripecast {
namespace {

Result<proto::FindStreams> ParseAccount(const ApiCall& call) {
  proto::FindStreams request;
  request.set_account(call.GetParameter("account"));
  if (request.account().empty() || !google::protobuf::internal::IsStructurallyValidUTF8(request.account())) {
    return MakeError(ErrorCode::kInvalidArgument, "the account is empty or not valid UTF-8");
  }
  return request;
}

Result<proto::FindStreams> ParseLinkId(const ApiCall& call) {
  const auto id = ParseId<LinkId>(call.GetParameter("link_id"));
  if (!id) return ForwardError(id);
  proto::FindStreams request;
  request.set_link_id(std::to_underlying(*id));
  return request;
}

Task<> AnswerCall(ApiCall call, Task<Json> task) {
  Result<Json> response = co_await task;
  response ? call.Reply(std::move(*response)) : call.Fail(ForwardError(response));
  co_return {};
}

}  // namespace

AccountRoutes::AccountRoutes(JsonApi& api, StreamContext context, AccountDirectory& directory)
    : context_(context), directory_(directory) {
  const auto add_route = [&](const char* method, const char* path, Action action, auto parse_request) {
    api.AddRoute(method, path, Role::kBackend, [=, this](const ApiCall& call) {
      calls_.AddTask(AnswerCall(call, PerformAction(action, parse_request(call))));
    });
  };
  add_route("GET", "/v1/accounts/{account}/streams", Action::kListStreams, ParseAccount);
  add_route("GET", "/v1/accounts/{account}/positions", Action::kListPositions, ParseAccount);
  add_route("DELETE", "/v1/accounts/{account}/streams", Action::kRevoke, ParseAccount);
  add_route("DELETE", "/v1/urls/{link_id}", Action::kRevoke, ParseLinkId);
  api.AddRoute("POST", {"/v1/url-checks", ListFieldNames(proto::LinkClaims())}, Role::kBackend,
               [this](const ApiCall& call) { calls_.AddTask(AnswerCall(call, CheckLink(call))); });
}

Task<Json> AccountRoutes::PerformAction(Action action, Result<proto::FindStreams> request) {
  if (!request) co_return ForwardError(request);
  request->set_includes_archive(action == Action::kListPositions);
  const auto task = action == Action::kRevoke ? directory_.RevokeAccess(*request) : directory_.FindStreams(*request);
  const auto records = co_await task;
  if (!records) co_return ForwardError(records);
  Json response;
  Json& streams = response["streams"] = Json::array();
  std::set<TitleId> listed_titles;
  for (const proto::StreamRecord& record : *records) {
    if (action == Action::kListPositions) {
      const TitleId title_id{record.ticket().title_id()};
      const proto::TitleRecord* title = context_.catalog.FindById(title_id);
      if (title == nullptr || title->current_version() == 0 || !listed_titles.insert(title_id).second) continue;
    }
    streams.push_back(DescribeStream(context_.catalog, record));
  }
  co_return Result<Json>(std::in_place, std::move(response));
}

Task<Json> AccountRoutes::CheckLink(ApiCall call) {
  proto::LinkClaims link;
  Result<> result = ParseMessageFromJson(call.body(), link);
  if (result) result = co_await directory_.CheckLink(link);
  if (!result) co_return ForwardError(result);
  co_return Result<Json>(std::in_place, Json::value_t::object);
}

}  // namespace stripecast
