#include "media/codecs/aac_extension.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

namespace stripecast {
namespace {

std::pair<std::string, AacExtension> SplitHexadecimal(const char* configuration) {
  const AacLayers layers = SplitAacConfiguration(AsBytes(absl::HexStringToBytes(configuration)));
  return {absl::BytesToHexString(layers.core), layers.extension};
}

TEST(AacExtensionTest, ReadsBothFormsOfSignalling) {
  using Layers = std::pair<std::string, AacExtension>;
  EXPECT_EQ(SplitHexadecimal("1310"), Layers("1310", AacExtension::kNone));
  EXPECT_EQ(SplitHexadecimal("131056e500"), Layers("131056e500", AacExtension::kNone));
  EXPECT_EQ(SplitHexadecimal("2b118800"), Layers("1310", AacExtension::kSbr));
  EXPECT_EQ(SplitHexadecimal("131056e598"), Layers("1310", AacExtension::kSbr));
  EXPECT_EQ(SplitHexadecimal("eb098800"), Layers("1308", AacExtension::kParametricStereo));
  EXPECT_EQ(SplitHexadecimal("130856e59d4880"), Layers("1308", AacExtension::kParametricStereo));
  // SBR at the core's own rate.
  EXPECT_EQ(SplitHexadecimal("2b130800"), Layers("2b130800", AacExtension::kSbr));
}

TEST(AacExtensionTest, EveryCoreIsRestoredOrLeftUnchanged) {
  size_t extended_count = 0;
  for (int fields = 0; fields <= UINT16_MAX; ++fields) {
    const std::string core = {static_cast<char>(fields >> 8), static_cast<char>(fields)};
    const std::string extended = AddAacExtension(AsBytes(core), AacExtension::kSbr);
    if (extended == core) continue;
    ++extended_count;
    const AacLayers layers = SplitAacConfiguration(AsBytes(extended));
    ASSERT_TRUE(layers.core == core && layers.extension == AacExtension::kSbr) << fields;
  }
  EXPECT_EQ(extended_count, 9 * 15);  // Rates from 8 to 48 kHz, and all channel configurations but 0.
}

}  // namespace
}  // namespace stripecast
