#include "packaging/codec_string.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

namespace stripecast {
namespace {

uint32_t CountObjects(const char* hexadecimal_configuration) {
  BoxWriter entry;
  entry.WriteBytes(AsBytes(std::string(28, '\0')));
  entry.BeginBox("dec3");
  entry.WriteBytes(AsBytes(absl::HexStringToBytes(hexadecimal_configuration)));
  entry.EndBox();
  return GetAudioObjectCount({.sample_entry = {.type = "ec-3", .payload = AsBytes(entry.bytes())}});
}

TEST(CodecStringTest, FindsJointObjectCodingAfterTheSubstreams) {
  EXPECT_EQ(CountObjects("1800200f00"), 0);
  EXPECT_EQ(CountObjects("1800200f000110"), 16);
  EXPECT_EQ(CountObjects("1800200f0201"), 0);
  EXPECT_EQ(CountObjects("1800200f0202010c"), 12);
}

}  // namespace
}  // namespace stripecast
