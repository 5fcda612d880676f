#include "io/http/http_router.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <nlohmann/json.hpp>

#include "io/http/request_target.h"

namespace stripecast {
namespace {

bool MatchesPath(const std::vector<std::string>& pattern, const std::vector<std::string>& segments) {
  return std::ranges::equal(pattern, segments, [](const std::string& expected, const std::string& segment) {
    return expected.starts_with('{') ? !segment.empty() : expected == segment;
  });
}

// Returns the values of the placeholders of `pattern`, which `target` matches, and then those of its query.
StringMap CollectParameters(const std::vector<std::string>& pattern, RequestTarget target) {
  StringMap parameters;
  for (size_t i = 0; i < pattern.size(); ++i) {
    if (pattern[i].starts_with('{'))
      parameters[pattern[i].substr(1, pattern[i].size() - 2)] = std::move(target.segments[i]);
  }
  for (auto& [name, value] : target.parameters) parameters.emplace(std::move(name), std::move(value));
  return parameters;
}

}  // namespace

void HttpRouter::AddRoute(const std::string& method, const std::string& pattern, HttpHandler handler) {
  std::vector<std::string> segments;
  if (pattern != "/") segments = absl::StrSplit(pattern.substr(1), '/');
  routes_.push_back({method, std::move(segments), std::move(handler)});
}

void HttpRouter::Dispatch(HttpRequest request, HttpResponder respond) const {
  auto target = ParseRequestTarget(request.target);
  if (!target) return respond(MakeProtocolErrorResponse(400, "invalid_argument", target.error().message));
  std::string allowed_methods;
  for (const Route& route : routes_) {
    if (!MatchesPath(route.segments, target->segments)) continue;
    if (route.method == request.method || (route.method == "GET" && request.method == "HEAD")) {
      request.parameters = CollectParameters(route.segments, std::move(*target));
      return route.handler(std::move(request), std::move(respond));
    }
    allowed_methods += (allowed_methods.empty() ? "" : ", ") + route.method;
  }
  if (allowed_methods.empty()) {
    return respond(MakeProtocolErrorResponse(
        404, "not_found", fmt::format("no route for the path /{}", fmt::join(target->segments, "/"))));
  }
  HttpResponse response = MakeProtocolErrorResponse(
      405, "invalid_argument", fmt::format("the path allows {}, not {}", allowed_methods, request.method));
  response.headers["allow"] = allowed_methods;
  respond(std::move(response));
}

HttpResponse MakeProtocolErrorResponse(unsigned status, std::string_view code, std::string_view message) {
  const nlohmann::json body{{"error", {{"code", code}, {"message", message}}}};
  const std::string text = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  return {status, {{"content-type", "application/json"}}, Buffer::CopyFrom(AsBytes(text))};
}

std::string EncodeUrlComponent(std::string_view text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

}  // namespace stripecast
