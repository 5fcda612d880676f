#pragma once

#include <optional>

#include "media/demux/demuxer.h"

namespace stripecast {

struct HeaderTrack {
  [[nodiscard]] proto::TrackLabel GetLabel() const;

  const AVStream* stream = nullptr;
  Packet first_packet;                       // AC-3, ADTS AAC and others have their configuration only in their frames.
  const MovieTrack* source_track = nullptr;  // Of an MP4 or QuickTime source; it lives as long as `stream`.
  proto::TrackLabel manifest_label;
};

// Returns false if the header of a track like `codec` cannot derive from `packet`, as when a recording starts inside a
// frame. No decoder can start there either.
bool CanStartTrack(const AVCodecParameters& codec, const AVPacket& packet);

// Returns the `ftyp` and `moov` boxes, with all the signalling of their sources, for a fragmented file with `tracks`,
// which get ids from 1. They are QuickTime's if only that format has the codecs, as for PCM and ProRes. Returns nullopt
// if neither has them.
std::optional<std::string> MuxMovieHeader(std::span<const HeaderTrack> tracks);

}  // namespace stripecast
