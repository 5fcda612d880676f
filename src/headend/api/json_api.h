#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "auth/credentials.h"
#include "base/metrics.h"
#include "headend/api/load_shedder.h"
#include "io/http/http.h"
#include "protocol/json_fields.h"
#include "protocol/query_parameters.h"

namespace stripecast {

// A route's path and every input that it accepts. A request with any other field or query parameter is refused, because
// ignoring a misspelled restriction would grant more than the caller asked for.
struct ApiEndpoint {
  // NOLINTNEXTLINE(*-explicit-*): most routes have only a path.
  ApiEndpoint(const char* path, std::vector<std::string> fields = {}, std::vector<QueryParameter> parameters = {},
              RequestPriority request_priority = RequestPriority::kAdmitted)
      : pattern(path),
        body_fields(std::move(fields)),
        query_parameters(std::move(parameters)),
        priority(request_priority) {}

  std::string pattern;
  std::vector<std::string> body_fields;
  std::vector<QueryParameter> query_parameters;
  RequestPriority priority;
};

// One authorized request. Copies share it; the first answer counts, and may be given at once or later.
class ApiCall {
 public:
  ApiCall(HttpRequest request, Json body, HttpResponder responder);

  // Always an object; an empty body is an empty object.
  [[nodiscard]] const Json& body() const;
  // Returns a {placeholder} of the route or a query parameter; empty if it is absent (see QueryParameter).
  [[nodiscard]] std::string GetParameter(std::string_view name) const;
  template <typename T>
  [[nodiscard]] Result<T> GetField(const std::string& key, std::optional<T> default_value = std::nullopt) const {
    return GetJsonField<T>(body(), key, std::move(default_value));
  }
  // Returns true if the client has closed the request's connection.
  [[nodiscard]] bool IsAborted() const;

  void Reply(Json response) const;
  // Sends `text`, which must be JSON, unchanged.
  void ReplyWithJsonText(std::string_view text) const;
  void Fail(std::unexpected<Error> error, Duration retry_after = {}) const;
  void SendResponse(HttpResponse response) const;

 private:
  friend class JsonApi;
  struct State;

  std::shared_ptr<State> state_;
};

// The JSON routes of a head-end. `server` and `keys` must outlive it.
class JsonApi {
 public:
  JsonApi(Runtime runtime, HttpServer& server, const KeyRing& keys);

  // `handler` runs only for a request with a bearer token that includes `required_role` and a well-formed body.
  void AddRoute(const std::string& method, const ApiEndpoint& endpoint, Role required_role,
                std::function<void(const ApiCall&)> handler);

  // While `availability` has an error, every route answers with it.
  void SetAvailability(Result<> availability) { availability_ = std::move(availability); }
  [[nodiscard]] bool is_available() const { return availability_.has_value(); }

  // Answers `call` with the response of the head-end at `http_address`. It fails with kUnavailable, which clients
  // retry, if that head-end does not answer within `timeout` or if `call` has already been forwarded once.
  void ForwardCall(const ApiCall& call, const std::string& http_address, Duration timeout = 5s);

 private:
  HttpServer& server_;
  const KeyRing& keys_;
  std::unique_ptr<HttpClient> client_;
  Result<> availability_;
  prometheus::Counter& shed_count_;
  LoadShedder shedder_;
};

}  // namespace stripecast
