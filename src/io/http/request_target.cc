#include "io/http/request_target.h"

#include <absl/strings/ascii.h>

#include <boost/url/encode.hpp>
#include <boost/url/parse.hpp>
#include <boost/url/rfc/pchars.hpp>
#include <boost/url/url_view.hpp>

namespace stripecast {

Result<RequestTarget> ParseRequestTarget(std::string_view target) {
  constexpr auto kQueryCharacters = boost::urls::pchars + "/?";
  const size_t query_index = std::min(target.find('?'), target.size());
  std::string text(target.substr(0, query_index));
  for (size_t index = query_index; index < target.size(); ++index) {
    const std::string_view rest = target.substr(index);
    const bool is_escape =
        rest.size() > 2 && rest[0] == '%' && absl::ascii_isxdigit(rest[1]) && absl::ascii_isxdigit(rest[2]);
    is_escape || kQueryCharacters(rest[0]) ? text += rest[0]
                                           : text += boost::urls::encode(rest.substr(0, 1), kQueryCharacters);
  }
  const auto url = text.starts_with('/') ? boost::urls::parse_origin_form(text) : boost::urls::parse_absolute_uri(text);
  if (!url || (url->has_scheme() && !url->has_authority()))
    return MakeError(ErrorCode::kInvalidArgument, "the request target is not a percent-encoded path");
  RequestTarget parsed;
  parsed.segments.reserve(url->encoded_segments().size());
  for (const boost::urls::pct_string_view segment : url->encoded_segments()) {
    // A credential has hundreds of characters and no escape, and the decoder handles one character at a time.
    const bool has_escape = segment.decoded_size() != segment.size();
    parsed.segments.push_back(has_escape ? segment.decode() : std::string(segment.data(), segment.size()));
  }
  boost::urls::encoding_opts options;
  options.space_as_plus = true;
  for (const auto& parameter : url->encoded_params())
    parsed.parameters.emplace_back(parameter.key.decode(options), parameter.value.decode(options));
  return parsed;
}

}  // namespace stripecast
