#include "headend/streams/refusal.h"

#include <charconv>

namespace stripecast {
namespace {

std::string FormatFieldPrefix(Resource resource) {
  return fmt::format("(resource={}, retry_after_ms=", GetResourceName(resource));
}

}  // namespace

std::unexpected<Error> MakeRefusalError(const Refusal& refusal, std::string_view reason) {
  return MakeError(ErrorCode::kResourceExhausted, "{} {}{})", reason, FormatFieldPrefix(refusal.resource),
                   refusal.retry_delay / 1ms);
}

std::optional<Refusal> ParseRefusalError(const Error& error) {
  const size_t offset = error.message.rfind('(');
  if (error.code != ErrorCode::kResourceExhausted || offset == std::string::npos) return std::nullopt;
  const std::string_view fields = std::string_view(error.message).substr(offset);
  for (size_t index = 0; index < kResourceNames.size(); ++index) {
    const auto resource = static_cast<Resource>(index);
    const std::string prefix = FormatFieldPrefix(resource);
    if (!fields.starts_with(prefix)) continue;
    uint32_t delay_ms = 0;
    std::from_chars(fields.data() + prefix.size(), fields.data() + fields.size(), delay_ms);
    return Refusal{resource, delay_ms * 1ms};
  }
  return std::nullopt;
}

}  // namespace stripecast
