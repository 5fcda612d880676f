#include "media/input/last_frame_check.h"

#include "media/input/demuxer.h"

namespace stripecast {

Result<> CheckLastFrame(const InputFile& file, int stream_index, uint64_t keyframe_offset) {
  const Result<std::unique_ptr<Demuxer>> demuxer = Demuxer::Open(file);
  if (!demuxer) return ForwardError(demuxer);
  const AVCodecParameters* codec = (*demuxer)->streams()[stream_index]->codecpar;
  const CodecPointer<AVCodecContext> decoder(avcodec_alloc_context3(avcodec_find_decoder(codec->codec_id)));
  avcodec_parameters_to_context(decoder.get(), codec);
  decoder->err_recognition = AV_EF_EXPLODE;
  if (avcodec_open2(decoder.get(), nullptr, nullptr) < 0) return {};
  av_seek_frame(&(*demuxer)->context(), -1, static_cast<int64_t>(keyframe_offset), AVSEEK_FLAG_BYTE);
  const auto free_frame = [](AVFrame* frame) { av_frame_free(&frame); };
  const std::unique_ptr<AVFrame, decltype(free_frame)> frame(av_frame_alloc());
  bool is_complete = true;
  while (true) {
    const Result<Packet> packet = (*demuxer)->ReadPacket();
    if (!packet) return ForwardError(packet);
    if (*packet == nullptr) break;
    if ((*packet)->stream_index != stream_index) continue;
    is_complete = avcodec_send_packet(decoder.get(), packet->get()) >= 0;
    while (avcodec_receive_frame(decoder.get(), frame.get()) >= 0) {
    }
  }
  if (is_complete) return {};
  return MakeError(ErrorCode::kInvalidArgument, "the file is truncated: its last video frame is incomplete");
}

}  // namespace stripecast
