#include "base/xor.h"

#include <gtest/gtest.h>

#include <numeric>
#include <vector>

namespace stripecast {
namespace {

TEST(XorTest, AccumulatesInPlaceAtAnyAlignmentAndLength) {
  Buffer terms = Buffer::Allocate(200);
  std::iota(terms.mutable_span().begin(), terms.mutable_span().end(), uint8_t{3});
  for (size_t offset = 0; offset <= 32; ++offset) {
    for (const size_t length : {0, 1, 15, 16, 17, 64, 100, 131}) {
      Buffer sum = Buffer::CopyFrom(terms.span().last(100));
      const ByteSpan term = terms.span().subspan(offset, length);
      std::vector<uint8_t> expected(sum.span().begin(), sum.span().end());
      for (size_t index = 0; index < std::min(length, expected.size()); ++index) expected[index] ^= term[index];
      XorBytes(sum.span(), term, sum.mutable_span());
      ASSERT_EQ(AsText(sum.span()), AsText(expected)) << "offset " << offset << ", length " << length;
    }
  }
}

}  // namespace
}  // namespace stripecast
