#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>
#include <vector>

namespace stripecast {

// Returns the directories of the process's cgroups and their ancestors that may have the files of `controller`.
std::vector<std::filesystem::path> ListCgroupDirectories(std::string_view controller);

// Returns the bytes of the machine's memory, or the tightest limit of those cgroups.
uint64_t ReadMemoryLimit();

}  // namespace stripecast
