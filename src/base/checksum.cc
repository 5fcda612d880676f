#include "base/checksum.h"

#include <isa-l/crc64.h>

#include <array>

namespace stripecast {
namespace {

constexpr uint64_t kReflectedPolynomial = 0xC96C5795D7870F42;

// Multiplies two polynomials modulo the CRC polynomial. Bit 63 is the coefficient of x^0.
constexpr uint64_t MultiplyPolynomials(uint64_t first, uint64_t second) {
  uint64_t product = 0;
  for (; first != 0; first <<= 1) {
    product ^= second * (first >> 63);
    second = (second >> 1) ^ (kReflectedPolynomial * (second & 1));
  }
  return product;
}

// Element `i` is x^(8 * 2^i): the effect of 2^i zero bytes on the CRC register.
constexpr auto kZeroBytePowers = [] {
  std::array<uint64_t, 64> powers{uint64_t{1} << (63 - 8)};
  for (size_t i = 1; i < powers.size(); ++i) powers[i] = MultiplyPolynomials(powers[i - 1], powers[i - 1]);
  return powers;
}();

}  // namespace

Checksum ComputeChecksum(ByteSpan bytes, Checksum previous) {
  return crc64_ecma_refl(previous, bytes.data(), bytes.size());
}

Checksum PadChecksum(Checksum checksum, size_t zero_count) {
  uint64_t crc_register = ~checksum;
  for (size_t bit = 0; zero_count != 0; ++bit, zero_count >>= 1) {
    if ((zero_count & 1) != 0) crc_register = MultiplyPolynomials(kZeroBytePowers[bit], crc_register);
  }
  return ~crc_register;
}

Checksum XorChecksums(Checksum first, Checksum second, size_t length) {
  return first ^ second ^ PadChecksum(0, length);
}

}  // namespace stripecast
