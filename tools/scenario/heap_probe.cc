// A library for LD_PRELOAD that writes the process's live heap, in bytes, to STRIPECAST_HEAP_PATH every second.
#include <dlfcn.h>
#include <malloc.h>

#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <fstream>
#include <thread>

namespace {

size_t MeasureLiveHeap() {
  // Only release builds allocate with jemalloc.
  using Mallctl = int(const char* name, void* old_value, size_t* old_length, void* new_value, size_t new_length);
  auto* const mallctl = reinterpret_cast<Mallctl*>(dlsym(RTLD_DEFAULT, "mallctl"));
  if (mallctl == nullptr) {
    const struct mallinfo2 usage = mallinfo2();
    return usage.uordblks + usage.hblkhd;
  }
  uint64_t epoch = 1;
  mallctl("epoch", nullptr, nullptr, &epoch, sizeof(epoch));  // Refreshes the statistics.
  size_t byte_count = 0;
  size_t length = sizeof(byte_count);
  mallctl("stats.allocated", &byte_count, &length, nullptr, 0);
  return byte_count;
}

[[gnu::constructor]] void StartProbe() {
  const char* const path = std::getenv("STRIPECAST_HEAP_PATH");  // NOLINT(concurrency-mt-unsafe)
  if (path == nullptr) return;
  std::thread([path] {
    sigset_t signals;
    sigfillset(&signals);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    while (true) {
      std::this_thread::sleep_for(std::chrono::seconds(1));
      const size_t byte_count = MeasureLiveHeap();
      std::ofstream(path) << byte_count;
    }
  }).detach();
}

}  // namespace
