#include "media/mp4/fragment_writer.h"

#include <gtest/gtest.h>

#include "media/mp4/fragment_reader.h"

namespace stripecast {
namespace {

class FragmentWriterTest : public testing::Test {
 protected:
  const Movie movie{.tracks = {{.id = 1}, {.id = 2}}};
  std::vector<TrackFragment> fragments = {
      {.track_id = 1,
       .decode_time = int64_t{1} << 40,
       .samples = {{10, 3, Sample::GetFlags(true), 20}, {11, 2, Sample::GetFlags(false), -10}},
       .data = {AsBytes("vid"), AsBytes("eo")}},
      {.track_id = 2, .decode_time = 0, .samples = {{1024, 5, Sample::GetFlags(true)}}, .data = {AsBytes("audio")}}};
};

TEST_F(FragmentWriterTest, ReaderFindsTheSamples) {
  const Buffer output = WriteMovieFragment(1, fragments);
  const auto parsed = ParseMovieFragment(movie, FindBox(output.span(), {"moof"}), 0).value();
  ASSERT_EQ(parsed.size(), 2);
  for (size_t index = 0; const std::string_view expected_data : {"video", "audio"}) {
    const auto& [fragment, ranges, encryption_ranges] = parsed[index];
    EXPECT_EQ(fragment.samples, fragments[index].samples);
    EXPECT_EQ(fragment.decode_time, fragments[index++].decode_time);
    EXPECT_EQ(AsText(output.span()).substr(ranges.at(0).offset, ranges.at(0).size), expected_data);
  }
}

TEST_F(FragmentWriterTest, AuxiliaryOffsetLocatesTheInitializationVectors) {
  BoxWriter encryption;
  encryption.BeginFullBox("senc", 0, 0);
  encryption.WriteInteger(1, 4);
  encryption.WriteBytes(AsBytes("12345678"));
  encryption.EndBox();
  fragments[1].auxiliary_boxes = ParseBoxes(AsBytes(encryption.bytes()));
  const Buffer output = WriteMovieFragment(1, {&fragments[1], 1});
  const uint32_t offset = ByteReader(FindBox(output.span(), {"moof", "traf", "saio"})).SkipBytes(8).ReadUint32();
  EXPECT_EQ(AsText(output.span()).substr(offset, 8), "12345678");
}

TEST_F(FragmentWriterTest, ReaderRejectsAnUnknownTrack) {
  fragments[1].track_id = 3;
  EXPECT_FALSE(ParseMovieFragment(movie, FindBox(WriteMovieFragment(1, fragments).span(), {"moof"}), 0));
}

}  // namespace
}  // namespace stripecast
