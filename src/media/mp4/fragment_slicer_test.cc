#include "media/mp4/fragment_slicer.h"

#include <gtest/gtest.h>

#include "media/mp4/fragment_writer.h"

namespace stripecast {
namespace {

using namespace std::string_view_literals;

std::string WriteGroups(std::initializer_list<std::pair<uint32_t, uint32_t>> runs) {
  BoxWriter writer;
  writer.BeginFullBox("sbgp", 0, 0);
  writer.WriteBytes(AsBytes("seig"));
  writer.WriteInteger(runs.size(), 4);
  for (const auto& [sample_count, description_index] : runs)
    writer.WriteInteger(uint64_t{sample_count} << 32 | description_index, 8);
  writer.EndBox();
  return writer.bytes();
}

// `sizes` may be empty.
std::string WriteEntries(std::vector<uint8_t> sizes, size_t sample_count, bool has_subsamples,
                         std::string_view entries) {
  BoxWriter writer;
  if (!sizes.empty()) WriteEncryptionSizes(sizes, writer);
  WriteEncryptionEntries(sample_count, has_subsamples, {{AsBytes(entries)}}, writer);
  return writer.bytes();
}

// The fragment has four samples.
Result<std::string> SliceBoxes(const std::string& boxes, size_t begin, size_t end) {
  const auto slicer =
      FragmentSlicer::Create({}, {.samples = std::vector<Sample>(4), .auxiliary_boxes = ParseBoxes(AsBytes(boxes))});
  if (!slicer) return ForwardError(slicer);
  return slicer->WriteBoxes(begin, end);
}

TEST(FragmentSlicerTest, CutsRunsOfSampleGroups) {
  const std::string groups = WriteGroups({{2, 7}, {1, 8}});
  EXPECT_EQ(SliceBoxes(groups, 0, 1).value(), WriteGroups({{1, 7}}));
  EXPECT_EQ(SliceBoxes(groups, 1, 4).value(), WriteGroups({{1, 7}, {1, 8}}));
  EXPECT_EQ(SliceBoxes(groups, 2, 3).value(), WriteGroups({{1, 8}}));
  EXPECT_EQ(SliceBoxes(groups, 3, 4).value(), "");
}

TEST(FragmentSlicerTest, CutsEntriesOfDifferentSizes) {
  EXPECT_EQ(SliceBoxes(WriteEntries({1, 3, 0, 2}, 4, false, "abbbcc"), 1, 4).value(),
            WriteEntries({3, 0, 2}, 3, false, "bbbcc"));
}

TEST(FragmentSlicerTest, MeasuresEntriesWithoutSizes) {
  const std::string boxes = WriteEntries({}, 4, true, "\0\1first.\0\0\0\1second\0\1third."sv);
  EXPECT_EQ(SliceBoxes(boxes, 1, 3).value(), WriteEntries({2, 8}, 2, true, "\0\0\0\1second"sv));
}

TEST(FragmentSlicerTest, WritesNoSizesOrOffsetsForEmptyEntries) {
  const std::string boxes = SliceBoxes(WriteEntries({}, 4, false, ""), 1, 3).value();
  EXPECT_EQ(boxes, WriteEntries({}, 2, false, ""));
  const TrackFragment slice{.decode_time = 0, .auxiliary_boxes = ParseBoxes(AsBytes(boxes))};
  EXPECT_FALSE(WriteFragmentHeader(1, {&slice, 1}).contains("saio"));
}

TEST(FragmentSlicerTest, RejectsEntriesThatDoNotMatchTheirSizes) {
  EXPECT_FALSE(SliceBoxes(WriteEntries({2, 2, 2, 2}, 4, false, "short"), 0, 1));
}

}  // namespace
}  // namespace stripecast
