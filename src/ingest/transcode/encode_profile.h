#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace stripecast {

// The options of `ingest --encode`; see docs/encoding.md.
struct EncodeProfile {
  struct Rendition {
    uint32_t height = 0;    // The picture fits a 16:9 frame of this height, in either orientation.
    uint32_t max_kbit = 0;  // Over two GOPs.

    void VisitFields(auto& visit) {
      visit("height", height, 64, 4320);
      visit("max_kbit", max_kbit, 50, 80'000);
    }
  };

  std::vector<Rendition> renditions = {{2160, 16'000}, {1440, 9000}, {1080, 6000},
                                       {720, 3000},    {540, 1600},  {360, 700}};
  uint32_t crf = 21;
  std::string preset = "medium";
  uint32_t stereo_kbit = 128;
  uint32_t surround_kbit = 384;

  void VisitFields(auto& visit) {
    visit("renditions", renditions);
    visit("crf", crf, 1, 51);
    visit("preset", preset,
          std::array{"ultrafast", "superfast", "veryfast", "faster", "fast", "medium", "slow", "slower", "veryslow"});
    visit("stereo_kbit", stereo_kbit, 32, 512);
    visit("surround_kbit", surround_kbit, 96, 1536);
  }
};

}  // namespace stripecast
