#pragma once

#include <type_traits>

#include "base/task.h"

namespace stripecast {

// The inverse of CallAsync: calls `done` with the result of `task`.
template <typename T>
Task<> ReportCompletion(Task<T> task, std::type_identity_t<Completion<T>> done) {
  done(co_await task);
  co_return {};
}

}  // namespace stripecast
