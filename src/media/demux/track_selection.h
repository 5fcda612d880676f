#pragma once

#include <vector>

#include "media/demux/header_muxer.h"

namespace stripecast {

// What becomes of a source that needs no remuxing.
enum class SourceUse : uint8_t { kStoredUnchanged, kSplitIntoTracks };

// The main video stream and the audio streams of a rendition, and a warning for each stream that is not among them.
struct TrackSelection {
  // Returns the first video stream that is not cover art, unless `needs_video` is false, then the audio streams.
  // Reports all others, except text subtitles.
  Result<std::vector<const AVStream*>> FindMainStreams(const Demuxer& demuxer, bool needs_video = true);
  // For a file that has its own movie header. Adds a track with the id that it has there.
  void AddTrack(const AVStream& stream);
  // `tracks` starts with the main track. Removes and reports those that an MP4 file cannot hold, adds the others, and
  // has libavformat write a movie header without edit lists for them.
  Result<> AddTracksAndHeader(std::vector<HeaderTrack>& tracks);

  void ReportOmission(std::string_view subject, std::string_view reason);

  bool is_source_stored = false;        // The rendition is the unchanged source, so it has the omitted streams too.
  proto::MediaDescription description;  // Without times and subtitles.
  std::vector<std::string> warnings;
};

bool IsVideoStream(const AVStream& stream);
// Returns false also if the format is unknown.
bool IsAudioStream(const AVStream& stream);
// Returns why a stream of this type is omitted, if it is.
std::string_view GetOmissionReason(const AVStream& stream);

// Reads `demuxer` up to the first packet of each of `streams` that can start a track. Leaves `first_packet` null for a
// stream that has none.
Result<std::vector<HeaderTrack>> ReadFirstPackets(Demuxer& demuxer, const std::vector<const AVStream*>& streams);

}  // namespace stripecast
