#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <stdexcept>
#include <system_error>
#include <utility>

#include "base/result.h"

namespace stripecast {

// In src/cli and src/ingest/planner an error ends the program, so functions throw, and main prints the message.

template <typename... Args>
[[noreturn]] void ThrowError(fmt::format_string<Args...> format, Args&&... args) {
  throw std::runtime_error(fmt::format(format, std::forward<Args>(args)...));
}

// Appends the description of errno to the message.
template <typename... Args>
[[noreturn]] void ThrowSystemError(fmt::format_string<Args...> format, Args&&... args) {
  const int error_number = errno;
  throw std::system_error(error_number, std::generic_category(), fmt::format(format, std::forward<Args>(args)...));
}

template <typename T>
T GetValueOrThrow(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

// Returns the value of `function`, or its exception as an error. For code that runs on a worker or on the event loop.
template <typename Function, typename T = std::invoke_result_t<Function>>
Result<T> CatchError(Function function) {
  try {
    if constexpr (std::is_void_v<T>) {
      function();
      return {};
    } else {
      return function();
    }
  } catch (const std::exception& error) {
    return MakeError(ErrorCode::kInternal, "{}", error.what());
  }
}

}  // namespace stripecast
