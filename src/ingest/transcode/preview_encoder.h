#pragma once

#include <atomic>
#include <memory>

#include "erasure/manifest.h"
#include "ingest/transcode/ffmpeg_process.h"
#include "media/tracks/auxiliary_track.h"

namespace stripecast {

// Makes image tiles and an I-frame track from one stored rendition, which the caller streams to an FfmpegProcess.
class PreviewEncoder {
 public:
  // The write end of the program's input. It is shared, because a worker's write may outlast the encoder.
  class Input {
   public:
    explicit Input(int descriptor) : descriptor_(descriptor) {}
    Input(const Input&) = delete;
    Input& operator=(const Input&) = delete;
    ~Input();

    // Blocks while the program is busy. Fails once it has exited, which it does after the last frame that it needs.
    Result<> WriteBytes(ByteSpan bytes);
    void EndInput() const;
    [[nodiscard]] bool has_failed() const { return has_failed_; }

   private:
    int descriptor_;
    std::atomic<bool> has_failed_ = false;
  };

  // `video` is the manifest of the rendition's video track. Throws if that is encrypted.
  explicit PreviewEncoder(const Manifest& video);

  // It takes the rendition's export.
  [[nodiscard]] const std::shared_ptr<Input>& input() const { return input_; }
  // Returns whether the program has exited. It does not block.
  bool PollExit() { return process_->PollExit(); }
  // Returns the tiles and the I-frames. Throws if the program has failed.
  [[nodiscard]] std::vector<AuxiliaryTrack> ReadTracks() const;

 private:
  Duration duration_{};
  int64_t frame_count_ = 0;
  int64_t frames_per_thumbnail_ = 1;
  std::shared_ptr<Input> input_;
  std::optional<FfmpegProcess> process_;
};

}  // namespace stripecast
