#pragma once

#include <chrono>

namespace stripecast {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

// Elapsed time and media time.
using Duration = std::chrono::microseconds;
// Monotonic time. Never compare values from different processes.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// Calendar time, for expiry and retention only.
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

constexpr double ToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
constexpr Duration FromSeconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace stripecast
