#include <gtest/gtest.h>

#include "media/demux/header_muxer.h"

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

// LeakSanitizer makes the check that matters.
TEST(HeaderMuxerTest, LeaksNothingForAMissingConfiguration) {
  for (const AVCodecID codec_id : {AV_CODEC_ID_FLAC, AV_CODEC_ID_OPUS}) {
    const std::unique_ptr<AVFormatContext, decltype(&avformat_free_context)> context(avformat_alloc_context(),
                                                                                     avformat_free_context);
    AVStream& stream = *avformat_new_stream(context.get(), nullptr);
    stream.time_base = {1, 48'000};
    stream.codecpar->codec_type = AVMEDIA_TYPE_AUDIO;
    stream.codecpar->codec_id = codec_id;
    stream.codecpar->sample_rate = 48'000;
    av_channel_layout_default(&stream.codecpar->ch_layout, 2);
    const HeaderTrack track{&stream, CopyToPacket(AsBytes("frame"))};
    EXPECT_FALSE(MuxMovieHeader({&track, 1}));
  }
}

}  // namespace
}  // namespace stripecast
