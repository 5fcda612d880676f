#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "packaging/presentation.h"

// What HLS and DASH both state about a track.
namespace stripecast {

// An audio or subtitle track, as the viewer selects it.
struct TrackChoice {
  [[nodiscard]] bool HasRole(proto::TrackRole role) const { return std::ranges::count(roles, role) > 0; }

  TrackLocation location;  // For subtitles, `track` is an index in Presentation::ListSubtitles.
  std::string name;        // Unique in its list; valid UTF-8 without control characters.
  std::string language;
  std::vector<int> roles;          // Values of proto::TrackRole.
  bool is_default = false;         // Set for exactly one audio track, and for at most one subtitle track.
  bool is_chosen_default = false;  // See TrackLabel.
  bool is_autoselected = false;    // Set for one track of each language and purpose: the default, or else the first.
};

std::vector<TrackChoice> ListAudioChoices(const Presentation& presentation, std::span<const TrackLocation> tracks);
std::vector<TrackChoice> ListSubtitleChoices(const Presentation& presentation);
// Returns the embedded captions of the renditions `indexes`, by the stream id of proto::CaptionLabel.
std::map<std::string, TrackChoice> ListCaptionChoices(const Presentation& presentation,
                                                      std::span<const RenditionIndex> indexes);

// In lowest terms.
struct Ratio {
  static Ratio Reduce(uint64_t numerator, uint64_t denominator);

  uint64_t numerator = 1;
  uint64_t denominator = 1;
};

Ratio GetSampleAspectRatio(const RenditionMedia& media);
Ratio GetFrameRateRatio(const RenditionMedia& media);
double GetPeakFrameRate(const RenditionMedia& media);
// Returns whether every frame of each video segment is known to decode without another segment.
bool HasIndependentSegments(const Rendition& rendition);

// One `pssh` box.
struct ProtectionSystem {
  std::string uuid;
  std::string box;
  std::string base64_box;
  std::string data;  // The system's own, which follows the key ids.
};

// Returns the boxes that the manifest of the track's package had, then those of the header for other systems.
std::vector<ProtectionSystem> ListProtectionSystems(const RenditionMedia& media, TrackIndex track);
// Returns the box of the W3C's common system, which only names the key.
ProtectionSystem MakeCommonProtectionSystem(ByteSpan key_id);
std::string FormatUuid(ByteSpan bytes);

// Returns a WebVTT file with all cues of `track`.
std::string WriteWebVtt(const proto::SubtitleTrack& track);
// Returns an upper bound for the bits per second of that file, for any subtitle track of `presentation`.
uint64_t EstimateMaxWebVttBitrate(const Presentation& presentation);

}  // namespace stripecast
