#include "protocol/proto_json.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "protocol/catalog_api.pb.h"

namespace stripecast {
namespace {

TEST(ProtoJsonTest, RoundTripsWithHexadecimalIds) {
  proto::IngestGrant grant;
  grant.set_ingest_id(0xFEDCBA9876543210);
  grant.add_replicas()->set_group(3);
  const nlohmann::json json = ConvertMessageToJson(grant);
  EXPECT_EQ(json["ingest_id"], "fedcba9876543210");
  EXPECT_EQ(json["replicas"][0]["group"], 3);
  EXPECT_TRUE(json["existing_title"].is_null());
  proto::IngestGrant parsed;
  ASSERT_TRUE(ParseMessageFromJson(json, parsed));
  EXPECT_EQ(parsed.SerializeAsString(), grant.SerializeAsString());
}

TEST(ProtoJsonTest, KeepsEnumsAndThePresenceOfOptionalFields) {
  proto::TitleLocation location;
  location.mutable_title()->add_tracks()->set_kind(proto::TrackInfo::AUDIO);
  location.add_replicas()->mutable_replica()->set_track(0);
  location.add_replicas()->mutable_replica()->set_rendition(1);
  nlohmann::json json = ConvertMessageToJson(location);
  EXPECT_EQ(json["title"]["tracks"][0]["kind"], "audio");
  proto::TitleLocation parsed;
  ASSERT_TRUE(ParseMessageFromJson(json, parsed));
  EXPECT_EQ(parsed.SerializeAsString(), location.SerializeAsString());
  json["title"]["tracks"][0]["kind"] = "smell";
  EXPECT_FALSE(ParseMessageFromJson(json, parsed));
}

TEST(ProtoJsonTest, ErrorNamesTheKey) {
  const nlohmann::json invalid_values{
      {"name", 1}, {"rendition_count", 1LL << 32}, {"estimated_bytes", -1}, {"replace", "yes"}, {"excluded_groups", 1}};
  for (const auto& [key, value] : invalid_values.items()) {
    proto::BeginIngestRequest request;
    const Result<> result = ParseMessageFromJson({{key, value}}, request);
    ASSERT_FALSE(result) << key;
    EXPECT_THAT(result.error().message, testing::HasSubstr(key));
  }
}

}  // namespace
}  // namespace stripecast
