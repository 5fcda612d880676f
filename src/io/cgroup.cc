#include "io/cgroup.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>

namespace stripecast {

namespace fs = std::filesystem;

std::vector<fs::path> ListCgroupDirectories(std::string_view controller) {
  std::vector<fs::path> directories;
  std::ifstream file("/proc/self/cgroup");
  for (std::string id, controllers, group;
       std::getline(file, id, ':') && std::getline(file, controllers, ':') && std::getline(file, group);) {
    if (!controllers.empty() && !controllers.contains(controller)) continue;
    fs::path directory = fs::path("/sys/fs/cgroup") / controllers;
    for (const fs::path& component : fs::path(group)) directories.push_back(directory /= component.relative_path());
  }
  return directories;
}

uint64_t ReadMemoryLimit() {
  auto limit = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  for (const fs::path& directory : ListCgroupDirectories("memory")) {
    for (const char* name : {"memory.max", "memory.limit_in_bytes"}) {  // Versions 2 and 1.
      if (uint64_t byte_count = 0; std::ifstream(directory / name) >> byte_count) limit = std::min(limit, byte_count);
    }
  }
  return limit;
}

}  // namespace stripecast
