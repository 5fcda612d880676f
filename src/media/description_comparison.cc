#include "media/description_comparison.h"

#include <algorithm>

#include "media/rendition_media.h"

namespace stripecast {
namespace {

// Another version of ingest may round times differently. This is less than any audio frame of a package.
constexpr Duration kMaxTimeError = 10ms;

bool AreNear(Duration first, Duration second) { return std::chrono::abs(first - second) <= kMaxTimeError; }

bool AreEqual(const proto::TrackLabel& first, const proto::TrackLabel& second) {
  return first.SerializeAsString() == second.SerializeAsString();
}

// Returns the presentation times of the start and the end of a track.
std::pair<Duration, Duration> GetTrackBounds(const RenditionMedia& media, TrackIndex index) {
  const proto::MediaTrack& track = media.GetTrack(index);
  const auto convert = [&](int64_t ticks) {
    return ConvertTicksToDuration(ticks + track.presentation_offset(), media.GetMovieTrack(index).timescale);
  };
  const auto first_count = std::ranges::find_if(track.sample_counts(), [](uint32_t count) { return count > 0; });
  const auto first_unit = static_cast<int>(first_count - track.sample_counts().begin());
  return {convert(track.decode_times(first_unit)), convert(track.end_decode_time())};
}

bool HasSubtitles(const RenditionMedia& media, const proto::SubtitleTrack& saved) {
  bool has_source = false;
  for (const proto::SubtitleTrack& track : media.description().subtitles()) {
    if (track.source_sha256() != saved.source_sha256()) continue;
    has_source = true;
    const auto get_start = [](const proto::SubtitleCue& cue) { return Duration(cue.start_us()); };
    if (AreEqual(track.label(), saved.label()) &&
        std::ranges::equal(track.cues(), saved.cues(), AreNear, get_start, get_start))
      return true;
  }
  return !has_source;
}

Result<std::unique_ptr<const RenditionMedia>> ParseDescription(const std::string& bytes) {
  proto::MediaDescription description;
  description.ParseFromString(bytes);
  return RenditionMedia::Parse(bytes, description.unit_offsets_size());
}

}  // namespace

Result<bool> HasSavedLabelsAndTimes(UnitSource& source, const std::string& saved) {
  while (true) {
    const Result<std::optional<SourceUnit>> unit = source.ReadUnit();
    if (!unit) return ForwardError(unit);
    if (!*unit) break;
  }
  const auto parsed = ParseDescription(source.GetSummary().media_description);
  const auto parsed_saved = parsed ? ParseDescription(saved) : ForwardError(parsed);
  if (!parsed_saved) return ForwardError(parsed_saved);
  const RenditionMedia& media = **parsed;
  const RenditionMedia& saved_media = **parsed_saved;
  if (media.track_count() != saved_media.track_count()) return false;
  for (TrackIndex index = 0; index < media.track_count(); ++index) {
    const auto [start, end] = GetTrackBounds(media, index);
    const auto [saved_start, saved_end] = GetTrackBounds(saved_media, index);
    if (!AreNear(start, saved_start) || !AreNear(end, saved_end) ||
        !AreEqual(media.GetTrack(index).label(), saved_media.GetTrack(index).label())) {
      return false;
    }
  }
  return std::ranges::all_of(saved_media.description().subtitles(), std::bind_front(HasSubtitles, std::cref(media)));
}

}  // namespace stripecast
