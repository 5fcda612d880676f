#include "media/codecs/browser_support.h"

#include "media/codecs/bit_reader.h"
#include "media/mp4/sample_entry.h"

namespace stripecast {
namespace {

bool HasCustomAacLayout(const MovieTrack& track) {
  constexpr uint32_t kEscapedObjectType = 31;
  constexpr uint32_t kEscapedFrequencyIndex = 15;
  const ByteSpan configuration = ParseMpeg4Configuration(FindEntryBox(track, "esds")).decoder_info;
  BitReader reader(configuration);
  if (reader.ReadBits(5) == kEscapedObjectType) return false;
  if (reader.ReadBits(4) == kEscapedFrequencyIndex) reader.SkipBits(24);
  return !configuration.empty() && reader.ReadBits(4) == 0;
}

}  // namespace

std::optional<std::string> DescribeBrowserLimit(const proto::MediaTrack& track, const MovieTrack& movie_track) {
  constexpr std::string_view kBrowserCodecs[] = {"h264", "hevc", "av1",  "vp9",  "aac", "ac3",
                                                 "eac3", "mp3",  "opus", "flac", "alac"};
  if (std::ranges::count(kBrowserCodecs, track.codec_name()) == 0) {
    return fmt::format(
        "is saved, but no browser plays this codec over HLS or DASH; for browsers, encode it again, as {} for example",
        movie_track.is_video() ? "H.264" : "AAC");
  }
  if (track.codec_name() == "aac" && HasCustomAacLayout(movie_track)) {
    return "is saved, but Chromium cannot play its custom channel layout; for that browser, encode it again with a "
           "standard layout, as with FFmpeg's -af aformat=channel_layouts=5.1";
  }
  return std::nullopt;
}

}  // namespace stripecast
