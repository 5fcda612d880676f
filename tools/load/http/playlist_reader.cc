#include "tools/load/http/playlist_reader.h"

#include <algorithm>
#include <boost/url.hpp>
#include <charconv>
#include <ranges>

#include "base/quote.h"

namespace stripecast {
namespace {

constexpr double kMaxSegmentTimeErrorSeconds = 0.05;

// Returns the lines that are not empty.
std::vector<std::string_view> SplitLines(std::string_view text) {
  std::vector<std::string_view> lines;
  for (const auto range : std::views::split(text, '\n')) {
    std::string_view line(range);
    if (line.ends_with('\r')) line.remove_suffix(1);
    if (!line.empty()) lines.push_back(line);
  }
  return lines;
}

// Returns the value of the attribute `name` of `tag` without its quotes, or an empty string.
std::string_view GetAttribute(std::string_view tag, std::string_view name) {
  for (size_t separator = tag.find(':'); separator != std::string_view::npos;) {
    tag.remove_prefix(separator + 1);
    const std::string_view key = tag.substr(0, tag.find('='));
    tag.remove_prefix(std::min(tag.size(), key.size() + 1));
    const bool is_quoted = tag.starts_with('"');
    const std::string_view value = is_quoted ? tag.substr(1, tag.find('"', 1) - 1) : tag.substr(0, tag.find(','));
    if (key == name) return value;
    separator = tag.find(',', value.size() + (is_quoted ? 2 : 0));
  }
  return {};
}

// Returns the number at the start of `text`, or 0.
template <typename Number>
Number ParseNumber(std::string_view text) {
  Number number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

Result<> AddTrack(std::optional<GeneratedTrack> track, std::string_view tag, const Result<std::string>& playlist_target,
                  std::vector<ListedTrack>& tracks) {
  if (!track) return MakeError(ErrorCode::kDataLoss, "the title has no track for {}", tag);
  if (!playlist_target) return ForwardError(playlist_target);
  if (std::ranges::count(tracks, *track, &ListedTrack::track) > 0) return {};
  tracks.insert(std::ranges::upper_bound(tracks, *track, {}, &ListedTrack::track),
                {*track, *playlist_target, ParseNumber<uint64_t>(GetAttribute(tag, "BANDWIDTH"))});
  return {};
}

}  // namespace

Result<MasterPlaylist> ParseMasterPlaylist(std::string_view text, std::string_view target, const TrackLayout& layout) {
  MasterPlaylist playlist;
  std::string_view variant_tag;
  for (const std::string_view line : SplitLines(text)) {
    Result<> added;
    if (line.starts_with("#EXT-X-STREAM-INF:")) {
      variant_tag = line;
    } else if (line.starts_with("#EXT-X-MEDIA:") && GetAttribute(line, "TYPE") == "AUDIO") {
      added = AddTrack(layout.FindAudioTrack(GetAttribute(line, "LANGUAGE")), line,
                       ResolveTarget(target, GetAttribute(line, "URI")), playlist.audio_tracks);
    } else if (!line.starts_with('#')) {
      added = AddTrack(layout.FindRendition(ParseNumber<uint32_t>(GetAttribute(variant_tag, "RESOLUTION"))),
                       variant_tag, ResolveTarget(target, line), playlist.variants);
    }
    if (!added) return ForwardError(added);
  }
  if (playlist.variants.empty() || playlist.audio_tracks.size() != layout.audio_track_count) {
    return MakeError(ErrorCode::kDataLoss, "the master playlist has {} variants and {} of the {} audio tracks",
                     playlist.variants.size(), playlist.audio_tracks.size(), layout.audio_track_count);
  }
  return playlist;
}

Result<MediaPlaylist> ParseMediaPlaylist(std::string_view text, UnitIndex unit_count) {
  constexpr std::string_view kDurationTag = "#EXTINF:";
  MediaPlaylist playlist;
  double end_s = 0;
  bool has_end = false;
  for (const std::string_view line : SplitLines(text)) {
    has_end |= line == "#EXT-X-ENDLIST";
    if (line.starts_with("#EXT-X-MAP:")) playlist.init_uri = GetAttribute(line, "URI");
    if (line.starts_with(kDurationTag)) end_s += ParseNumber<double>(line.substr(kDurationTag.size()));
    if (line.starts_with('#')) continue;
    playlist.segment_uris.emplace_back(line);
    const double expected_s = ToSeconds(std::ssize(playlist.segment_uris) * kGeneratedUnitDuration);
    if (std::abs(end_s - expected_s) <= kMaxSegmentTimeErrorSeconds) continue;
    return MakeError(ErrorCode::kDataLoss, "the segment {} ends at {} s, expected {} s", line, end_s, expected_s);
  }
  if (playlist.init_uri.empty() || !has_end) {
    return MakeError(ErrorCode::kDataLoss, "a media playlist lacks EXT-X-MAP or EXT-X-ENDLIST");
  }
  if (playlist.segment_uris.size() != unit_count) {
    return MakeError(ErrorCode::kDataLoss, "a media playlist has {} segments, expected {}",
                     playlist.segment_uris.size(), unit_count);
  }
  return playlist;
}

Result<std::string> ResolveTarget(std::string_view base_target, std::string_view uri) {
  const std::string base_text = "http://server" + std::string(base_target);
  const auto base = boost::urls::parse_uri(base_text);
  const auto reference = boost::urls::parse_relative_ref({uri.data(), uri.size()});
  boost::urls::url url;
  if (uri.empty() || !base || !reference || reference->has_authority() || !resolve(*base, *reference, url)) {
    return MakeError(ErrorCode::kDataLoss, "{} is not a URI relative to {}", QuoteText(uri), QuoteText(base_target));
  }
  return std::string(url.encoded_target().data(), url.encoded_target().size());
}

}  // namespace stripecast
