#pragma once

#include <fmt/format.h>

#include <stdexcept>

#include "base/result.h"

namespace stripecast {

// Ends the run unless `holds`. The message starts with the name of the promise.
template <typename... Args>
void CheckInvariant(bool holds, fmt::format_string<Args...> format, Args&&... args) {
  if (!holds) throw std::logic_error(fmt::format(format, std::forward<Args>(args)...));
}

// Returns the value of an operation that must succeed.
template <typename T>
T RequireSuccess(Result<T> result, std::string_view description) {
  if (!result) throw std::logic_error(fmt::format("{} failed: {}", description, result.error().message));
  return std::move(result).value();
}

}  // namespace stripecast
