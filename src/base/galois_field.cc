#include "base/galois_field.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>

#include "base/xor.h"

namespace stripecast {

FieldElement MultiplyElements(FieldElement first, FieldElement second) { return gf_mul(first, second); }

FieldElement InvertElement(FieldElement element) { return gf_inv(element); }

void AddScaledBytes(FieldElement coefficient, ByteSpan input, MutableByteSpan sum) {
  sum = sum.first(std::min(input.size(), sum.size()));
  if (coefficient == 1) return XorBytes(sum, input, sum);
  std::array<uint8_t, 32> table{};
  ec_init_tables(1, 1, &coefficient, table.data());
  uint8_t* output = sum.data();
  // Not gf_vect_mad, which in ISA-L 2.30 is wrong for fewer than 64 bytes.
  ec_encode_data_update(static_cast<int>(sum.size()), 1, 1, 0, table.data(), const_cast<uint8_t*>(input.data()),
                        &output);
}

}  // namespace stripecast
