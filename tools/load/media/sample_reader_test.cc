#include "tools/load/media/sample_reader.h"

#include <gtest/gtest.h>

#include "media/mp4/box.h"
#include "tools/load/media/generated_samples.h"
#include "tools/load/media/mp4_writer.h"

namespace stripecast {
namespace {

constexpr std::array<GeneratedTrack, 2> kTracks = {1, 3};
constexpr UnitIndex kUnit = 7;

class SampleReaderTest : public testing::Test {
 protected:
  Result<TrackDigests> ReadDigests(std::string_view fragment, size_t piece_length = SIZE_MAX) {
    SampleReader reader(title_.layout);
    const std::string file = WriteGeneratedInitSegment(title_.layout, kTracks) + std::string(fragment);
    for (size_t offset = 0; offset < file.size(); offset += std::min(piece_length, file.size())) {
      reader.AppendBytes(AsBytes(std::string_view(file).substr(offset, piece_length)));
    }
    return reader.TakeDigests();
  }

  const GeneratedTitle title_ = {.seed = 5, .unit_count = 9, .mean_unit_length = 6000, .layout = {true, {1, 0.5}, 2}};
  const std::string fragment_ = WriteGeneratedFragment(title_, kTracks, kUnit);
  const TrackDigests expected_ = {{1, GenerateSamples(title_, 1, kUnit).ComputeDigest()},
                                  {3, GenerateSamples(title_, 3, kUnit).ComputeDigest()}};
};

// Writes a fragment with one sample, every property in its run, and a 64-bit `mdat` size.
void WriteSampleFragment(uint32_t track_id, int64_t timescale, const SampleProperties& sample, ByteSpan data,
                         BoxWriter& writer) {
  constexpr uint32_t kCompositionOffset = 3;
  const size_t fragment_offset = writer.size();
  writer.BeginBox("moof");
  writer.BeginBox("traf");
  writer.BeginFullBox("tfhd", 0, 0);
  writer.WriteInteger(track_id, 4);
  writer.EndBox();
  writer.BeginFullBox("tfdt", 0, 0);
  writer.WriteInteger((sample.presentation_time * timescale / 1s) - kCompositionOffset, 4);
  writer.EndBox();
  writer.BeginFullBox("trun", 0, 0xf01);
  writer.WriteInteger(1, 4);
  writer.WriteInteger(writer.size() - fragment_offset + 20 + kMaxBoxHeaderSize, 4);
  writer.WriteInteger(sample.duration * timescale / 1s, 4);
  for (const uint32_t field : {sample.length, sample.is_keyframe ? 0U : 0x10000U, kCompositionOffset}) {
    writer.WriteInteger(field, 4);
  }
  for (int depth = 0; depth < 3; ++depth) writer.EndBox();
  writer.WriteInteger(1, 4);
  writer.WriteBytes(AsBytes("mdat"));
  writer.WriteInteger(kMaxBoxHeaderSize + data.size(), 8);
  writer.WriteBytes(data);
}

TEST_F(SampleReaderTest, TracksHaveTheirBitrates) {
  EXPECT_EQ(expected_.at(1).length, 3000);
  EXPECT_EQ(expected_.at(3).length, 2 * 128'000 / 8);
}

TEST_F(SampleReaderTest, AnyPieceLengthGivesTheGeneratorsDigests) {
  for (const size_t piece_length : {1, 7, 8, 9, 1000, 100'000}) {
    EXPECT_EQ(ReadDigests(fragment_, piece_length).value(), expected_) << piece_length;
  }
}

TEST_F(SampleReaderTest, OtherBoxesAroundTheSameSamplesGiveTheSameDigests) {
  BoxWriter writer;
  for (const auto& [track_id, timescale] : {std::pair(2, 64'000), std::pair(1, 90'000)}) {
    const GeneratedSamples samples = GenerateSamples(title_, kTracks.at(track_id - 1), kUnit);
    for (ByteReader data(AsBytes(samples.data)); const SampleProperties& sample : samples.properties) {
      writer.BeginBox("styp");
      writer.EndBox();
      WriteSampleFragment(track_id, timescale, sample, data.ReadBytes(sample.length), writer);
    }
  }
  EXPECT_EQ(ReadDigests(writer.bytes(), 13).value(), expected_);
}

TEST_F(SampleReaderTest, EveryChangeOfASampleOrOfItsTimeIsDetected) {
  const auto is_detected = [&](size_t offset) {
    std::string fragment = fragment_;
    fragment[offset] ^= 1;
    return ReadDigests(fragment).value_or(TrackDigests()) != expected_;
  };
  for (size_t offset = fragment_.find("mdat") + 4; offset < fragment_.size(); offset += 11) {
    ASSERT_TRUE(is_detected(offset)) << offset;
  }
  EXPECT_TRUE(is_detected(fragment_.find("tfdt") + 15)) << "decode time";
  EXPECT_TRUE(is_detected(fragment_.find("tfhd") + 15)) << "duration";
  EXPECT_TRUE(is_detected(fragment_.find("trun") + 17)) << "keyframe flag";
}

TEST_F(SampleReaderTest, TruncatedFragmentIsAnError) {
  for (size_t length = 1; length < fragment_.size(); length += length < 1000 ? 1 : 97) {
    ASSERT_FALSE(ReadDigests(fragment_.substr(0, length)).has_value()) << length;
  }
}

}  // namespace
}  // namespace stripecast
