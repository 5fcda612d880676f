#include "base/buffer.h"

#include <algorithm>

#include "base/heap.h"

namespace stripecast {
namespace {

constexpr size_t kMinLargeBufferSize = size_t{256} << 10;

}  // namespace

Buffer Buffer::Allocate(size_t size, size_t alignment) {
  if (size >= kMinLargeBufferSize) RetainFreedMemory();
  size_t capacity = size + alignment;
  const auto storage = std::make_shared_for_overwrite<uint8_t[]>(capacity);  // NOLINT(*-avoid-c-arrays)
  void* start = storage.get();
  std::align(alignment, size, start, capacity);
  return {{storage, static_cast<uint8_t*>(start)}, size};
}

Buffer Buffer::AllocateZeroed(size_t size) {
  Buffer buffer = Allocate(size);
  std::ranges::fill(buffer.mutable_span(), uint8_t{0});
  return buffer;
}

// In libstdc++ 12, std::ranges::copy from constant bytes is a byte loop; std::copy is memmove.
Buffer Buffer::CopyFrom(ByteSpan bytes) {
  Buffer buffer = Allocate(bytes.size());
  std::copy(bytes.begin(), bytes.end(), buffer.mutable_span().begin());
  return buffer;
}

Buffer Buffer::Concatenate(std::span<const Buffer> parts) {
  if (parts.size() == 1) return parts.front();
  size_t size = 0;
  for (const Buffer& part : parts) size += part.size();
  Buffer buffer = Allocate(size);
  auto output = buffer.mutable_span().begin();
  for (const Buffer& part : parts) output = std::copy_n(part.span().begin(), part.size(), output);
  return buffer;
}

}  // namespace stripecast
