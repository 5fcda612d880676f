#pragma once

#include <string>
#include <vector>

#include "gateway/playlists/rendition.h"

// What HLS and DASH both state about a track.
namespace stripecast {

// An audio or subtitle track, as the viewer selects it.
struct TrackChoice {
  uint32_t index = 0;
  std::string name;  // Unique in its list; valid UTF-8 without control characters.
  std::string language;
  bool is_default = false;  // Set for exactly one audio track.
};

std::vector<TrackChoice> ListAudioChoices(const Presentation& presentation);
std::vector<TrackChoice> ListSubtitleChoices(const Presentation& presentation);

double GetMeanFrameRate(const RenditionMedia& media);
double GetPeakFrameRate(const RenditionMedia& media);

// One `pssh` box of the movie header.
struct ProtectionSystem {
  std::string uuid;
  std::string base64_box;
};

std::vector<ProtectionSystem> ListProtectionSystems(const RenditionMedia& media);
std::string FormatUuid(ByteSpan bytes);

// Returns a WebVTT file with all cues of `track`.
std::string WriteWebVtt(const proto::SubtitleTrack& track);

}  // namespace stripecast
