#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <expected>
#include <optional>
#include <string>
#include <utility>

#include "base/refusal.h"

namespace stripecast {

// The numeric values cross the network; add new codes at the end.
enum class ErrorCode : uint8_t {
  kInternal = 1,
  kInvalidArgument = 2,
  kNotFound = 3,
  kAlreadyExists = 4,
  kUnauthenticated = 5,
  kPermissionDenied = 6,
  kFailedPrecondition = 7,  // Includes a lost compare-and-swap.
  kResourceExhausted = 8,   // No capacity, a full disk or a rate limit.
  kUnavailable = 9,         // A retry may succeed.
  kTimeout = 10,
  kDataLoss = 11,  // A checksum mismatch or an unrecoverable unit.
  // The failed preconditions of streams. Each has its own remedy.
  kReplicaWithdrawn = 12,   // The replica takes no new streams: choose another.
  kSupersededRequest = 13,  // A later request has changed the stream: look it up, and decide again.
  kStaleTicket = 14,        // The ticket has no reservation, or a successor: renew it.
};

struct Error {
  ErrorCode code = ErrorCode::kInternal;
  std::string message;             // Names the operation, the values and the remedy.
  std::optional<Refusal> refusal;  // Set only by admission, with kResourceExhausted.
};

template <typename T = void>
using Result = std::expected<T, Error>;

// Returns a value that converts to any failed Result.
template <typename... Args>
[[nodiscard]] std::unexpected<Error> MakeError(ErrorCode code, fmt::format_string<Args...> format, Args&&... args) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Args>(args)...)});
}

// Converts the failed `result` to a failed Result of any other type.
template <typename T>
[[nodiscard]] std::unexpected<Error> ForwardError(const Result<T>& result) {
  return std::unexpected(result.error());
}

}  // namespace stripecast
