#include "io/net/address_syntax.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "io/net/endpoint_resolver.h"

namespace stripecast {

bool IsHostOrEmpty(const std::string& text) {
  const auto is_name_character = [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '_' || c == '.'; };
  if (std::ranges::all_of(text, is_name_character)) return true;
  const bool has_brackets = text.starts_with('[') && text.ends_with(']');
  boost::system::error_code error;
  boost::asio::ip::make_address(has_brackets ? text.substr(1, text.size() - 2) : text, error);
  return !error;
}

bool IsListenAddress(const std::string& text) {
  const Result<HostAndPort> address = ParseAddress(text);
  return address && !address->host.empty() && IsHostOrEmpty(address->host);
}

bool IsServerAddress(const std::string& text) { return IsListenAddress(text) && ParseAddress(text)->port != 0; }

bool IsHttpServer(const std::string& text) {
  const char* scheme = text.starts_with("https://") ? "https://" : "http://";
  const std::string address(absl::StripSuffix(absl::StripPrefix(text, scheme), "/"));
  return IsServerAddress(address) || IsServerAddress(address + ":80");
}

bool IsOriginOrEmpty(const std::string& text) {
  return text.empty() || ((text.starts_with("https://") || text.starts_with("http://")) && IsHttpServer(text));
}

}  // namespace stripecast
