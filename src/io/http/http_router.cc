#include "io/http/http_router.h"

#include <absl/strings/str_split.h>

#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <nlohmann/json.hpp>
#include <optional>

#include "io/http/request_target.h"

namespace stripecast {
namespace {

// Returns the values of the placeholders if `segments` match `pattern`.
std::optional<StringMap> MatchPath(const std::vector<std::string>& pattern, const std::vector<std::string>& segments) {
  if (pattern.size() != segments.size()) return std::nullopt;
  StringMap parameters;
  for (size_t i = 0; i < pattern.size(); ++i) {
    if (pattern[i].starts_with('{') && !segments[i].empty()) {
      parameters[pattern[i].substr(1, pattern[i].size() - 2)] = segments[i];
    } else if (pattern[i] != segments[i]) {
      return std::nullopt;
    }
  }
  return parameters;
}

void AddQueryParameters(const boost::urls::url_view& url, StringMap& parameters) {
  boost::urls::encoding_opts options;
  options.space_as_plus = true;
  for (const auto& parameter : url.encoded_params())
    parameters.emplace(parameter.key.decode(options), parameter.value.decode(options));
}

}  // namespace

void HttpRouter::AddRoute(const std::string& method, const std::string& pattern, HttpHandler handler) {
  std::vector<std::string> segments;
  if (pattern != "/") segments = absl::StrSplit(pattern.substr(1), '/');
  routes_.push_back({method, std::move(segments), std::move(handler)});
}

void HttpRouter::Dispatch(HttpRequest request, HttpResponder respond) const {
  auto url = ParseRequestTarget(request.target);
  if (!url) return respond(MakeProtocolErrorResponse(400, "invalid_argument", url.error().message));
  const std::vector<std::string> segments(url->segments().begin(), url->segments().end());
  std::string allowed_methods;
  for (const Route& route : routes_) {
    auto parameters = MatchPath(route.segments, segments);
    if (!parameters) continue;
    if (route.method == request.method || (route.method == "GET" && request.method == "HEAD")) {
      AddQueryParameters(*url, *parameters);
      request.parameters = std::move(*parameters);
      return route.handler(std::move(request), std::move(respond));
    }
    allowed_methods += (allowed_methods.empty() ? "" : ", ") + route.method;
  }
  if (allowed_methods.empty())
    return respond(MakeProtocolErrorResponse(404, "not_found", fmt::format("no route for the path {}", url->path())));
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
