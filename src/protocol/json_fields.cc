#include "protocol/json_fields.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace stripecast {
namespace {

constexpr int kMaxJsonDepth = 32;
// The parser's time is quadratic in this count when it has a callback.
constexpr int kMaxJsonTokenCount = 4096;

}  // namespace

Result<> CheckKnownName(std::string_view kind, const std::string& name, std::span<const std::string> known_names) {
  if (std::ranges::count(known_names, name) > 0) return {};
  return MakeError(ErrorCode::kInvalidArgument, "unknown {} \"{:.100}\"; this request accepts {}", kind, name,
                   known_names.empty() ? "none" : fmt::to_string(fmt::join(known_names, ", ")));
}

Result<Json> ParseJsonObject(std::string_view text, const std::vector<std::string>& known_fields) {
  if (text.empty()) return Json::object();
  int token_count = 0;
  const auto check_limits = [&token_count](int depth, Json::parse_event_t /*event*/, Json& /*value*/) {
    if (depth <= kMaxJsonDepth && ++token_count <= kMaxJsonTokenCount) return true;
    throw std::length_error(fmt::format("it exceeds {} levels or {} tokens", kMaxJsonDepth, kMaxJsonTokenCount));
  };
  Json object;
  try {
    object = Json::parse(text, check_limits);
  } catch (const std::exception& error) {
    return MakeError(ErrorCode::kInvalidArgument, "invalid JSON in the request body: {:.300}", error.what());
  }
  if (!object.is_object()) return MakeError(ErrorCode::kInvalidArgument, "the request body must be a JSON object");
  for (const auto& field : object.items()) {
    if (const auto known = CheckKnownName("field", field.key(), known_fields); !known) return ForwardError(known);
  }
  return object;
}

}  // namespace stripecast
