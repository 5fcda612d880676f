#pragma once

#include <span>
#include <string>

#include "media/input/input_file.h"
#include "media/tracks/frame_parser.h"
#include "media/tracks/media_description.pb.h"

extern "C" {
#include <libavformat/avformat.h>
#include <libavutil/avstring.h>
}

namespace stripecast {

using Packet = CodecPointer<AVPacket>;

// Reads one file with libavformat, which gets no file name, no protocol and only self-contained container formats.
class Demuxer {
 public:
  // libavformat sees only the first `max_length` bytes.
  static Result<std::unique_ptr<Demuxer>> Open(const InputFile& file, uint64_t max_length = UINT64_MAX);
  Demuxer(InputFile file, uint64_t max_length);
  Demuxer(const Demuxer&) = delete;
  Demuxer& operator=(const Demuxer&) = delete;
  ~Demuxer();

  [[nodiscard]] AVFormatContext& context() { return *context_; }
  [[nodiscard]] std::span<AVStream*> streams() const { return {context_->streams, context_->nb_streams}; }
  // `names` lists libavformat's names, such as "mov" or "mpeg,mpegts".
  [[nodiscard]] bool HasFormat(const char* names) const {
    return av_match_list(context_->iformat->name, names, ',') > 0;
  }

  // Returns null if the stream belongs to no program.
  [[nodiscard]] const AVProgram* FindProgram(int stream_index) const {
    return av_find_program_from_stream(context_, nullptr, stream_index);
  }

  // Returns the next packet, or null after the last. Fails if the file holds less than it declares.
  Result<Packet> ReadPacket();

 private:
  static int ReadInput(void* opaque, uint8_t* destination, int size);
  static int64_t SeekInput(void* opaque, int64_t offset, int whence);
  [[nodiscard]] bool IsIncomplete(const AVPacket& packet) const;
  [[nodiscard]] Result<> CheckIndex() const;
  [[nodiscard]] Result<> CheckDuration() const;

  InputFile file_;
  uint64_t length_;
  uint64_t offset_ = 0;
  AVIOContext* input_ = nullptr;
  AVFormatContext* context_ = nullptr;
  int64_t time_offset_us_ = 0;
  int64_t end_time_us_ = 0;
};

std::string FormatLibavError(int error_number);
proto::TrackLabel GetTrackLabel(const AVStream& stream);
// Returns a phrase for messages, such as "audio stream 2 (truehd)".
std::string DescribeStream(const AVStream& stream);

}  // namespace stripecast
