#include "protocol/json_fields.h"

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

TEST(JsonFieldTest, RejectsUnknownFieldsAndOversizedDocuments) {
  const auto get_error = [](const std::string& text) { return ParseJsonObject(text, {"title"}).error().message; };
  EXPECT_TRUE(ParseJsonObject(R"({"title": "dune"})", {"title"}));
  EXPECT_THAT(get_error(R"({"Title": "dune"})"),
              testing::HasSubstr(R"(unknown field "Title"; this request accepts title)"));
  EXPECT_THAT(get_error(std::string(100, '[')), testing::HasSubstr("32 levels"));
}

TEST(JsonFieldTest, AcceptsAnyNumberOfValues) {
  const Json object = {{"tracks", std::vector(100'000, Json::object())}};
  EXPECT_EQ(ParseJsonObject(object.dump(), {"tracks"}), object);
}

TEST(JsonFieldTest, RejectsNullEmptyAndRepeatedFields) {
  const auto get_error = [](const std::string& text) { return ParseJsonObject(text, {"a"}).error().message; };
  EXPECT_THAT(get_error(R"({"a": null})"), testing::HasSubstr(R"("a" is null)"));
  EXPECT_THAT(get_error(R"({"a": ""})"), testing::HasSubstr(R"("a" is empty)"));
  EXPECT_THAT(get_error(R"({"a": "x", "\u0061": "y"})"), testing::HasSubstr(R"("a" is repeated)"));
  EXPECT_THAT(get_error(R"({"a": [{"b": 1, "b": 2}]})"), testing::HasSubstr(R"("b" is repeated)"));
  EXPECT_TRUE(ParseJsonObject(R"({"a": [{"a": null}, {"a": ""}]})", {"a"}));
}

}  // namespace
}  // namespace stripecast
