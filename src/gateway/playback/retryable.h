#pragma once

#include <atomic>
#include <memory>

#include "protocol/api_error.h"

namespace stripecast {

constexpr Duration kRefusalRetryDelay = 5s;

// A Result whose error may carry a retry delay.
template <typename T = void>
using Retryable = std::expected<T, ApiError>;

inline std::unexpected<ApiError> MakeRetryable(std::unexpected<Error> error, Duration retry_after = {}) {
  return std::unexpected(ApiError{std::move(error.error()), retry_after});
}

// See HttpRequest::is_aborted.
using AbortFlag = std::shared_ptr<const std::atomic<bool>>;

// The answer to a request whose player has probably given up.
inline std::unexpected<Error> MakeAbortError() {
  return MakeError(ErrorCode::kUnavailable, "the request's connection has ended before its response");
}

inline std::unexpected<Error> MakeUrlLimitError(uint32_t max_playbacks_per_url) {
  return MakeError(ErrorCode::kResourceExhausted, "the URL already has {} playbacks; issue one URL for each viewer",
                   max_playbacks_per_url);
}

}  // namespace stripecast
