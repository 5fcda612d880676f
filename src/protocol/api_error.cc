#include "protocol/api_error.h"

#include <algorithm>
#include <array>

namespace stripecast {
namespace {

struct ErrorMapping {
  ErrorCode code;
  std::string_view name;
  unsigned http_status;
  std::string_view reason;  // Tells apart the codes that share a name.
};

constexpr auto kErrorMappings = std::to_array<ErrorMapping>({
    {ErrorCode::kInternal, "internal", 500},
    {ErrorCode::kInvalidArgument, "invalid_argument", 400},
    {ErrorCode::kNotFound, "not_found", 404},
    {ErrorCode::kAlreadyExists, "already_exists", 409},
    {ErrorCode::kUnauthenticated, "unauthenticated", 401},
    {ErrorCode::kPermissionDenied, "permission_denied", 403},
    {ErrorCode::kFailedPrecondition, "failed_precondition", 409},
    {ErrorCode::kResourceExhausted, "resource_exhausted", 503},
    {ErrorCode::kUnavailable, "unavailable", 503},
    {ErrorCode::kTimeout, "timeout", 504},
    {ErrorCode::kDataLoss, "data_loss", 500},
    {ErrorCode::kReplicaWithdrawn, "failed_precondition", 409, "replica_withdrawn"},
    {ErrorCode::kSupersededRequest, "failed_precondition", 409, "superseded_request"},
    {ErrorCode::kStaleTicket, "failed_precondition", 409, "stale_ticket"},
});

// Returns the mapping of kInternal for an unknown `value`.
template <typename T>
const ErrorMapping& FindMapping(T ErrorMapping::* field, const T& value) {
  const auto* mapping = std::ranges::find(kErrorMappings, value, field);
  return mapping == kErrorMappings.end() ? kErrorMappings.front() : *mapping;
}

HttpResponse MakeJsonResponse(unsigned status, const Json& body) {
  return {.status = status,
          .headers = {{"content-type", "application/json"}},
          .body = Buffer::CopyFrom(AsBytes(SerializeJson(body)))};
}

}  // namespace

std::string SerializeJson(const Json& value) { return value.dump(-1, ' ', false, Json::error_handler_t::replace); }

HttpResponse EncodeApiResult(const ApiResult& result) {
  if (result) return MakeJsonResponse(200, *result);
  const ApiError& error = result.error();
  const ErrorMapping& mapping = FindMapping(&ErrorMapping::code, error.code);
  Json details = {{"code", mapping.name}, {"message", error.message}};
  if (!mapping.reason.empty()) details["reason"] = mapping.reason;
  if (error.retry_after > 0s) details["retry_after_s"] = ToSeconds(error.retry_after);
  HttpResponse response = MakeJsonResponse(mapping.http_status, {{"error", details}});
  if (response.status == 503) {
    const auto delay = std::max(1s, std::chrono::ceil<std::chrono::seconds>(error.retry_after));
    response.headers["retry-after"] = std::to_string(delay.count());
  }
  if (response.status == 401) response.headers["www-authenticate"] = "Bearer";
  return response;
}

ApiResult DecodeApiResult(const HttpResponse& response) {
  const std::string_view text = AsText(response.body.span());
  try {
    Json body = Json::parse(text);
    if (response.status / 100 == 2) return body;
    const Json& details = body.at("error");
    const bool has_reason = details.contains("reason");
    const ErrorCode code = FindMapping(has_reason ? &ErrorMapping::reason : &ErrorMapping::name,
                                       details.at(has_reason ? "reason" : "code").get<std::string_view>())
                               .code;
    return std::unexpected(ApiError{{code, details.at("message")}, FromSeconds(details.value("retry_after_s", 0.0))});
  } catch (const Json::exception&) {
    const ErrorCode code = response.status >= 500 ? ErrorCode::kUnavailable : ErrorCode::kInternal;
    return std::unexpected(ApiError{
        {code, fmt::format("unexpected response with HTTP status {}: {}", response.status, text.substr(0, 200))}});
  }
}

}  // namespace stripecast
