#pragma once

#include <string_view>

#include "base/result.h"

namespace stripecast {

constexpr size_t kMaxTitleNameLength = 255;

// A name is 1 to kMaxTitleNameLength bytes of UTF-8 without control characters, other than "." and "..".
Result<> ValidateTitleName(std::string_view name);

// Returns `name` in Unicode normalization form C. Names with the same result mean the same title.
std::string NormalizeTitleName(std::string_view name);

std::unexpected<Error> MakeTitleNotFoundError(std::string_view name);

}  // namespace stripecast
