#pragma once

#include <span>
#include <string>

#include "base/time.h"
#include "media/codecs/frame_parser.h"
#include "media/demux/input_file.h"
#include "media/media_description.pb.h"
#include "media/mp4/movie.h"

extern "C" {
#include <libavformat/avformat.h>
#include <libavutil/avstring.h>
}

namespace stripecast {

using Packet = CodecPointer<AVPacket>;

// Reads one file with libavformat, which gets no file name, no protocol and only self-contained container formats.
class Demuxer {
 public:
  // `options` are libavformat's, as "KEY=VALUE:KEY=VALUE".
  static Result<std::unique_ptr<Demuxer>> Open(const InputFile& file, const std::string& options = "");
  // Reads no packets, so the result knows its format but may not know its streams.
  static Result<std::unique_ptr<Demuxer>> OpenHeader(const InputFile& file, const std::string& options = "");
  explicit Demuxer(InputFile file);
  Demuxer(const Demuxer&) = delete;
  Demuxer& operator=(const Demuxer&) = delete;
  ~Demuxer();

  [[nodiscard]] const InputFile& file() const { return file_; }
  [[nodiscard]] AVFormatContext& context() const { return *context_; }
  [[nodiscard]] std::span<AVStream*> streams() const { return {context_->streams, context_->nb_streams}; }
  // `names` lists libavformat's names, such as "mov" or "mpeg,mpegts".
  [[nodiscard]] bool HasFormat(const char* names) const {
    return av_match_list(context_->iformat->name, names, ',') > 0;
  }

  // Returns the header of `stream`, which has no samples. Returns null unless the file is MP4 or QuickTime.
  [[nodiscard]] const MovieTrack* FindMovieTrack(const AVStream& stream) const { return movie_.FindTrack(stream.id); }

  // Returns the time of the first frame of any stream.
  [[nodiscard]] Duration GetStartTime() const {
    return Duration(context_->start_time == AV_NOPTS_VALUE ? 0 : context_->start_time + time_offset_us_);
  }

  // Returns the next packet, or null after the last. Fails if the file holds less than it declares.
  Result<Packet> ReadPacket();

 private:
  static int ReadInput(void* opaque, uint8_t* destination, int size);
  static int64_t SeekInput(void* opaque, int64_t offset, int whence);
  void AddContainerMetadata();
  [[nodiscard]] bool IsIncomplete(const AVPacket& packet) const;
  [[nodiscard]] Result<> CheckIndex() const;
  [[nodiscard]] Result<> CheckDuration() const;

  InputFile file_;
  uint64_t offset_ = 0;
  AVIOContext* input_ = nullptr;
  AVFormatContext* context_ = nullptr;
  std::string movie_header_;
  Movie movie_;  // Refers to `movie_header_`.
  int64_t time_offset_us_ = 0;
  int64_t end_time_us_ = 0;
};

Packet CopyToPacket(ByteSpan data);
// Returns the codec configuration that applies from `packet` on, or no bytes.
ByteSpan GetNewExtradata(const AVPacket& packet);
// Returns whether each NAL unit of the H.264 or HEVC stream follows its length instead of a start code.
bool HasNalLengths(const AVCodecParameters& codec);
// Returns null if `configuration` is invalid.
CodecPointer<AVCodecContext> OpenDecoder(AVCodecID codec_id, ByteSpan configuration);
void ShiftTimestamps(Duration offset, AVRational time_base, AVPacket& packet);
std::string FormatLibavError(int error_number);
// Returns an empty string if `stream` lacks the entry.
std::string GetMetadata(const AVStream& stream, const char* key);
proto::TrackLabel GetTrackLabel(const AVStream& stream);
// Returns libavformat's flags for the roles of `label`.
int GetDispositions(const proto::TrackLabel& label);
// Returns a phrase for messages, such as "audio stream 2 (truehd)".
std::string DescribeStream(const AVStream& stream);

}  // namespace stripecast
