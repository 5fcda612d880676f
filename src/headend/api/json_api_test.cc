#include "headend/api/json_api.h"

#include <gmock/gmock.h>

namespace stripecast {
namespace {

TEST(JsonFieldTest, RejectsMissingMistypedAndOutOfRangeValues) {
  const Json object = Json::parse(R"({"valid": 7, "negative": -1, "large": 4294967296, "real": 1.5, "text": "7"})");
  EXPECT_EQ(GetJsonField<uint32_t>(object, "valid"), 7U);
  EXPECT_EQ(GetJsonField<uint32_t>(object, "absent", 3), 3U);
  EXPECT_FALSE(GetJsonField<std::string>(object, "valid"));
  for (const char* key : {"absent", "negative", "large", "real", "text"}) {
    EXPECT_THAT(GetJsonField<uint32_t>(object, key).error().message, testing::HasSubstr(key));
  }
}

}  // namespace
}  // namespace stripecast
