#include "io/http/lenient_url.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <boost/url/parse.hpp>

namespace stripecast {

std::optional<UrlParts> ParseLenientUrl(std::string_view text) {
  const size_t separator_index = text.find("://");
  if (separator_index == std::string_view::npos) return std::nullopt;
  std::string encoded(text.substr(0, text.find_first_of("/?#", separator_index + 3)));
  for (const unsigned char character : text.substr(encoded.size())) {
    const bool needs_encoding = !absl::ascii_isascii(character) || std::string_view("[]{}|^`").contains(character);
    encoded += needs_encoding ? fmt::format("%{:02X}", character) : std::string(1, static_cast<char>(character));
  }
  const auto url = boost::urls::parse_uri(encoded);
  if (!url || url->encoded_host().empty()) return std::nullopt;
  return UrlParts{std::string(url->scheme()), std::string(url->encoded_host_and_port()),
                  std::string(url->encoded_path()), url->path()};
}

}  // namespace stripecast
