#include "headend/api/json_api.h"

#include <absl/strings/match.h>

#include "base/checksum.h"

namespace stripecast {
namespace {

constexpr const char* kForwardedHeader = "x-stripecast-forwarded";
constexpr Duration kOverloadRetryDelay = 1s;

Result<> AuthorizeRequest(const KeyRing& keys, const HttpRequest& request, Role required_role) {
  const std::string scheme = "Bearer ";
  const auto header = request.headers.find("authorization");
  if (header == request.headers.end() || !absl::StartsWithIgnoreCase(header->second, scheme)) {
    return MakeError(ErrorCode::kUnauthenticated, "the request has no \"Authorization: Bearer TOKEN\" header");
  }
  const auto role = VerifyToken(keys, std::string_view(header->second).substr(scheme.size()));
  if (!role) return ForwardError(role);
  return CheckRole(*role, required_role);
}

Result<Json> ParseInputs(const HttpRequest& request, const ApiEndpoint& endpoint) {
  const Result<> checked = CheckQueryParameters(request.target, endpoint.query_parameters, UnknownKeys::kReject);
  if (!checked) return ForwardError(checked);
  return ParseJsonObject(request.body, endpoint.body_fields);
}

HttpResponse EncodeFailure(Error error, Duration retry_after = {}) {
  return EncodeApiResult(std::unexpected(ApiError{std::move(error), retry_after}));
}

}  // namespace

struct ApiCall::State {
  HttpRequest request;
  Json body;
  HttpResponder responder;
};

ApiCall::ApiCall(HttpRequest request, Json body, HttpResponder responder)
    : state_(std::make_shared<State>(std::move(request), std::move(body), std::move(responder))) {}

const Json& ApiCall::body() const { return state_->body; }

std::string ApiCall::GetParameter(std::string_view name) const {
  const auto parameter = state_->request.parameters.find(name);
  return parameter == state_->request.parameters.end() ? "" : parameter->second;
}

bool ApiCall::IsAborted() const { return state_->request.is_aborted && *state_->request.is_aborted; }

void ApiCall::Reply(Json response) const {
  SendResponse(EncodeApiResult(ApiResult(std::in_place, std::move(response))));
}

void ApiCall::ReplyWithJsonText(std::string_view text) const {
  HttpResponse response = EncodeApiResult(ApiResult(std::in_place, Json::object()));
  response.body = Buffer::CopyFrom(AsBytes(text));
  SendResponse(std::move(response));
}

void ApiCall::Fail(std::unexpected<Error> error, Duration retry_after) const {
  SendResponse(EncodeFailure(std::move(error).error(), retry_after));
}

void ApiCall::SendResponse(HttpResponse response) const {
  if (state_->responder) std::exchange(state_->responder, nullptr)(std::move(response));
}

JsonApi::JsonApi(Runtime runtime, HttpServer& server, const KeyRing& keys)
    : server_(server),
      keys_(keys),
      client_(HttpClient::Create(runtime)),
      shed_count_(
          GetCounter(runtime.metrics, "shed_requests_total", "Requests of new viewers refused during an overload.")),
      shedder_(runtime.loop) {
  server.SetAuthenticator([&keys](const HttpRequest& request) -> std::optional<ClientKey> {
    if (!AuthorizeRequest(keys, request, Role::kAny)) return std::nullopt;
    const auto header = request.headers.find("authorization");
    return header == request.headers.end() ? 0 : ComputeChecksum(AsBytes(header->second));
  });
}

void JsonApi::AddRoute(const std::string& method, const ApiEndpoint& endpoint, Role required_role,
                       std::function<void(const ApiCall&)> handler) {
  const auto run_handler = std::make_shared<const HttpHandler>(
      [endpoint, handler = std::move(handler)](HttpRequest request, HttpResponder responder) {
        auto body = ParseInputs(request, endpoint);
        if (!body) return responder(EncodeFailure(body.error()));
        handler(ApiCall(std::move(request), std::move(*body), std::move(responder)));
      });
  server_.AddRoute(
      method, endpoint.pattern,
      [this, required_role, priority = endpoint.priority, run_handler](HttpRequest request, HttpResponder responder) {
        if (!availability_) return responder(EncodeFailure(availability_.error()));
        const auto allowed = AuthorizeRequest(keys_, request, required_role);
        if (!allowed) return responder(EncodeFailure(allowed.error()));
        if (priority == RequestPriority::kAdmitted) return (*run_handler)(std::move(request), std::move(responder));
        shedder_.RequestPermit(priority, [this, run_handler, request = std::move(request),
                                          responder = std::move(responder)](LoadShedder::Permit permit) mutable {
          if (permit == nullptr) {
            shed_count_.Increment();
            return responder(EncodeFailure({ErrorCode::kResourceExhausted,
                                            "the cluster's control plane is overloaded; retry later, or add head-ends"},
                                           kOverloadRetryDelay));
          }
          (*run_handler)(std::move(request), [permit = std::move(permit), responder = std::move(responder)](
                                                 HttpResponse response) mutable { responder(std::move(response)); });
        });
      });
}

void JsonApi::ForwardCall(const ApiCall& call, const std::string& http_address, Duration timeout) {
  const HttpRequest& request = call.state_->request;
  if (request.headers.contains(kForwardedHeader)) {
    return call.Fail(MakeError(ErrorCode::kUnavailable, "the group's owner is changing; retry"));
  }
  HttpRequest forwarded{.method = request.method,
                        .target = request.target,
                        .headers = {{"authorization", request.headers.at("authorization")}, {kForwardedHeader, "1"}},
                        .body = request.body};
  client_->Send(http_address, std::move(forwarded), timeout, [call](Result<HttpResponse> response) {
    if (response) return call.SendResponse(std::move(*response));
    call.Fail(MakeError(ErrorCode::kUnavailable, "cannot reach the group's owner: {}", response.error().message));
  });
}

}  // namespace stripecast
