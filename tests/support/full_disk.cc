// A library for LD_PRELOAD with which every file system has no free space while the file $FULL_DISK_FLAG exists.

#include <dlfcn.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cstdlib>

// NOLINTNEXTLINE(readability-identifier-naming, readability-inconsistent-declaration-parameter-name)
extern "C" int statvfs(const char* path, struct statvfs* result) {
  const int status = reinterpret_cast<decltype(&statvfs)>(dlsym(RTLD_NEXT, "statvfs"))(path, result);
  if (access(std::getenv("FULL_DISK_FLAG"), F_OK) == 0) result->f_bavail = 0;
  return status;
}
