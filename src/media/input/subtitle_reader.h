#pragma once

#include <map>
#include <vector>

#include "media/input/demuxer.h"

namespace stripecast {

bool IsTextSubtitle(const AVStream& stream);

// Converts a dialogue line, as libavcodec's subtitle decoders return it, to WebVTT cue text. It keeps italic, bold and
// underline.
std::string ConvertAssToCueText(std::string_view dialogue);

// Collects the cues of a file's text subtitle streams.
class SubtitleReader {
 public:
  explicit SubtitleReader(const Demuxer& demuxer);

  [[nodiscard]] bool has_tracks() const { return !tracks_.empty(); }
  // Ignores a packet of any other stream, and one that cannot be decoded.
  void AddPacket(AVPacket& packet);
  std::vector<proto::SubtitleTrack> TakeTracks();

 private:
  struct Track {
    CodecPointer<AVCodecContext> decoder;
    proto::SubtitleTrack subtitles;
  };

  static void DecodeCues(AVPacket& packet, Track& track);

  std::map<int, Track> tracks_;  // By stream index.
};

}  // namespace stripecast
