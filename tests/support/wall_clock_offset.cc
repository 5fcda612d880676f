// A library for LD_PRELOAD that adds OFFSET_S seconds to the wall clock. Under libfaketime, a head-end hangs.
#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>

#ifndef OFFSET_S
#define OFFSET_S 0
#endif

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {  // NOLINT(readability-identifier-naming)
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += OFFSET_S;
  return result;
}
