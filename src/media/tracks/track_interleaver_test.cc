#include "media/tracks/track_interleaver.h"

#include <gtest/gtest.h>

#include "media/mp4/box.h"

namespace stripecast {
namespace {

std::string MakeInteger(uint32_t value) {
  BoxWriter writer;
  writer.WriteInteger(value, 4);
  return writer.bytes();
}

std::string MakeBox(const std::string& type, const std::string& payload) {
  return MakeInteger(8 + payload.size()) + type + payload;
}

std::string MakeTrack(uint32_t track_id, const std::string& name) {
  return MakeBox("trak", MakeBox("tkhd", std::string(12, '\0') + MakeInteger(track_id)) + MakeBox("mdia", name));
}

std::string MakeDefaults(uint32_t track_id) { return MakeBox("trex", MakeInteger(0) + MakeInteger(track_id)); }

std::string MakeInitSegment(const std::string& name) {
  return MakeBox("ftyp", name) +
         MakeBox("moov", MakeBox("mvhd", name + MakeInteger(2)) + MakeTrack(1, name) + MakeBox("pssh", "shared") +
                             MakeBox("pssh", name) + MakeBox("mvex", MakeDefaults(1)));
}

std::string MakeFragment(uint32_t sequence_number, uint32_t track_id, const std::string& data) {
  return MakeBox("moof", MakeBox("mfhd", MakeInteger(0) + MakeInteger(sequence_number)) +
                             MakeBox("traf", MakeBox("tfhd", "flag" + MakeInteger(track_id) + "defaults"))) +
         MakeBox("mdat", data);
}

// Stored hashes depend on the expected values of the next three tests.
TEST(TrackInterleaverTest, HeaderIsFrozen) {
  EXPECT_EQ(MergeInitSegments({{MakeInitSegment("video"), MakeInitSegment("audio")}}),
            MakeBox("ftyp", "video") +
                MakeBox("moov", MakeBox("mvhd", "video" + MakeInteger(3)) + MakeTrack(1, "video") +
                                    MakeTrack(2, "audio") + MakeBox("mvex", MakeDefaults(1) + MakeDefaults(2)) +
                                    MakeBox("pssh", "shared") + MakeBox("pssh", "video") + MakeBox("pssh", "audio")));
}

TEST(TrackInterleaverTest, OrderIsFrozen) {
  std::vector<Timeline> timelines(2);
  for (const Duration duration : {3s, 1s, 2s}) timelines[0].AddUnit(duration, /*starts_on_keyframe=*/true);
  for (const Duration duration : {2s, 2s, 2s}) timelines[1].AddUnit(duration, /*starts_on_keyframe=*/true);
  EXPECT_EQ(OrderTrackUnits(timelines), (std::vector<TrackUnit>{{0, 0}, {1, 0}, {1, 1}, {0, 1}, {0, 2}, {1, 2}}));
}

TEST(TrackInterleaverTest, UnitsAreFrozen) {
  TrackInterleaver interleaver;
  const auto convert_unit = [&](size_t track, const std::string& unit) {
    return std::string(
        AsText(Buffer::Concatenate(*interleaver.ConvertUnit(track, Buffer::CopyFrom(AsBytes(unit)))).span()));
  };
  EXPECT_EQ(convert_unit(0, MakeFragment(9, 1, "video")), MakeFragment(1, 1, "video"));
  EXPECT_EQ(convert_unit(1, MakeBox("free", "")), "");
  EXPECT_EQ(convert_unit(2, MakeFragment(9, 1, "a") + MakeFragment(9, 1, "b")),
            MakeFragment(2, 3, "a") + MakeFragment(3, 3, "b"));
}

TEST(TrackInterleaverTest, RejectsOtherBytes) {
  for (const std::string& unit : {MakeInitSegment("video"), MakeFragment(1, 1, "video") + "x"})
    EXPECT_FALSE(TrackInterleaver().ConvertUnit(0, Buffer::CopyFrom(AsBytes(unit))));
}

}  // namespace
}  // namespace stripecast
