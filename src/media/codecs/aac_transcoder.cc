#include "media/codecs/aac_transcoder.h"

#include <cmath>

#include "media/mp4/movie.h"
#include "media/mpegts/elementary_stream.h"

extern "C" {
#include <libavutil/audio_fifo.h>
#include <libavutil/opt.h>
#include <libswresample/swresample.h>
}

namespace stripecast {

void AacTranscoder::Deleter::operator()(AVAudioFifo* fifo) const { av_audio_fifo_free(fifo); }
void AacTranscoder::Deleter::operator()(SwrContext* resampler) const { swr_free(&resampler); }

// 96 kbit/s for each channel at 48 kHz.
int64_t AacTranscoder::GetBitrate(const AacFormat& format) {
  return int64_t{2} * std::min(format.GetSampleRate(), 48000) * format.GetCore().CountChannels();
}

void AacTranscoder::StartRun(const AacFormat& source_format) {
  // For these, the encoder writes the elements of the channel configurations 1 to 7.
  constexpr uint64_t kLayouts[] = {AV_CH_LAYOUT_MONO,    AV_CH_LAYOUT_STEREO,       AV_CH_LAYOUT_SURROUND,
                                   AV_CH_LAYOUT_4POINT0, AV_CH_LAYOUT_5POINT0_BACK, AV_CH_LAYOUT_5POINT1_BACK,
                                   AV_CH_LAYOUT_7POINT1};
  Run& run = run_.emplace(Run{source_format, OpenDecoder(AV_CODEC_ID_AAC, AsBytes(source_format.configuration()))});
  run.encoder.reset(CheckAllocation(avcodec_alloc_context3(avcodec_find_encoder_by_name("aac"))));
  AVCodecContext& encoder = *run.encoder;
  encoder.sample_fmt = AV_SAMPLE_FMT_FLTP;
  encoder.sample_rate = format_.GetSampleRate();
  encoder.time_base = {1, encoder.sample_rate};
  encoder.bit_rate = std::llround(bitrate_fraction_ * static_cast<double>(GetBitrate(format_)));
  encoder.flags |= AV_CODEC_FLAG_BITEXACT;
  av_channel_layout_from_mask(&encoder.ch_layout, kLayouts[format_.GetChannelConfiguration() - 1]);
  CheckAllocation(avcodec_open2(&encoder, nullptr, nullptr));
  run.resampler.reset(CheckAllocation(swr_alloc()));
  av_opt_set_double(run.resampler.get(), "rematrix_maxval", 1, 0);  // A downmix does not clip.
  run.fifo.reset(CheckAllocation(av_audio_fifo_alloc(encoder.sample_fmt, encoder.ch_layout.nb_channels, 1)));
}

void AacTranscoder::AddFrame(ByteSpan frame, const AacFormat& format, std::optional<Duration> time,
                             std::vector<Frame>& output) {
  if (run_ && run_->source_format != format) FinishRun(output);
  if (!run_) StartRun(format);
  const CodecPointer<AVFrame> decoded(CheckAllocation(av_frame_alloc()));
  if (!run_->decoder || avcodec_send_packet(run_->decoder.get(), CopyToPacket(frame).get()) < 0 ||
      avcodec_receive_frame(run_->decoder.get(), decoded.get()) < 0 || !ResampleFrame(decoded.get())) {
    ++undecodable_frame_count_;
    return;
  }
  if (time) run_->times.emplace_back(FromSeconds(run_->decoded_seconds), *time);
  run_->decoded_seconds += static_cast<double>(decoded->nb_samples) / decoded->sample_rate;
  EncodeSamples(/*is_final=*/false, output);
  // One packet may hold further frames, which the decoder must return before it accepts the next.
  while (avcodec_receive_frame(run_->decoder.get(), decoded.get()) >= 0) ++undecodable_frame_count_;
}

void AacTranscoder::FinishRun(std::vector<Frame>& output) {
  if (!run_) return;
  if (swr_is_initialized(run_->resampler.get()) != 0) ResampleFrame(nullptr);
  EncodeSamples(/*is_final=*/true, output);
  avcodec_send_frame(run_->encoder.get(), nullptr);
  ReceiveFrames(output);
  run_.reset();
}

CodecPointer<AVFrame> AacTranscoder::CreateOutputFrame() const {
  CodecPointer<AVFrame> frame(CheckAllocation(av_frame_alloc()));
  frame->format = run_->encoder->sample_fmt;
  frame->sample_rate = run_->encoder->sample_rate;
  CheckAllocation(av_channel_layout_copy(&frame->ch_layout, &run_->encoder->ch_layout));
  return frame;
}

bool AacTranscoder::ResampleFrame(const AVFrame* decoded) {
  const CodecPointer<AVFrame> resampled = CreateOutputFrame();
  int status = swr_convert_frame(run_->resampler.get(), resampled.get(), decoded);
  if (status == AVERROR_INPUT_CHANGED) {  // The decoder has found an extension that the format does not state.
    swr_close(run_->resampler.get());
    status = swr_convert_frame(run_->resampler.get(), resampled.get(), decoded);
  }
  if (status < 0) return false;
  CheckAllocation(
      av_audio_fifo_write(run_->fifo.get(), reinterpret_cast<void**>(resampled->extended_data), resampled->nb_samples));
  return true;
}

// The end of a run is rounded to whole frames.
void AacTranscoder::EncodeSamples(bool is_final, std::vector<Frame>& output) {
  while (av_audio_fifo_size(run_->fifo.get()) >= (is_final ? kAacFrameSize / 2 : kAacFrameSize)) {
    const CodecPointer<AVFrame> frame = CreateOutputFrame();
    frame->nb_samples = std::min(av_audio_fifo_size(run_->fifo.get()), kAacFrameSize);
    frame->pts = std::exchange(run_->sent_sample_count, run_->sent_sample_count + frame->nb_samples);
    CheckAllocation(av_frame_get_buffer(frame.get(), 0));
    av_audio_fifo_read(run_->fifo.get(), reinterpret_cast<void**>(frame->extended_data), frame->nb_samples);
    if (avcodec_send_frame(run_->encoder.get(), frame.get()) < 0) ++undecodable_frame_count_;
    ReceiveFrames(output);
  }
}

void AacTranscoder::ReceiveFrames(std::vector<Frame>& output) {
  const Packet packet(CheckAllocation(av_packet_alloc()));
  while (avcodec_receive_packet(run_->encoder.get(), packet.get()) >= 0) {
    if (packet->pts < 0) continue;  // The encoder's priming frame has no time left before the run.
    Frame& frame = output.emplace_back(std::string(AsText(ByteSpan(packet->data, packet->size))));
    ++encoded_frame_count_;
    constexpr Duration kRoundingError = 10us;
    const Duration offset = ConvertTicksToDuration(packet->pts, format_.GetSampleRate());
    for (auto& times = run_->times; !times.empty() && times.front().first <= offset + kRoundingError; times.pop_front())
      frame.time = times.front().second + offset - times.front().first;
  }
}

std::optional<std::string> AacTranscoder::DescribeChanges(std::string_view name) const {
  if (encoded_frame_count_ + undecodable_frame_count_ == 0) return std::nullopt;
  return fmt::format(
      "{} changes its configuration, which players cannot follow, so {:.1f} s of it are encoded again as AAC at {}{}",
      name, static_cast<double>(encoded_frame_count_) * kAacFrameSize / format_.GetSampleRate(),
      DescribeAudioFormat(format_.GetSampleRate(), format_.CountChannels()),
      undecodable_frame_count_ == 0 ? "" : fmt::format(", without {} corrupt frames", undecodable_frame_count_));
}

}  // namespace stripecast
