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
  bool is_default = false;       // Set for exactly one audio track.
  bool is_autoselected = false;  // Set for one track of each language: the default, or else the first.
};

std::vector<TrackChoice> ListAudioChoices(const Presentation& presentation);
std::vector<TrackChoice> ListSubtitleChoices(const Presentation& presentation);

double GetMeanFrameRate(const RenditionMedia& media);
double GetPeakFrameRate(const RenditionMedia& media);

// One `pssh` box.
struct ProtectionSystem {
  std::string uuid;
  std::string base64_box;
};

std::vector<ProtectionSystem> ListProtectionSystems(const RenditionMedia& media);
// Returns the box of the W3C's common system, which only names the key.
ProtectionSystem MakeCommonProtectionSystem(ByteSpan key_id);
std::string FormatUuid(ByteSpan bytes);

// Returns a WebVTT file with all cues of `track`.
std::string WriteWebVtt(const proto::SubtitleTrack& track);
// Returns an upper bound for the bits per second of that file in a presentation of `duration`.
uint64_t EstimateWebVttBitrate(const proto::SubtitleTrack& track, Duration duration);

}  // namespace stripecast
