#pragma once

#include <chrono>
#include <ctime>

namespace stripecast {

// Returns the CPU time that the calling thread has used. It costs a system call.
inline std::chrono::nanoseconds GetThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace stripecast
