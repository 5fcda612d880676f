#include "media/codecs/eac3_extension.h"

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

TEST(Eac3ExtensionTest, FindsJointObjectCodingAfterTheSubstreams) {
  EXPECT_EQ(CountObjects("1800200f00"), 0);
  EXPECT_EQ(CountObjects("1800200f000110"), 16);
  EXPECT_EQ(CountObjects("1800200f0201"), 0);
  EXPECT_EQ(CountObjects("1800200f0202010c"), 12);
}

// Returns a frame of 64 bytes at 48 kHz with six blocks and 5.1 channels. `fields` follow the bitstream id.
std::string MakeFrame(std::string_view stream_type, std::string_view fields) {
  std::string bits = "0000101101110111" + std::string(stream_type) + "000 00000011111 00 11 111 1 10000";
  std::erase(bits += fields, ' ');
  std::string frame(64, '\0');
  for (size_t index = 0; index < bits.size(); ++index)
    frame[index / 8] = static_cast<char>(frame[index / 8] | (bits[index] - '0') << (7 - index % 8));
  return frame;
}

TEST(Eac3ExtensionTest, FindsJointObjectCodingAfterAnyMetadata) {
  const std::string extension = "1 000001 00000001 00001100";
  const std::string plain = MakeFrame("00", "11111 0 0 0 0");
  EXPECT_EQ(ReadAudioObjectCount(AsBytes(plain)), 0);
  const std::string mixing = "1 01 100100 100100 1 01010 1 110011 0 11 00001 111111111111111111111111 1 0 111111 0000";
  const std::string information = "1 000 1 1 01 1 11111111 0";
  EXPECT_EQ(ReadAudioObjectCount(AsBytes(MakeFrame("00", "11111 1 11111111" + mixing + information + extension))), 12);
  const std::string dependent = MakeFrame("01", "11111 0 1 1010000000010000 0 0" + extension);
  EXPECT_EQ(ReadAudioObjectCount(AsBytes(plain + dependent)), 12);
  EXPECT_EQ(ReadAudioObjectCount(AsBytes(plain + dependent.substr(0, 40))), 0);
}

}  // namespace
}  // namespace stripecast
