#pragma once

#include <map>
#include <vector>

#include "media/demux/demuxer.h"
#include "media/subtitles/cue_list.h"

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
  // A cue whose text is not yet converted, because guessing its encoding needs all texts.
  struct PendingCue {
    Duration start_time{};
    Duration end_time{};
    std::string settings;
  };

  struct Track {
    CodecPointer<AVCodecContext> decoder;
    CueList cues;
    std::vector<PendingCue> pending_cues;
    std::vector<std::string> texts;  // Of `pending_cues`.
  };

  static void DecodeCues(AVPacket& packet, Track& track);

  bool is_mp4_;
  std::map<int, Track> tracks_;  // By stream index.
};

// Returns the cues of each text subtitle stream of `file`. `options` are those of Demuxer::Open.
Result<std::vector<CueList>> ReadSubtitleStreams(const InputFile& file, const std::string& options = "");

}  // namespace stripecast
