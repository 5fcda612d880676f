#pragma once

#include <boost/url/url.hpp>
#include <boost/url/url_view.hpp>
#include <string_view>

#include "base/result.h"

namespace stripecast {

// Parses the origin form or the absolute form (RFC 9112, section 3.2). Browsers leave characters such as [ ] | { } ^ in
// a query as they are, so those count as percent-encoded. Fails with kInvalidArgument.
Result<boost::urls::url> ParseRequestTarget(std::string_view target);

}  // namespace stripecast
