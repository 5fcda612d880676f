#include "gateway/playlists/track_attributes.h"

#include <absl/strings/escaping.h>
#include <unicode/locid.h>
#include <unicode/normalizer2.h>
#include <unicode/uchar.h>

#include <algorithm>
#include <cmath>
#include <numeric>

namespace stripecast {
namespace {

// Containers have ISO 639-2 codes such as "ger"; playlists need RFC 5646 tags such as "de".
std::string ConvertToLanguageTag(const std::string& language) {
  UErrorCode status = U_ZERO_ERROR;
  return language.empty() ? "" : icu::Locale::createCanonical(language.c_str()).toLanguageTag<std::string>(status);
}

// Returns `text` as valid UTF-8 in normalization form C, without what HLS and XML forbid in a quoted string.
std::string SanitizeName(const std::string& text) {
  const auto decoded = icu::UnicodeString::fromUTF8(text);
  icu::UnicodeString name;
  for (const char16_t character : std::u16string_view(decoded.getBuffer(), decoded.length())) {
    const bool is_forbidden = u_charType(character) == U_CONTROL_CHAR || character >= 0xfffe;
    name.append(is_forbidden ? u' ' : character == u'"' ? u'\'' : character);
  }
  UErrorCode status = U_ZERO_ERROR;
  // ThreadSanitizer sees the initialization of a static, but not ICU's own synchronization.
  static const icu::Normalizer2& normalizer = *icu::Normalizer2::getNFCInstance(status);
  std::string sanitized;
  return normalizer.normalize(name, status).toUTF8String(sanitized);
}

void AppendChoice(uint32_t index, const proto::TrackLabel& label, std::vector<TrackChoice>& choices) {
  std::string name = SanitizeName(label.name());
  if (name.empty()) name = label.language().empty() ? fmt::format("Track {}", choices.size() + 1) : label.language();
  while (std::ranges::count(choices, name, &TrackChoice::name) > 0) name += fmt::format(" {}", choices.size() + 1);
  const std::string language = ConvertToLanguageTag(label.language());
  const bool is_first_of_language = std::ranges::count(choices, language, &TrackChoice::language) == 0;
  choices.push_back({.index = index, .name = name, .language = language, .is_autoselected = is_first_of_language});
}

ProtectionSystem DescribeProtectionSystem(const Box& box) {
  return {FormatUuid(ByteReader(box.payload).SkipBytes(4).ReadBytes(16)),
          absl::Base64Escape(std::string(AsText(box.bytes)))};
}

std::string FormatCueTime(int64_t time_us) {
  const int64_t time_ms = time_us / 1000;
  return fmt::format("{:02}:{:02}:{:02}.{:03}", time_ms / 3'600'000, time_ms / 60'000 % 60, time_ms / 1000 % 60,
                     time_ms % 1000);
}

}  // namespace

std::vector<TrackChoice> ListAudioChoices(const Presentation& presentation) {
  const RenditionMedia& media = *presentation.GetAudioRendition().media;
  std::vector<TrackChoice> choices;
  for (TrackIndex track = kVideoTrack + 1; track < media.track_count(); ++track) {
    AppendChoice(track, media.GetTrack(track).label(), choices);
  }
  const auto is_source_default = [&](const TrackChoice& choice) {
    return media.GetTrack(choice.index).label().is_default();
  };
  const auto default_choice = std::ranges::max_element(choices, {}, is_source_default);
  for (TrackChoice& choice : choices) {
    choice.is_default = choice.index == default_choice->index;
    if (choice.language == default_choice->language) choice.is_autoselected = choice.is_default;
  }
  return choices;
}

std::vector<TrackChoice> ListSubtitleChoices(const Presentation& presentation) {
  std::vector<TrackChoice> choices;
  for (const proto::SubtitleTrack& track : presentation.GetSubtitleSource().subtitles()) {
    AppendChoice(choices.size(), track.label(), choices);
  }
  return choices;
}

double GetMeanFrameRate(const RenditionMedia& media) {
  const proto::MediaTrack& track = media.GetTrack(kVideoTrack);
  const auto& counts = track.sample_counts();
  const auto first_unit = std::ranges::find_if(counts, [](uint32_t count) { return count > 0; }) - counts.begin();
  const int64_t ticks =
      std::max<int64_t>(1, track.end_decode_time() - track.decode_times(static_cast<int>(first_unit)));
  return std::accumulate(counts.begin(), counts.end(), 0.0) * media.GetMovieTrack(kVideoTrack).timescale /
         static_cast<double>(ticks);
}

double GetPeakFrameRate(const RenditionMedia& media) {
  const proto::MediaTrack& track = media.GetTrack(kVideoTrack);
  const double timescale = media.GetMovieTrack(kVideoTrack).timescale;
  double peak_rate = GetMeanFrameRate(media);
  for (int unit = 0; unit + 1 < track.sample_counts_size(); ++unit) {
    const double seconds = static_cast<double>(track.decode_times(unit + 1) - track.decode_times(unit)) / timescale;
    // A unit that has less than a frame more than expected differs only by the rounding of timestamps.
    if (seconds > 0 && track.sample_counts(unit) > peak_rate * seconds + 1)
      peak_rate = track.sample_counts(unit) / seconds;
  }
  return peak_rate;
}

std::vector<ProtectionSystem> ListProtectionSystems(const RenditionMedia& media) {
  std::vector<ProtectionSystem> systems;
  for (const Box& box : ParseBoxes(FindBox(AsBytes(media.description().movie_header()), {"moov"}))) {
    if (box.type == "pssh") systems.push_back(DescribeProtectionSystem(box));
  }
  return systems;
}

ProtectionSystem MakeCommonProtectionSystem(ByteSpan key_id) {
  BoxWriter writer;
  writer.BeginFullBox("pssh", 1, 0);
  writer.WriteBytes(AsBytes(absl::HexStringToBytes("1077efecc0b24d02ace33c1e52e2fb4b")));
  writer.WriteInteger(1, 4);  // The key count.
  writer.WriteBytes(key_id);
  writer.WriteInteger(0, 4);  // The size of the system's own data.
  writer.EndBox();
  return DescribeProtectionSystem(ParseBoxes(AsBytes(writer.bytes())).front());
}

std::string FormatUuid(ByteSpan bytes) {
  ByteReader reader(bytes);
  std::string text;
  for (const size_t size : {4, 2, 2, 2, 6}) text += fmt::format("-{:0{}x}", reader.ReadInteger(size), 2 * size);
  return text.substr(1);
}

std::string WriteWebVtt(const proto::SubtitleTrack& track) {
  std::string text = "WEBVTT\n";
  for (const proto::SubtitleCue& cue : track.cues()) {
    if (cue.end_us() / 1000 <= cue.start_us() / 1000) continue;  // WebVTT forbids it.
    text += fmt::format("\n{} --> {}\n{}\n", FormatCueTime(cue.start_us()), FormatCueTime(cue.end_us()), cue.text());
  }
  return text;
}

uint64_t EstimateWebVttBitrate(const proto::SubtitleTrack& track, Duration duration) {
  constexpr size_t kMaxHeaderSize = 34;  // Of the file, and of a cue.
  size_t size = kMaxHeaderSize;
  for (const proto::SubtitleCue& cue : track.cues()) size += kMaxHeaderSize + cue.text().size();
  return static_cast<uint64_t>(std::ceil(8.0 * static_cast<double>(size) / ToSeconds(std::max(duration, 1us))));
}

}  // namespace stripecast
