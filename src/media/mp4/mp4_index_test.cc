#include "media/mp4/mp4_index.h"

#include <gtest/gtest.h>

#include "media/demux/container_metadata.h"
#include "media/mp4/movie.h"

namespace stripecast {
namespace {

// Writes a version 0 `mvhd`, `tkhd` or `mdhd` box, whose timescale or track id is `value`.
void WriteHeaderBox(std::string_view type, uint32_t value, BoxWriter& writer) {
  writer.BeginFullBox(type, 0, 0);
  writer.WriteInteger(0, 8);
  writer.WriteInteger(value, 4);
  writer.WriteBytes(AsBytes(std::string(16, '\0')));
  writer.EndBox();
}

// Returns a file with two tracks, the first of which has a `large_type` box of kMaxHeaderBoxSize in its sample table.
InputFile MakeFile(std::string_view large_type, bool is_fragmented) {
  BoxWriter writer;
  writer.BeginBox("moov");
  WriteHeaderBox("mvhd", 1000, writer);
  for (const uint32_t track_id : {1, 2}) {
    writer.BeginBox("trak");
    WriteHeaderBox("tkhd", track_id, writer);
    writer.BeginBox("mdia");
    WriteHeaderBox("mdhd", 48'000, writer);
    for (const std::string_view type : {std::string_view("minf"), std::string_view("stbl"), large_type})
      writer.BeginBox(type);
    writer.WriteBytes(AsBytes(std::string(track_id == 1 ? kMaxHeaderBoxSize : 8, '\0')));
    for (int depth = 0; depth < 5; ++depth) writer.EndBox();
  }
  if (is_fragmented) {
    writer.BeginBox("mvex");
    WriteHeaderBox("trex", 1, writer);
    writer.EndBox();
  }
  writer.EndBox();
  return InputFile::FromBytes(writer.bytes());
}

TEST(Mp4IndexTest, TheSampleTablesOfAnUnfragmentedFileHaveNoLimit) {
  const InputFile file = MakeFile("stsz", /*is_fragmented=*/false);
  EXPECT_EQ(IndexMp4File(file).value().remux_reason, "it is not fragmented");
  const std::string header = ReadMovieHeader(file);
  EXPECT_EQ(Movie::Parse(AsBytes(header)).value().tracks.size(), 2);
}

TEST(Mp4IndexTest, TheRefusalOfAnotherLargeBoxNamesTheLimit) {
  for (const auto& [type, is_fragmented] : {std::pair("stsd", false), std::pair("stsz", true)}) {
    const Result<Mp4Index> index = IndexMp4File(MakeFile(type, is_fragmented));
    ASSERT_FALSE(index) << type;
    EXPECT_TRUE(index.error().message.contains("may exceed 64 MiB")) << index.error().message;
  }
}

}  // namespace
}  // namespace stripecast
