#pragma once

#include "base/task.h"

namespace stripecast {

// The inverse of CallAsync: calls `done` with the result of `task`.
inline Task<> ReportCompletion(Task<> task, Completion<> done) {
  done(co_await task);
  co_return {};
}

}  // namespace stripecast
