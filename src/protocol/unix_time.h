#pragma once

#include <string_view>

#include "base/result.h"
#include "base/time.h"

namespace stripecast {

// Fails with kInvalidArgument if the `value` of `field`, in multiples of `unit`, is no date from 2000 to 2999. A time
// in another unit never is.
inline Result<> CheckUnixTime(std::string_view field, int64_t value, Duration unit) {
  const auto get_start = [unit](int year) {
    return std::chrono::sys_days(std::chrono::year(year) / 1 / 1).time_since_epoch() / unit;
  };
  if (value >= get_start(2000) && value < get_start(3000)) return {};
  return MakeError(ErrorCode::kInvalidArgument, "the field \"{}\" is {}, which is no Unix time in {}", field, value,
                   unit == 1s ? "seconds" : "milliseconds");
}

}  // namespace stripecast
