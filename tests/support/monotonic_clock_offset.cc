// A library for LD_PRELOAD that advances the monotonic clock by one second for each byte of the file OFFSET_PATH.
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>

#ifndef OFFSET_PATH
#define OFFSET_PATH ""
#endif

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {  // NOLINT(readability-identifier-naming)
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  struct stat status{};
  if (result == 0 && clock == CLOCK_MONOTONIC && stat(OFFSET_PATH, &status) == 0) time->tv_sec += status.st_size;
  return result;
}
