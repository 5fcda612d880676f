#include "packaging/track_attributes.h"

#include <absl/strings/escaping.h>
#include <unicode/locid.h>
#include <unicode/normalizer2.h>
#include <unicode/uchar.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>
#include <set>
#include <utility>

#include "media/mp4/sample_entry.h"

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

// Players list a track by its name alone.
std::string MakeDefaultName(const proto::TrackLabel& label, size_t track_number) {
  static const std::map<int, std::string_view> kRoleWords = {{proto::TRACK_ROLE_FORCED, "forced"},
                                                             {proto::TRACK_ROLE_HEARING_IMPAIRED, "SDH"},
                                                             {proto::TRACK_ROLE_VISUALLY_IMPAIRED, "description"},
                                                             {proto::TRACK_ROLE_COMMENTARY, "commentary"}};
  std::string name = label.language().empty() ? fmt::format("Track {}", track_number) : label.language();
  for (const int role : label.roles()) {
    if (kRoleWords.contains(role)) name += fmt::format(" ({})", kRoleWords.at(role));
  }
  return name;
}

void AppendChoice(TrackLocation location, const proto::TrackLabel& label, std::vector<TrackChoice>& choices) {
  std::string name = SanitizeName(label.name());
  if (name.empty()) name = MakeDefaultName(label, choices.size() + 1);
  while (std::ranges::count(choices, name, &TrackChoice::name) > 0) name += fmt::format(" {}", choices.size() + 1);
  choices.push_back({.location = location,
                     .name = name,
                     .language = ConvertToLanguageTag(label.language()),
                     .roles = {label.roles().begin(), label.roles().end()},
                     .is_default = label.is_default(),
                     .is_chosen_default = label.is_chosen_default()});
}

// A player selects by language and accessibility preferences, and never selects a commentary by itself.
void MarkAutoselected(std::vector<TrackChoice>& choices) {
  std::set<std::tuple<std::string, bool, bool, bool>> purposes;
  const auto add_purpose = [&](const TrackChoice& choice) {
    return purposes
        .emplace(choice.language, choice.HasRole(proto::TRACK_ROLE_FORCED),
                 choice.HasRole(proto::TRACK_ROLE_HEARING_IMPAIRED),
                 choice.HasRole(proto::TRACK_ROLE_VISUALLY_IMPAIRED))
        .second;
  };
  for (TrackChoice& choice : choices) choice.is_autoselected = choice.is_default && add_purpose(choice);
  for (TrackChoice& choice : choices) {
    choice.is_autoselected |= !choice.HasRole(proto::TRACK_ROLE_COMMENTARY) && add_purpose(choice);
  }
}

// Gives the default to the user's latest choice, if there is one.
void MarkChosenDefault(std::vector<TrackChoice>& choices) {
  const auto chosen = std::ranges::find(choices.rbegin(), choices.rend(), true, &TrackChoice::is_chosen_default);
  if (chosen == choices.rend()) return;
  for (TrackChoice& choice : choices) choice.is_default = &choice == &*chosen;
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

ProtectionSystem DescribeProtectionSystem(const Box& box) {
  ByteReader reader(box.payload);
  const bool has_key_ids = reader.ReadInteger(1) > 0;
  const std::string bytes(AsText(box.bytes));
  ProtectionSystem system{FormatUuid(reader.SkipBytes(3).ReadBytes(16)), bytes, absl::Base64Escape(bytes)};
  if (has_key_ids) reader.SkipBytes(size_t{16} * reader.ReadUint32());
  system.data = AsText(reader.ReadBytes(reader.ReadUint32()));
  return system;
}

std::string FormatCueTime(int64_t time_us) {
  const int64_t time_ms = time_us / 1000;
  return fmt::format("{:02}:{:02}:{:02}.{:03}", time_ms / 3'600'000, time_ms / 60'000 % 60, time_ms / 1000 % 60,
                     time_ms % 1000);
}

}  // namespace

std::vector<TrackChoice> ListAudioChoices(const Presentation& presentation, std::span<const TrackLocation> tracks) {
  std::vector<TrackChoice> choices;
  for (const TrackLocation& location : tracks) {
    proto::TrackLabel label = presentation.GetMedia(location.rendition).GetTrack(location.track).label();
    auto& roles = *label.mutable_roles();
    roles.erase(std::ranges::remove(roles, proto::TRACK_ROLE_FORCED).begin(), roles.end());
    AppendChoice(location, label, choices);
  }
  MarkChosenDefault(choices);
  const auto default_choice = std::ranges::max_element(choices, {}, [](const TrackChoice& choice) {
    return std::pair(choice.is_default, !choice.HasRole(proto::TRACK_ROLE_COMMENTARY) &&
                                            !choice.HasRole(proto::TRACK_ROLE_VISUALLY_IMPAIRED));
  });
  for (TrackChoice& choice : choices) choice.is_default = &choice == &*default_choice;
  MarkAutoselected(choices);
  return choices;
}

std::vector<TrackChoice> ListSubtitleChoices(const Presentation& presentation) {
  std::vector<TrackChoice> choices;
  for (const proto::SubtitleTrack* track : presentation.ListSubtitles()) {
    AppendChoice({.track = static_cast<TrackIndex>(choices.size())}, track->label(), choices);
  }
  MarkChosenDefault(choices);
  // Matroska sets the flag unless a muxer clears it, so it means nothing if several tracks have it.
  const bool has_one_default = std::ranges::count(choices, true, &TrackChoice::is_default) == 1;
  for (TrackChoice& choice : choices) choice.is_default &= has_one_default;
  MarkAutoselected(choices);
  return choices;
}

std::map<std::string, TrackChoice> ListCaptionChoices(const Presentation& presentation,
                                                      std::span<const RenditionIndex> indexes) {
  std::map<std::string, proto::TrackLabel> labels;
  for (const RenditionIndex index : indexes) {
    const RenditionMedia& media = presentation.GetMedia(index);
    const proto::FrameProperties& frames = media.GetTrack(kVideoTrack).frame_properties();
    for (const uint32_t channel : frames.cea608_channels()) labels.try_emplace(fmt::format("CC{}", channel));
    for (const uint32_t service : frames.cea708_services()) labels.try_emplace(fmt::format("SERVICE{}", service));
    for (const proto::CaptionLabel& caption : media.description().caption_labels()) {
      if (labels.contains(caption.stream_id())) labels[caption.stream_id()] = caption.label();
    }
  }
  std::vector<TrackChoice> choices;
  for (bool has_default = false; auto& [stream_id, label] : labels) {
    if (label.name().empty()) label.set_name(stream_id);
    label.set_is_default(label.is_default() && !std::exchange(has_default, true));
    AppendChoice({}, label, choices);
    std::erase(choices.back().roles, proto::TRACK_ROLE_FORCED);
  }
  MarkAutoselected(choices);
  std::map<std::string, TrackChoice> choices_by_id;
  for (auto choice = choices.begin(); const auto& entry : labels) choices_by_id[entry.first] = std::move(*choice++);
  return choices_by_id;
}

Ratio Ratio::Reduce(uint64_t numerator, uint64_t denominator) {
  if (numerator == 0 || denominator == 0) return {};
  const uint64_t divisor = std::gcd(numerator, denominator);
  return {numerator / divisor, denominator / divisor};
}

Ratio GetSampleAspectRatio(const RenditionMedia& media) {
  const uint64_t spacings = ByteReader(FindEntryBox(media.GetMovieTrack(kVideoTrack), "pasp")).ReadInteger(8);
  return Ratio::Reduce(spacings >> 32, spacings & UINT32_MAX);
}

Ratio GetFrameRateRatio(const RenditionMedia& media) {
  constexpr double kRoundingError = 4e-4;  // Relative; less than half of that between 24 and 24000/1001.
  const double rate = GetMeanFrameRate(media);
  for (const int denominator : {1000, 1001}) {
    const int64_t numerator = 1000 * std::lround(rate * denominator / 1000);
    if (std::abs(static_cast<double>(numerator) / denominator - rate) < kRoundingError * rate) {
      return Ratio::Reduce(numerator, denominator);
    }
  }
  return Ratio::Reduce(std::lround(rate * 1000), 1000);
}

bool HasIndependentSegments(const Rendition& rendition) {
  const proto::MediaTrack& video = rendition.media->GetTrack(kVideoTrack);
  return video.has_frame_properties() && !video.frame_properties().has_leading_frames() &&
         std::ranges::all_of(rendition.tracks[kVideoTrack].segments, [&](const Segment& segment) {
           return rendition.timeline.StartsOnKeyframe(segment.first_unit);
         });
}

double GetPeakFrameRate(const RenditionMedia& media) {
  const proto::MediaTrack& track = media.GetTrack(kVideoTrack);
  const double timescale = media.GetMovieTrack(kVideoTrack).timescale;
  const Ratio mean_rate = GetFrameRateRatio(media);
  double peak_rate = static_cast<double>(mean_rate.numerator) / static_cast<double>(mean_rate.denominator);
  for (int unit = 0; unit + 1 < track.sample_counts_size(); ++unit) {
    const double seconds = static_cast<double>(track.decode_times(unit + 1) - track.decode_times(unit)) / timescale;
    // A unit that has less than a frame more than expected differs only by the rounding of timestamps.
    if (seconds > 0 && track.sample_counts(unit) > peak_rate * seconds + 1)
      peak_rate = track.sample_counts(unit) / seconds;
  }
  return peak_rate;
}

std::vector<ProtectionSystem> ListProtectionSystems(const RenditionMedia& media, TrackIndex track) {
  std::vector<ProtectionSystem> systems;
  for (const proto::KeySystem& system : media.GetTrack(track).key_systems())
    std::ranges::transform(ParseBoxes(AsBytes(system.pssh())), std::back_inserter(systems), DescribeProtectionSystem);
  const size_t manifest_count = systems.size();
  for (const Box& box : ParseBoxes(FindBox(AsBytes(media.description().movie_header()), {"moov"}))) {
    if (box.type != "pssh") continue;
    ProtectionSystem system = DescribeProtectionSystem(box);
    if (std::ranges::count(std::span(systems).first(manifest_count), system.uuid, &ProtectionSystem::uuid) == 0)
      systems.push_back(std::move(system));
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
    text += fmt::format("\n{} --> {}{}{}\n{}\n", FormatCueTime(cue.start_us()), FormatCueTime(cue.end_us()),
                        cue.settings().empty() ? "" : " ", cue.settings(), cue.text());
  }
  return text;
}

uint64_t EstimateMaxWebVttBitrate(const Presentation& presentation) {
  constexpr size_t kMaxHeaderSize = 34;  // Of the file, and of a cue.
  constexpr size_t kMaxExpansion = 4;    // Of a serialized cue, whose times take at least 9 bytes after its first 2 s.
  size_t max_size = 0;
  for (const proto::SubtitleTrack* track : presentation.ListSubtitles()) {
    size_t size = kMaxHeaderSize;
    for (const proto::SubtitleCue& cue : track->cues())
      size += kMaxHeaderSize + cue.settings().size() + cue.text().size();
    max_size = std::max(max_size, size);
  }
  for (const StoredSubtitles& subtitles : presentation.stored_subtitles)
    max_size = std::max(max_size, kMaxHeaderSize + (kMaxExpansion * subtitles.length));
  return static_cast<uint64_t>(
      std::ceil(8.0 * static_cast<double>(max_size) / ToSeconds(std::max(presentation.GetDuration(), 1us))));
}

}  // namespace stripecast
