#pragma once

#include <string_view>

namespace stripecast {

// `address` is a host, "host:port" or a URL. Names are not resolved.
inline bool IsLoopbackAddress(std::string_view address) {
  if (const size_t offset = address.find("://"); offset != std::string_view::npos) address.remove_prefix(offset + 3);
  return address.starts_with("127.") || address.starts_with("[::1]") ||
         address.substr(0, address.find(':')) == "localhost";
}

}  // namespace stripecast
