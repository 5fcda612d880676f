#include "media/mpegts/ts_container.h"

#include <gtest/gtest.h>

#include "media/demux/demuxer.h"
#include "media/mp4/movie.h"
#include "media/mpegts/ts_packet.h"

namespace stripecast {
namespace {

// Returns MPEG-TS with one picture for each of `composition_offsets`.
InputFile MuxPictures(std::initializer_list<int64_t> composition_offsets) {
  const CodecPointer<AVCodecContext> encoder(avcodec_alloc_context3(avcodec_find_encoder(AV_CODEC_ID_MPEG2VIDEO)));
  const CodecPointer<AVFrame> picture(av_frame_alloc());
  picture->width = picture->height = encoder->width = encoder->height = 32;
  picture->format = encoder->pix_fmt = AV_PIX_FMT_YUV420P;
  encoder->time_base = {1, 25};
  encoder->flags |= AV_CODEC_FLAG_LOW_DELAY;
  CheckAllocation(avcodec_open2(encoder.get(), nullptr, nullptr));
  CheckAllocation(av_frame_get_buffer(picture.get(), 0));
  std::fill_n(picture->buf[0]->data, picture->buf[0]->size, 0x80);

  AVFormatContext* muxer = nullptr;
  CheckAllocation(avformat_alloc_output_context2(&muxer, nullptr, "mpegts", nullptr));
  CheckAllocation(avio_open_dyn_buf(&muxer->pb));
  CheckAllocation(avcodec_parameters_from_context(avformat_new_stream(muxer, nullptr)->codecpar, encoder.get()));
  EXPECT_GE(avformat_write_header(muxer, nullptr), 0);
  for (picture->pts = 0; const int64_t offset : composition_offsets) {
    const Packet packet(av_packet_alloc());
    EXPECT_EQ(avcodec_send_frame(encoder.get(), picture.get()), 0);
    EXPECT_EQ(avcodec_receive_packet(encoder.get(), packet.get()), 0);
    packet->dts = picture->pts++ * kDefaultTsStep;
    packet->pts = packet->dts + offset;
    EXPECT_GE(av_write_frame(muxer, packet.get()), 0);
  }
  EXPECT_EQ(av_write_trailer(muxer), 0);
  uint8_t* bytes = nullptr;
  const size_t size = avio_close_dyn_buf(muxer->pb, &bytes);
  std::string file(AsText({bytes, size}));
  av_free(bytes);
  avformat_free_context(muxer);
  // libavformat needs more packets to recognize the format.
  for (int count = 0; count < 16; ++count) file.append("\x47\x1f\xff\x10").append(kTsPacketSize - 4, '\xff');
  return InputFile::FromBytes(std::move(file));
}

TEST(TsContainerTest, SubtractsCompositionOffsetsThatDifferByOver31Bits) {
  constexpr int64_t kSignBit = int64_t{1} << 31;  // It makes the first offset negative.
  const auto container = OpenTsContainer(MuxPictures({kSignBit, kTsTimescale}), 10s, SourceUse::kStoredUnchanged);
  ASSERT_TRUE(container) << container.error().message;
  ASSERT_TRUE((*container)->PrepareReading());
  EXPECT_EQ((*container)->ReadCutPoint().value().value().presentation_delay, 0s);
  EXPECT_EQ((*container)->ReadCutPoint().value().value().presentation_delay,
            ConvertTicksToDuration(kSignBit + kTsTimescale, kTsTimescale));
}

}  // namespace
}  // namespace stripecast
