#pragma once

#include "ingest/transcode/encode_profile.h"
#include "ingest/transcode/master.h"

namespace stripecast {

struct LadderRung {
  bool operator==(const LadderRung&) const = default;

  int width = 0;
  int height = 0;
  uint32_t max_kbit = 0;
};

// Returns the renditions for `video`, the smallest first. None is larger than the source. If the profile has a larger
// rendition, the last one has the source's size. Throws if the profile is incomplete.
std::vector<LadderRung> PlanLadder(const Master::Video& video, const EncodeProfile& profile);

// For the filter `scale`. Its default flags darken a picture by two or three levels when they change the matrix.
constexpr std::string_view kMatrixChangeFlags = "bicubic+accurate_rnd+full_chroma_int";

// Returns the filters that convert `video` to 8-bit BT.709. `size` has the scaler's options w and h.
std::string MakeColorFilters(const Master::Video& video, std::string_view size);

// The names of an encode's files in its working directory.
std::string GetRenditionFileName(size_t rung_index);
std::string GetSubtitleFileName(size_t subtitles_index);

// Returns FFmpeg's output arguments, which decode the master once and encode each audio track once. Every rendition's
// file gets all audio tracks, and has its keyframes at the same frames.
std::vector<std::string> MakeOutputArguments(const Master& master, const EncodeProfile& profile);

}  // namespace stripecast
