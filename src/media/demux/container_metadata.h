#pragma once

#include "media/demux/demuxer.h"

// What MP4, QuickTime and Matroska headers state about their tracks and libavformat 5.1 does not read. A header that is
// corrupt adds nothing; the checks in media/validation report it.
namespace stripecast {

// Returns the `moov` box of the MP4 or QuickTime `file` without its samples, or an empty string.
std::string ReadMovieHeader(const InputFile& file);

// Sets the title, the full language tag and the dispositions of `stream`, which is `track`.
void AddMovieTrackMetadata(const MovieTrack& track, AVStream& stream);

// The metadata key of a Matroska stream whose container crops its pictures.
constexpr const char* kPixelCropKey = "pixel_crop";

// Sets the full language tags, the rotation and kPixelCropKey of `streams`, which are all those of the Matroska or WebM
// `file`.
void AddMatroskaMetadata(const InputFile& file, std::span<AVStream*> streams);

// Makes the handler name of each audio or subtitle stream its title if it has none, unless the name is a muxer's
// default. Matroska files that were remuxed from MP4 have handler names too.
void AddTitlesFromHandlerNames(std::span<AVStream*> streams);

}  // namespace stripecast
