#pragma once

#include "protocol/api_error.h"

namespace stripecast {

constexpr Duration kRefusalRetryDelay = 5s;

// A Result whose error may carry a retry delay.
template <typename T = void>
using Retryable = std::expected<T, ApiError>;

inline std::unexpected<ApiError> MakeRetryable(std::unexpected<Error> error, Duration retry_after = {}) {
  return std::unexpected(ApiError{std::move(error.error()), retry_after});
}

}  // namespace stripecast
