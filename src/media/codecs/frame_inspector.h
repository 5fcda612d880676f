#pragma once

#include <optional>
#include <string>

#include "media/codecs/caption_scanner.h"
#include "media/codecs/frame_parser.h"
#include "media/media_description.pb.h"
#include "media/mp4/fragment.h"
#include "media/mp4/movie.h"

namespace stripecast {

// Reads what only the frames of a track state: embedded captions, open GOPs, and changes of the picture size or the
// audio format.
class FrameInspector {
 public:
  // `track` must outlive the inspector, which updates its size and its frame properties.
  FrameInspector(proto::MediaTrack& track, const MovieTrack& movie_track);

  // Returns a sentence without its subject, such as "changes from 320x180 to 640x360", if `fragment` has the first
  // change of the track's format.
  std::optional<std::string> InspectFragment(const TrackFragment& fragment);

 private:
  void InspectVideoFrame(ByteSpan frame);
  void InspectNalUnit(ByteSpan unit);
  void ParseFormat(ByteSpan frame);
  void RecordFormat(const std::string& format);

  proto::MediaTrack& track_;
  bool is_video_;
  size_t nal_length_size_ = 0;  // 0 for a codec without NAL units.
  std::optional<FrameParser> parser_;
  CaptionScanner captions_;
  int64_t decode_time_ = 0;
  std::optional<int64_t> keyframe_time_;
  std::string first_format_;
  std::string second_format_;
};

}  // namespace stripecast
