// A library for LD_PRELOAD that makes file calls fail. While the symbolic link $FILE_ERROR_DIRECTORY/CALL exists, CALL
// fails for each path that matches the link's target, a shell pattern.

#include <fnmatch.h>
#include <linux/fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>

namespace {

std::string ReadLink(const std::string& path) {
  std::error_code error;
  return std::filesystem::read_symlink(path, error);
}

bool ShouldFail(const std::string& call, const std::string& path) {
  const std::string pattern = ReadLink(std::getenv("FILE_ERROR_DIRECTORY") + ("/" + call));
  return !pattern.empty() && fnmatch(pattern.c_str(), path.c_str(), 0) == 0;
}

int FailCall(int error_number) {
  errno = error_number;
  return -1;
}

int SyncOrFail(const std::string& call, int call_number, int descriptor) {
  if (ShouldFail(call, ReadLink("/proc/self/fd/" + std::to_string(descriptor)))) return FailCall(EIO);
  return static_cast<int>(syscall(call_number, descriptor));
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming)
extern "C" int fsync(int descriptor) { return SyncOrFail("fsync", SYS_fsync, descriptor); }
extern "C" int fdatasync(int descriptor) { return SyncOrFail("fdatasync", SYS_fdatasync, descriptor); }
extern "C" int open(const char* path, int flags, mode_t mode) {
  if (ShouldFail("open", path)) return FailCall(EMFILE);
  return static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, flags, mode));
}
// NOLINTEND(readability-identifier-naming)
