#include "erasure/manifest.h"

#include <gmock/gmock.h>

#include "erasure/manifest.pb.h"

namespace stripecast {
namespace {

Manifest MakeManifest() {
  Manifest manifest;
  manifest.AddUnit(10, 1, 2s, true);
  manifest.AddUnit(20, 2, 2002ms, true);
  manifest.AddUnit(30, 3, 10s, false);
  manifest.timeline.set_init_segment("init");
  return manifest;
}

TEST(ManifestTest, SurvivesSerialization) {
  const auto parsed = Manifest::Parse(AsBytes(MakeManifest().Serialize()));
  ASSERT_TRUE(parsed);
  EXPECT_THAT(parsed->unit_lengths, testing::ElementsAre(10, 20, 30));
  EXPECT_EQ(parsed->timeline.duration(), 14002ms);
  EXPECT_EQ(parsed->timeline.FindPreRollStart(2), 1);
  EXPECT_EQ(parsed->timeline.init_segment(), "init");
}

TEST(ManifestTest, RejectsLaterFormatVersionAndMissingLengths) {
  proto::Manifest message;
  ASSERT_TRUE(message.ParseFromString(MakeManifest().Serialize()));
  message.mutable_unit_lengths()->RemoveLast();
  EXPECT_THAT(Manifest::Parse(AsBytes(message.SerializeAsString())).error().message, testing::HasSubstr("2 lengths"));
  message.set_format_version(2);
  EXPECT_THAT(Manifest::Parse(AsBytes(message.SerializeAsString())).error().message, testing::HasSubstr("version 2"));
}

TEST(TimelineTest, FindsTheNearestUnit) {
  const Timeline timeline = MakeManifest().timeline;
  EXPECT_EQ(timeline.FindUnit(-1s), 0);
  EXPECT_EQ(timeline.FindUnit(2s - 1us), 0);
  EXPECT_EQ(timeline.FindUnit(2s), 1);
  EXPECT_EQ(timeline.FindUnit(1h), 2);
}

TEST(TimelineTest, ReleasesAUnitLongerThanTheBufferBeforeItsDeadline) {
  const Timeline timeline = MakeManifest().timeline;
  EXPECT_EQ(timeline.GetReleaseTime(0), -4s);
  EXPECT_EQ(timeline.GetReleaseTime(2), timeline.GetStartTime(2) - 3s);
}

}  // namespace
}  // namespace stripecast
