#pragma once

#include <algorithm>
#include <cctype>
#include <string>
#include <string_view>

#include "base/result.h"

namespace stripecast {

// Returns the host of "host:port".
inline std::string GetAddressHost(const std::string& address) { return address.substr(0, address.rfind(':')); }

// Returns `bound_address` ("host:port") with its host replaced by `advertise_host`, unless that is empty.
inline std::string AdvertiseAddress(const std::string& bound_address, const std::string& advertise_host) {
  return advertise_host.empty()
             ? bound_address
             : advertise_host + bound_address.substr(std::min(bound_address.rfind(':'), bound_address.size()));
}

inline bool IsWildcardAddress(std::string_view address) {
  return address.starts_with("0.0.0.0:") || address.starts_with("[::]:");
}

inline Result<> ValidateServerName(std::string_view name) {
  const auto is_allowed = [](unsigned char c) { return std::isalnum(c) != 0 || c == '-' || c == '_' || c == '.'; };
  if (name.empty() || name.size() > 128 || name.starts_with('.') || !std::ranges::all_of(name, is_allowed)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "invalid name \"{}\": expected 1 to 128 letters, digits, '-', '_' or non-leading '.'", name);
  }
  return {};
}

// Checks the name and the address under which a node or head-end joins the cluster.
inline Result<> ValidateServerIdentity(std::string_view name, std::string_view advertised_address) {
  if (auto valid = ValidateServerName(name); !valid) return valid;
  if (IsWildcardAddress(advertised_address)) {
    return MakeError(ErrorCode::kInvalidArgument, "other servers cannot connect to {}; set advertise_host",
                     advertised_address);
  }
  return {};
}

}  // namespace stripecast
