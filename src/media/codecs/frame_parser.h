#pragma once

#include <algorithm>
#include <memory>

#include "base/buffer.h"

extern "C" {
#include <libavcodec/avcodec.h>
}

namespace stripecast {

struct CodecDeleter {
  void operator()(AVCodecContext* context) const { avcodec_free_context(&context); }
  void operator()(AVCodecParserContext* parser) const { av_parser_close(parser); }
  void operator()(AVFrame* frame) const { av_frame_free(&frame); }
  void operator()(AVPacket* packet) const { av_packet_free(&packet); }
};

// Owns an object of libavcodec.
template <typename T>
using CodecPointer = std::unique_ptr<T, CodecDeleter>;

// Returns `pointer`, which a function of libav has allocated. Fails like `new` if it is null.
template <typename T>
T* CheckAllocation(T* pointer) {
  if (pointer == nullptr) throw std::bad_alloc();
  return pointer;
}

// Likewise for the `status` of a function that fails only for lack of memory.
inline void CheckAllocation(int status) {
  if (status < 0) throw std::bad_alloc();
}

// `codec` is a context or parameters, and must have no extradata yet.
void SetExtradata(ByteSpan bytes, auto& codec) {
  codec.extradata = static_cast<uint8_t*>(CheckAllocation(av_mallocz(bytes.size() + AV_INPUT_BUFFER_PADDING_SIZE)));
  codec.extradata_size = static_cast<int>(bytes.size());
  std::ranges::copy(bytes, codec.extradata);
}

// libavcodec's parser, which finds the frames in an elementary stream and reads their headers.
class FrameParser {
 public:
  static bool IsAvailable(AVCodecID codec_id) {
    return CodecPointer<AVCodecParserContext>(av_parser_init(codec_id)) != nullptr;
  }

  // Requires IsAvailable(codec_id).
  explicit FrameParser(AVCodecID codec_id)
      : parser_(CheckAllocation(av_parser_init(codec_id))), codec_(CheckAllocation(avcodec_alloc_context3(nullptr))) {
    codec_->codec_id = codec_id;
  }

  // Consumes a prefix of `input` and returns the frame that it completes, if any, which is valid until the next call.
  // AV_INPUT_BUFFER_PADDING_SIZE readable bytes must follow `input`. `pts` is that of the first frame that starts in
  // it.
  ByteSpan ParseFrame(ByteSpan& input, int64_t pts = AV_NOPTS_VALUE) {
    uint8_t* frame = nullptr;
    int frame_size = 0;
    input = input.subspan(av_parser_parse2(parser_.get(), codec_.get(), &frame, &frame_size, input.data(),
                                           static_cast<int>(input.size()), pts, pts, 0));
    return {frame, static_cast<size_t>(frame_size)};
  }

  [[nodiscard]] AVCodecParserContext& state() { return *parser_; }
  [[nodiscard]] AVCodecContext& codec() { return *codec_; }

 private:
  CodecPointer<AVCodecParserContext> parser_;
  CodecPointer<AVCodecContext> codec_;
};

}  // namespace stripecast
