#include "protocol/title_name.h"

#include <google/protobuf/stubs/common.h>
#include <unicode/normalizer2.h>

#include <algorithm>

namespace stripecast {
namespace {

// Finds C0 and C1 control characters and DEL in valid UTF-8.
bool HasControlCharacter(std::string_view text) {
  unsigned char previous = 0;
  return std::ranges::any_of(text, [&](unsigned char byte) {
    return (std::exchange(previous, byte) == 0xC2 && byte < 0xA0) || byte < 0x20 || byte == 0x7F;
  });
}

}  // namespace

Result<> ValidateTitleName(std::string_view name) {
  const auto fail = [](const std::string& cause) {
    return MakeError(ErrorCode::kInvalidArgument, "invalid title name: {}", cause);
  };
  if (name.size() > kMaxTitleNameLength) {
    return fail(fmt::format("it is longer than {} bytes", kMaxTitleNameLength));
  }
  if (!google::protobuf::internal::IsStructurallyValidUTF8(name.data(), static_cast<int>(name.size()))) {
    return fail("it is not valid UTF-8");
  }
  if (HasControlCharacter(name)) return fail("it contains a control character, such as a newline or a tab");
  if (name.empty() || name == "." || name == "..")
    return fail(R"(it is empty, "." or "..", which cannot be a segment of a URL)");
  return {};
}

std::string NormalizeTitleName(std::string_view name) {
  UErrorCode status = U_ZERO_ERROR;
  static const icu::Normalizer2& normalizer = *icu::Normalizer2::getNFCInstance(status);
  std::string normalized_name;
  icu::StringByteSink sink(&normalized_name);
  normalizer.normalizeUTF8(/*options=*/0, name, sink, /*edits=*/nullptr, status);
  return normalized_name;
}

std::unexpected<Error> MakeTitleNotFoundError(std::string_view name) {
  return MakeError(ErrorCode::kNotFound, "title \"{}\" not found", name);
}

}  // namespace stripecast
