#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "io/http.h"
#include "protocol/api_error.h"
#include "protocol/credentials.h"

namespace stripecast {

// Returns the member `key` of `object`, or `default_value` if it is absent or null. A missing member without a default,
// a wrong type and an integer outside the range of T are kInvalidArgument errors that name `key`.
template <typename T>
Result<T> GetJsonField(const Json& object, const std::string& key, std::optional<T> default_value = std::nullopt) {
  const auto field = object.find(key);
  if (field == object.end() || field->is_null()) {
    if (default_value) return std::move(*default_value);
    return MakeError(ErrorCode::kInvalidArgument, "the field \"{}\" is required", key);
  }
  if constexpr (std::is_integral_v<T> && !std::is_same_v<T, bool>) {
    const bool is_in_range = field->is_number_unsigned()
                                 ? std::in_range<T>(field->get<uint64_t>())
                                 : field->is_number_integer() && std::in_range<T>(field->get<int64_t>());
    if (!is_in_range) {
      return MakeError(ErrorCode::kInvalidArgument, "the field \"{}\" must be an integer from {} to {}", key,
                       std::numeric_limits<T>::min(), std::numeric_limits<T>::max());
    }
  }
  try {
    return field->get<T>();
  } catch (const Json::exception&) {
    return MakeError(ErrorCode::kInvalidArgument, "the field \"{}\" has the wrong type ({})", key, field->type_name());
  }
}

// One authorized request. Copies share it; the first answer counts, and may be given at once or later.
class ApiCall {
 public:
  ApiCall(HttpRequest request, Json body, HttpResponder responder);

  // Always an object; an empty body is an empty object.
  [[nodiscard]] const Json& body() const;
  // Returns a {placeholder} of the route or a query parameter; empty if it is absent.
  [[nodiscard]] std::string GetParameter(std::string_view name) const;
  template <typename T>
  [[nodiscard]] Result<T> GetField(const std::string& key, std::optional<T> default_value = std::nullopt) const {
    return GetJsonField<T>(body(), key, std::move(default_value));
  }

  void Reply(Json response) const;
  void Fail(std::unexpected<Error> error, Duration retry_after = {}) const;

 private:
  friend class JsonApi;
  struct State;

  void SendResponse(HttpResponse response) const;

  std::shared_ptr<State> state_;
};

// The JSON routes of a head-end. `server` and `keys` must outlive it.
class JsonApi {
 public:
  JsonApi(Runtime runtime, HttpServer& server, const KeyRing& keys);

  // `handler` runs only for a request with a bearer token that includes `required_role` and a well-formed body.
  void AddRoute(const std::string& method, const std::string& pattern, Role required_role,
                std::function<void(const ApiCall&)> handler);

  // Answers `call` with the response of the head-end at `http_address`. It fails with kUnavailable, which clients
  // retry, if that head-end does not answer within `timeout` or if `call` has already been forwarded once.
  void ForwardCall(const ApiCall& call, const std::string& http_address, Duration timeout = 5s);

 private:
  HttpServer& server_;
  const KeyRing& keys_;
  std::unique_ptr<HttpClient> client_;
};

}  // namespace stripecast
