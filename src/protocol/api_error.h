#pragma once

#include <expected>
#include <nlohmann/json.hpp>

#include "base/result.h"
#include "base/time.h"
#include "io/http/http.h"

namespace stripecast {

using Json = nlohmann::json;

// An error of the HTTP API: {"error": {"code": "not_found", "message": "...", "retry_after_s": 1.5}}.
struct ApiError : Error {
  Duration retry_after{};  // Zero if the server gave none.
};

using ApiResult = std::expected<Json, ApiError>;

// Returns compact JSON text in which invalid UTF-8 is replaced.
std::string SerializeJson(const Json& value);

// An error gets the HTTP status of its code; kResourceExhausted and kUnavailable are 503 with a Retry-After header.
HttpResponse EncodeApiResult(const ApiResult& result);
// A response that is not in the API's format, such as a proxy's error page, is kUnavailable if its status is 5xx.
ApiResult DecodeApiResult(const HttpResponse& response);

}  // namespace stripecast
