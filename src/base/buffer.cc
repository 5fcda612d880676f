#include "base/buffer.h"

#include <algorithm>

namespace stripecast {

Buffer Buffer::Allocate(size_t size, size_t alignment) {
  size_t capacity = size + alignment;
  const auto storage = std::make_shared_for_overwrite<uint8_t[]>(capacity);  // NOLINT(*-avoid-c-arrays)
  void* start = storage.get();
  std::align(alignment, size, start, capacity);
  return {{storage, static_cast<uint8_t*>(start)}, size};
}

Buffer Buffer::CopyFrom(ByteSpan bytes) {
  Buffer buffer = Allocate(bytes.size());
  std::ranges::copy(bytes, buffer.mutable_span().begin());
  return buffer;
}

}  // namespace stripecast
