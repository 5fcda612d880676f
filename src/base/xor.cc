#include "base/xor.h"

#include <isa-l/raid.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace stripecast {
namespace {

// The compiler does not vectorize a loop over bytes whose output is one of its inputs.
void XorUnaligned(const uint8_t* first, const uint8_t* second, uint8_t* output, size_t length) {
  using Block = uint8_t __attribute__((vector_size(16)));
  size_t offset = 0;
  for (; offset + sizeof(Block) <= length; offset += sizeof(Block)) {
    Block sum;
    Block term;
    std::memcpy(&sum, first + offset, sizeof(Block));
    std::memcpy(&term, second + offset, sizeof(Block));
    sum ^= term;
    std::memcpy(output + offset, &sum, sizeof(Block));
  }
  for (; offset < length; ++offset) output[offset] = first[offset] ^ second[offset];
}

}  // namespace

void XorBytes(ByteSpan first, ByteSpan second, MutableByteSpan output) {
  constexpr size_t kVectorAlignment = 32;  // Required by xor_gen.
  first = first.first(std::min(first.size(), output.size()));
  second = second.first(std::min(second.size(), output.size()));
  const size_t common_length = std::min(first.size(), second.size());

  std::array<void*, 3> vectors{const_cast<uint8_t*>(first.data()), const_cast<uint8_t*>(second.data()), output.data()};
  const bool is_aligned = std::ranges::all_of(
      vectors, [](void* pointer) { return reinterpret_cast<uintptr_t>(pointer) % kVectorAlignment == 0; });
  if (is_aligned) {
    xor_gen(vectors.size(), static_cast<int>(common_length), vectors.data());
  } else {
    XorUnaligned(first.data(), second.data(), output.data(), common_length);
  }

  const ByteSpan longer = first.size() > second.size() ? first : second;
  if (longer.data() != output.data()) {
    std::copy(longer.subspan(common_length).begin(), longer.end(), output.subspan(common_length).begin());
  }
  std::ranges::fill(output.subspan(longer.size()), uint8_t{0});
}

}  // namespace stripecast
