#pragma once

#include <filesystem>
#include <string>

namespace stripecast {

// Returns "127.0.0.1:PORT" with a free port, which no other call by this user returns while `owner_file` exists.
//
// A cluster keeps its ports while its processes are down. So ports lie below the kernel's ephemeral range, and each has
// a symbolic link to its owner in the temporary directory.
std::string ReserveLoopbackAddress(const std::filesystem::path& owner_file);

}  // namespace stripecast
