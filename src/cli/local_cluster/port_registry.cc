#include "cli/local_cluster/port_registry.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <random>

#include "base/exceptions.h"
#include "cli/config/files.h"

namespace stripecast {
namespace {

constexpr uint32_t kFirstPort = 11'000;
constexpr uint32_t kMinEndPort = 16'000;
constexpr uint32_t kMaxEndPort = 32'000;

uint32_t ReadFirstEphemeralPort() {
  uint32_t port = kMaxEndPort;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> port;
  return port;
}

bool CanBindPort(uint16_t port) {
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const bool is_bound = bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
  close(descriptor);
  return is_bound;
}

}  // namespace

std::string ReserveLoopbackAddress(const std::filesystem::path& owner_file) {
  const auto registry = std::filesystem::temp_directory_path() / fmt::format("stripecast-ports-{}", getuid());
  std::filesystem::create_directory(registry);
  const DirectoryLock lock(registry);
  const uint32_t port_count = std::clamp(ReadFirstEphemeralPort(), kMinEndPort, kMaxEndPort) - kFirstPort;
  const uint32_t start_offset = std::random_device()() % port_count;
  for (uint32_t index = 0; index < port_count; ++index) {
    const uint16_t port = kFirstPort + (start_offset + index) % port_count;
    const auto link = registry / std::to_string(port);
    if (access(link.c_str(), F_OK) == 0 || !CanBindPort(port)) continue;
    std::filesystem::remove(link);  // Its owner is gone.
    std::filesystem::create_symlink(owner_file, link);
    return fmt::format("127.0.0.1:{}", port);
  }
  ThrowError("no loopback port from {} to {} is free", kFirstPort, kFirstPort + port_count - 1);
}

}  // namespace stripecast
