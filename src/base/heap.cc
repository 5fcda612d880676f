#include "base/heap.h"

#include <malloc.h>
#include <sys/mman.h>

#include <mutex>
#include <vector>

#include "base/buffer.h"

namespace stripecast {
namespace {

constexpr int kHeapPadding = 32 << 20;
constexpr size_t kReservationBlockSize = 30 << 20;  // Below kHeapPadding, so that a block is part of the heap.
constexpr size_t kPageSize = 4096;

}  // namespace

void RetainFreedMemory() {
  static std::once_flag is_configured;
  std::call_once(is_configured, [] {
    mallopt(M_MMAP_THRESHOLD, kHeapPadding);
    mallopt(M_TOP_PAD, kHeapPadding);
    mallopt(M_TRIM_THRESHOLD, 8 * kHeapPadding);
  });
}

void ReserveHeapMemory(size_t byte_count) {
  std::vector<Buffer> blocks;
  for (; byte_count > 0; byte_count -= blocks.back().size()) {
    blocks.push_back(Buffer::Allocate(std::min(byte_count, kReservationBlockSize), kPageSize));
    const MutableByteSpan bytes = blocks.back().mutable_span();
    madvise(bytes.data(), bytes.size(), MADV_HUGEPAGE);
    madvise(bytes.data(), bytes.size(), MADV_POPULATE_WRITE);
    mallopt(M_TRIM_THRESHOLD, -1);
  }
}

}  // namespace stripecast
