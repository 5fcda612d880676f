#pragma once

#include <span>
#include <string>
#include <string_view>

#include "io/http/http.h"

namespace stripecast {

// A file that is embedded in the program; see cmake/web.cmake.
struct WebAsset {
  std::string_view name;
  ByteSpan bytes;
};

// Serves each asset at `prefix` + its name, and index.html also at `prefix`, which starts and ends with a slash.
// The pages' content security policy allows no inline script, and lets scripts fetch only from `connect_sources`.
void AddWebAssetRoutes(HttpServer& server, const std::string& prefix, std::span<const WebAsset> assets,
                       std::string_view connect_sources = "'self'");

}  // namespace stripecast
