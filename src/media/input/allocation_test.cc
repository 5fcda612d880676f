#include <gtest/gtest.h>

#include "media/input/header_muxer.h"

namespace stripecast {
namespace {

// Makes every allocation of libav fail.
class FailedAllocationTest : public testing::Test {
 protected:
  FailedAllocationTest() { av_max_alloc(0); }
  ~FailedAllocationTest() override { av_max_alloc(INT_MAX); }
};

TEST_F(FailedAllocationTest, ThrowsLikeNew) {
  EXPECT_THROW(FrameParser{AV_CODEC_ID_H264}, std::bad_alloc);
  EXPECT_THROW(MuxMovieHeader({}), std::bad_alloc);
  const Result<InputFile> file = InputFile::OpenRange({.path = "/proc/self/exe"});
  ASSERT_TRUE(file);
  EXPECT_THROW(std::ignore = Demuxer::Open(*file), std::bad_alloc);
  AVCodecContext codec{};
  EXPECT_THROW(SetExtradata(AsBytes("configuration"), codec), std::bad_alloc);
}

TEST(AllocationLimitTest, ASmallFileCannotDeclareALargeTable) {
  std::ignore = Demuxer::OpenHeader(InputFile::FromBytes("header"));
  void* table = av_malloc(INT_MAX - 64);
  EXPECT_EQ(table, nullptr);
  av_free(table);
}

}  // namespace
}  // namespace stripecast
