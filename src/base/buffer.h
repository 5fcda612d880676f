#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

namespace stripecast {

using ByteSpan = std::span<const uint8_t>;
using MutableByteSpan = std::span<uint8_t>;

inline ByteSpan AsBytes(std::string_view text) { return {reinterpret_cast<const uint8_t*>(text.data()), text.size()}; }
inline std::string_view AsText(ByteSpan bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

// A reference-counted range of bytes. Copies and slices share the memory, so only the creator writes to it, and only
// to bytes that it has not yet handed out. Copies may be used and destroyed on any thread.
class Buffer {
 public:
  Buffer() = default;
  // Wraps `size` bytes that `data` keeps alive.
  Buffer(std::shared_ptr<uint8_t> data, size_t size) : data_(std::move(data)), size_(size) {}

  // Returns `size` uninitialized bytes. `alignment` is a power of two.
  static Buffer Allocate(size_t size, size_t alignment = 64);
  static Buffer AllocateZeroed(size_t size);
  static Buffer CopyFrom(ByteSpan bytes);
  // A single part is shared instead of copied.
  static Buffer Concatenate(std::span<const Buffer> parts);

  [[nodiscard]] Buffer Slice(size_t offset, size_t size) const { return {{data_, data_.get() + offset}, size}; }

  // Returns whether no copy or slice shares the memory, so that it may be written again.
  [[nodiscard]] bool IsUnique() const { return data_.use_count() == 1; }

  [[nodiscard]] size_t size() const { return data_ ? size_ : 0; }
  [[nodiscard]] bool empty() const { return size() == 0; }
  [[nodiscard]] ByteSpan span() const { return {data_.get(), size()}; }
  [[nodiscard]] MutableByteSpan mutable_span() { return {data_.get(), size()}; }

 private:
  std::shared_ptr<uint8_t> data_;
  size_t size_ = 0;
};

}  // namespace stripecast
