#pragma once

#include <map>
#include <vector>

#include "media/input/cue_list.h"
#include "media/input/demuxer.h"

namespace stripecast {

bool IsTextSubtitle(const AVStream& stream);

// Collects the cues of a file's text subtitle streams.
class SubtitleReader {
 public:
  explicit SubtitleReader(const Demuxer& demuxer);

  [[nodiscard]] bool has_tracks() const { return !tracks_.empty(); }
  // Ignores a packet of any other stream.
  void AddPacket(AVPacket& packet);
  std::vector<CueList> TakeTracks();

 private:
  struct Track {
    CodecPointer<AVCodecContext> decoder;
    CueList cues;
  };

  static void DecodeCues(AVPacket& packet, Track& track);

  bool is_mp4_;
  std::map<int, Track> tracks_;  // By stream index.
};

// Returns the cues of each text subtitle stream of `file`.
Result<std::vector<CueList>> ReadSubtitleStreams(const InputFile& file);

}  // namespace stripecast
