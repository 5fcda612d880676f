#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"

namespace stripecast {

// The decoded parts of a request's target.
struct RequestTarget {
  std::vector<std::string> segments;                            // Of the path; none for "/".
  std::vector<std::pair<std::string, std::string>> parameters;  // Of the query, in their order.
};

// Parses the origin form or the absolute form (RFC 9112, section 3.2). Browsers leave characters such as [ ] | { } ^ in
// a query as they are, so those count as percent-encoded. Fails with kInvalidArgument.
Result<RequestTarget> ParseRequestTarget(std::string_view target);

}  // namespace stripecast
