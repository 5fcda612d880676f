#pragma once

#include <filesystem>

#include "ingest/title_client.h"
#include "media/tracks/auxiliary_track.h"

namespace stripecast {

// What one file adds to a stored title.
struct AddedTracks {
  std::vector<TrackSplitterFactory> splitters;  // One for each rendition, or for audio without video.
  std::vector<proto::SubtitleTrack> subtitles;
  std::vector<std::string> warnings;
  std::vector<AuxiliaryTrack> auxiliary_tracks;
};

// Adds the file at `path`: video with its audio and subtitles, an HLS or DASH package, audio, or subtitles. Its content
// decides, and its name labels audio and subtitles, as in "dune.fr.m4a". The fields of `label` override that.
AddedFile PlanAddedFile(const std::filesystem::path& path, const std::string& title_name,
                        const proto::TrackLabel& label);

// Adds the result of ReadChapters, ReadPoster or ReadMetadata for the file `name`.
AddedFile PlanAddedDescription(const std::string& name, const proto::MediaDescription& description);
// Adds only the thumbnails of the package at `path`. Their faults are warnings.
AddedFile PlanAddedTiles(const std::filesystem::path& path);

}  // namespace stripecast
