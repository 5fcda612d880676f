#pragma once

#include <deque>

#include "media/codecs/aac_format.h"

struct AVAudioFifo;
struct SwrContext;

namespace stripecast {

// Encodes the frames of one stream again that do not fit the format of its track. Its output lags by a few frames.
class AacTranscoder {
 public:
  struct Frame {
    std::string data;              // Without an ADTS header.
    std::optional<Duration> time;  // Present for the first frame that starts at or after a source frame with a time.
  };

  // Requires `plan.format.IsEncodable()`. The new frames have only its core.
  explicit AacTranscoder(const AacPlan& plan)
      : format_(plan.format.GetCore()), bitrate_fraction_(plan.bitrate_fraction) {}

  static int64_t GetBitrate(const AacFormat& format);

  // Both append to `output`. A run is consecutive frames of one format; another format finishes it too.
  void AddFrame(ByteSpan frame, const AacFormat& format, std::optional<Duration> time, std::vector<Frame>& output);
  void FinishRun(std::vector<Frame>& output);

  // Returns a warning about the stream `name`, unless it has added no frame.
  [[nodiscard]] std::optional<std::string> DescribeChanges(std::string_view name) const;

 private:
  struct Deleter {
    void operator()(AVAudioFifo* fifo) const;
    void operator()(SwrContext* resampler) const;
  };

  struct Run {
    AacFormat source_format;
    CodecPointer<AVCodecContext> decoder;  // Null if the format is invalid.
    CodecPointer<AVCodecContext> encoder;
    std::unique_ptr<SwrContext, Deleter> resampler;
    std::unique_ptr<AVAudioFifo, Deleter> fifo;
    double decoded_seconds = 0;
    int64_t sent_sample_count = 0;
    std::deque<std::pair<Duration, Duration>> times;  // Offsets in the run, with the source's times at them.
  };

  void StartRun(const AacFormat& source_format);
  [[nodiscard]] CodecPointer<AVFrame> CreateOutputFrame() const;
  // A null `decoded` flushes the resampler. Returns false if it cannot convert the layout.
  bool ResampleFrame(const AVFrame* decoded);
  void EncodeSamples(bool is_final, std::vector<Frame>& output);
  void ReceiveFrames(std::vector<Frame>& output);

  AacFormat format_;
  double bitrate_fraction_;
  std::optional<Run> run_;
  size_t encoded_frame_count_ = 0;
  size_t undecodable_frame_count_ = 0;
};

}  // namespace stripecast
