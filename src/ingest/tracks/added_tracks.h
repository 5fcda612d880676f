#pragma once

#include <filesystem>

#include "ingest/title_client.h"
#include "media/media_description.pb.h"

namespace stripecast {

// What one file adds to a stored title.
struct AddedTracks {
  std::vector<TrackSplitterFactory> splitters;  // One for each rendition, or for audio without video.
  std::vector<proto::SubtitleTrack> subtitles;
  std::vector<std::string> warnings;
};

// Adds the file at `path`: video with its audio and subtitles, an HLS or DASH package, audio, or subtitles. Its content
// decides, and its name labels audio and subtitles, as in "dune.fr.m4a". The fields of `label` override that.
AddedFile PlanAddedFile(const std::filesystem::path& path, const std::string& title_name,
                        const proto::TrackLabel& label);

}  // namespace stripecast
