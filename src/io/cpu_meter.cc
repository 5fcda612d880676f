#include "io/cpu_meter.h"

#include <openssl/evp.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <limits>
#include <numeric>
#include <sstream>
#include <vector>

#include "base/checksum.h"
#include "base/hash.h"
#include "io/cgroup.h"
#include "io/io_threads.h"
#include "io/thread_cpu_time.h"

namespace stripecast {
namespace {

namespace fs = std::filesystem;

constexpr size_t kBlockLength = 64 << 10;
constexpr size_t kMessageLength = 64;
// A node's costs over those of the operations that are timed here, which omit TCP, wakeups, cache misses and most of a
// handshake. See journal/cpu-overload.md.
constexpr double kTransferFactor = 2;
constexpr double kConnectionFactor = 20;

double GetThreadSeconds() { return std::chrono::duration<double>(GetThreadCpuTime()).count(); }

// Returns the mean CPU time of `operation` in the fastest of several rounds.
double MeasureOperation(size_t operation_count, const auto& operation) {
  constexpr int kRoundCount = 5;
  double min_seconds = std::numeric_limits<double>::max();
  for (int round = 0; round < kRoundCount; ++round) {
    const double start_seconds = GetThreadSeconds();
    for (size_t index = 0; index < operation_count; ++index) operation(index);
    min_seconds = std::min(min_seconds, GetThreadSeconds() - start_seconds);
  }
  return min_seconds / static_cast<double>(operation_count);
}

double MeasureKeyGeneration() {
  return MeasureOperation(4, [](size_t /*index*/) { EVP_PKEY_free(EVP_PKEY_Q_keygen(nullptr, nullptr, "X25519")); });
}

// Returns the CPU time in which `length` bytes are copied, verified, encrypted and passed through a socket.
double MeasureTransfer(size_t length) {
  constexpr size_t kTransferCount = 32;
  std::array<int, 2> sockets{-1, -1};
  socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, sockets.data());
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(EVP_CIPHER_CTX_new(),
                                                                               EVP_CIPHER_CTX_free);
  const std::vector<uint8_t> source(kTransferCount * length, 1);
  EVP_EncryptInit_ex(cipher.get(), EVP_aes_128_gcm(), nullptr, source.data(), source.data());

  std::vector<uint8_t> block(length);
  const double seconds = MeasureOperation(kTransferCount, [&](size_t index) {
    std::ranges::copy(ByteSpan(source).subspan(index * length, length), block.begin());
    block[0] = static_cast<uint8_t>(ComputeChecksum(block));
    int output_length = 0;
    EVP_EncryptUpdate(cipher.get(), block.data(), &output_length, block.data(), static_cast<int>(length));
    send(sockets[0], block.data(), length, 0);
    recv(sockets[1], block.data(), length, 0);
  });
  for (const int socket : sockets) close(socket);
  return seconds;
}

double ReadCoreBusySeconds(const cpu_set_t& cores) {
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);  // The sum of all cores.
  double busy_ticks = 0;
  while (std::getline(file, line) && line.starts_with("cpu")) {
    std::istringstream fields(line.substr(3));
    size_t core = 0;
    std::array<uint64_t, 8> ticks{};  // user, nice, system, idle, iowait, irq, softirq, steal
    fields >> core;
    for (uint64_t& value : ticks) fields >> value;
    ticks[1] = ticks[3] = ticks[4] = 0;
    if (CPU_ISSET(core, &cores)) busy_ticks += static_cast<double>(std::reduce(ticks.begin(), ticks.end()));
  }
  return busy_ticks / static_cast<double>(sysconf(_SC_CLK_TCK) * CPU_COUNT(&cores));
}

// Returns the cores that the cgroup in `directory` may use, or 0 or less if it has no quota.
double ReadQuota(const fs::path& directory) {
  double quota_us = 0;
  double period_us = 1;
  std::ifstream(directory / "cpu.max") >> quota_us >> period_us;  // Version 2.
  std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us;      // Version 1.
  std::ifstream(directory / "cpu.cfs_period_us") >> period_us;
  return quota_us / period_us;
}

// Replaces the pool of `sample` with the tightest quota of the process's cgroup and its ancestors, if that is smaller.
void ApplyQuotas(CpuSample& sample) {
  for (const fs::path& directory : ListCgroupDirectories("cpu")) {
    const double core_count = ReadQuota(directory);
    struct stat status{};
    if (core_count <= 0 || core_count >= sample.pool_core_count || stat(directory.c_str(), &status) != 0) continue;
    sample.pool_core_count = core_count;
    sample.pool_id = status.st_ino;
  }
}

class SystemCpuMeter final : public CpuMeter {
 public:
  explicit SystemCpuMeter(const IoThreads& threads) : threads_(threads) {
    std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id_;
  }

  [[nodiscard]] CpuCalibration Calibrate() const override {
    return {kTransferFactor * MeasureTransfer(kBlockLength) / kBlockLength,
            kTransferFactor * MeasureTransfer(kMessageLength), kConnectionFactor * MeasureKeyGeneration()};
  }

  [[nodiscard]] CpuSample TakeSample() const override {
    cpu_set_t cores{};
    sched_getaffinity(0, sizeof(cores), &cores);
    CpuSample sample{.pool_id = ComputeChecksum({reinterpret_cast<const uint8_t*>(&cores), sizeof(cores)}),
                     .pool_core_count = static_cast<double>(CPU_COUNT(&cores)),
                     .core_busy_s = ReadCoreBusySeconds(cores)};
    ApplyQuotas(sample);
    sample.pool_id = MixHash(ComputeChecksum(AsBytes(boot_id_)), sample.pool_id);

    std::error_code error;
    for (fs::directory_iterator thread("/proc/self/task", error), end; thread != end; thread.increment(error)) {
      double run_ns = 0;
      double wait_ns = 0;
      if (std::ifstream(thread->path() / "schedstat") >> run_ns >> wait_ns) {
        // Every thread but the loop's belongs to a pool.
        const int id = std::stoi(thread->path().filename());
        const double movable_s = id == gettid() ? ToSeconds(threads_.inline_time()) : 1e-9 * (run_ns + wait_ns);
        sample.threads[id] = {1e-9 * run_ns, 1e-9 * wait_ns, movable_s};
      }
    }
    return sample;
  }

 private:
  const IoThreads& threads_;
  std::string boot_id_;
};

}  // namespace

std::unique_ptr<CpuMeter> CreateSystemCpuMeter(const IoThreads& threads) {
  return std::make_unique<SystemCpuMeter>(threads);
}

}  // namespace stripecast
