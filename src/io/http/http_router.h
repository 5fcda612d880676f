#pragma once

#include <vector>

#include "io/http/http.h"

namespace stripecast {

// Selects the handler of a request by its method and path. The first matching route wins, and HEAD uses GET's route.
class HttpRouter {
 public:
  void AddRoute(const std::string& method, const std::string& pattern, HttpHandler handler);
  // Sets `request.parameters` and calls the handler, or responds with an error.
  void Dispatch(HttpRequest request, HttpResponder respond) const;

 private:
  struct Route {
    std::string method;
    std::vector<std::string> segments;
    HttpHandler handler;
  };

  std::vector<Route> routes_;
};

// Returns the response for an error that the HTTP server itself detects.
HttpResponse MakeProtocolErrorResponse(unsigned status, std::string_view code, std::string_view message);

}  // namespace stripecast
