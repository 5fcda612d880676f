#include "media/unit_demuxer.h"

#include <gtest/gtest.h>

#include "media/mp4/fragment_reader.h"

namespace stripecast {
namespace {

TEST(UnitDemuxerTest, LimitsTheSamplesOfAllFragmentsOfAUnit) {
  BoxWriter fragment;
  fragment.BeginBox("moof");
  fragment.BeginBox("traf");
  for (const auto& [type, field] : {std::pair("tfhd", size_t{1}), {"trun", kMaxSampleCount / 2 + 1}}) {
    fragment.BeginFullBox(type, 0, 0);
    fragment.WriteInteger(field, 4);
    fragment.EndBox();
  }
  fragment.EndBox();
  fragment.EndBox();
  const Movie movie{.tracks = {{.id = 1}}};
  const auto demuxer = UnitDemuxer::Create(proto::MediaDescription::default_instance(), movie);
  EXPECT_TRUE(demuxer->DemuxUnit(AsBytes(fragment.bytes()), 0));
  EXPECT_FALSE(demuxer->DemuxUnit(AsBytes(fragment.bytes() + fragment.bytes()), 0));
}

}  // namespace
}  // namespace stripecast
