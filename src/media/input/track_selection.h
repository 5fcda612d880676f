#pragma once

#include <vector>

#include "media/input/demuxer.h"

namespace stripecast {

constexpr std::string_view kStoredButNotOffered = "is stored, but is not offered over HLS and DASH";

// The main video stream and the audio streams of a file.
struct TrackSelection {
  // Returns "<stream> <predicate>" for each omitted stream.
  [[nodiscard]] std::vector<std::string> FormatWarnings(std::string_view predicate) const;

  proto::MediaDescription description;       // Without times and subtitles.
  std::vector<int> stream_indexes;           // One for each track of `description`.
  std::vector<std::string> omitted_streams;  // Descriptions of the other streams, except text subtitles.
};

// For a file that has its own movie header. The result has none, and its track ids are those of the file.
Result<TrackSelection> SelectTracks(const Demuxer& demuxer);

// Also leaves out what an MP4 file cannot hold, and has libavformat write a movie header without edit lists for the
// rest. It reads `demuxer` up to the first packet of each stream.
Result<TrackSelection> SelectTracksAndBuildHeader(Demuxer& demuxer);

}  // namespace stripecast
