#include "base/xor.h"

#include <isa-l/raid.h>

#include <algorithm>
#include <array>
#include <functional>

namespace stripecast {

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
    std::ranges::transform(first, second, output.begin(), std::bit_xor<uint8_t>());
  }

  const ByteSpan longer = first.size() > second.size() ? first : second;
  if (longer.data() != output.data()) {
    std::copy(longer.subspan(common_length).begin(), longer.end(), output.subspan(common_length).begin());
  }
  std::ranges::fill(output.subspan(longer.size()), uint8_t{0});
}

}  // namespace stripecast
