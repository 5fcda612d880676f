#pragma once

#include <optional>
#include <string>

#include "media/codecs/caption_scanner.h"
#include "media/codecs/frame_parser.h"
#include "media/media_description.pb.h"
#include "media/mp4/fragment.h"
#include "media/mp4/movie.h"

namespace stripecast {

// Reads what only the frames of a track state: embedded captions, open GOPs, Dolby Atmos, and changes of the picture
// size or the audio format.
class FrameInspector {
 public:
  // Both must outlive the inspector, which updates the size and the frame properties of `track`.
  FrameInspector(proto::MediaTrack& track, const MovieTrack& movie_track);

  // Returns a sentence without its subject, such as "changes from 320x180 to 640x360", if `fragment` has the first
  // change of the track's format.
  std::optional<std::string> InspectFragment(const TrackFragment& fragment);

  // Returns a sentence without its subject if browsers cannot play the track, as far as it has been inspected.
  [[nodiscard]] std::optional<std::string> DescribeBrowserLimits() const;

 private:
  void InspectVideoFrame(ByteSpan frame);
  void InspectNalUnit(ByteSpan unit);
  void ParseFormat(ByteSpan frame);
  void RecordFormat(const std::string& format);

  proto::MediaTrack& track_;
  const MovieTrack& movie_track_;
  bool is_video_;
  size_t nal_length_size_ = 0;  // 0 for a codec without NAL units.
  std::optional<FrameParser> parser_;
  CaptionScanner captions_;
  int64_t decode_time_ = 0;
  std::optional<int64_t> keyframe_time_;
  bool is_leading_frame_ = false;  // The current frame is shown before the last keyframe.
  bool has_leading_avc_reference_ = false;
  std::string first_format_;
  std::string second_format_;
};

}  // namespace stripecast
