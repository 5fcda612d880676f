#include "ingest/tracks/added_tracks.h"

#include <absl/strings/ascii.h>

#include "base/quote.h"
#include "media/demux/package/package.h"
#include "media/demux/package/sidecar_label.h"
#include "media/demux/part_demuxer.h"
#include "media/demux/track_selection.h"
#include "media/subtitles/subtitle_file.h"
#include "media/track_roles.h"
#include "media/tracks/track_splitter.h"

namespace stripecast {
namespace {

// Returns nullopt if `input` has neither video nor audio.
Result<std::optional<MainTrack>> FindMainTrack(const TrackInput& input) {
  const Result<std::unique_ptr<Demuxer>> demuxer = OpenDemuxer(input.parts.front());
  if (!demuxer) return ForwardError(demuxer);
  const auto has_stream = [&](auto is_match) {
    return std::ranges::any_of((*demuxer)->streams(), [&](const AVStream* stream) { return is_match(*stream); });
  };
  if (has_stream(IsVideoStream)) return MainTrack::kVideo;
  return has_stream(IsAudioStream) ? std::optional(MainTrack::kAudio) : std::nullopt;
}

// Subtitles have no duration, and may end long before their film. Those that mostly follow it belong to another.
Result<> CheckCueTimes(const proto::SubtitleTrack& track, Duration end_time, std::vector<std::string>& warnings) {
  const auto count_later = [&](Duration time) {
    return std::ranges::count_if(track.cues(), [&](const auto& cue) { return Duration(cue.start_us()) >= time; });
  };
  const Duration tolerance = std::max<Duration>(1s, end_time / 100);
  if (const auto count = count_later(end_time + tolerance); count > track.cues_size() / 100) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "its cues have a duration of {:.1f} s, but the title has {:.1f} s, so {} of {} would never be "
                     "shown; check that it is of the same cut and frame rate",
                     ToSeconds(Duration(track.cues().rbegin()->end_us())), ToSeconds(end_time), count,
                     track.cues_size());
  }
  if (const auto count = count_later(end_time); count > 0)
    warnings.push_back(
        fmt::format("{} of its {} cues are never shown: they follow the last frame", count, track.cues_size()));
  return {};
}

Result<> AddSubtitles(std::vector<CueList> lists, const BaseTimes& base, AddedTracks& added) {
  added.subtitles = FinishCueLists(std::move(lists), added.warnings);
  if (added.subtitles.empty()) return MakeError(ErrorCode::kInvalidArgument, "it has no valid cue with text");
  for (const proto::SubtitleTrack& track : added.subtitles) {
    if (track.ByteSizeLong() > kMaxSubtitleSize)
      return MakeError(ErrorCode::kInvalidArgument, "it has more than {} MiB of cues", kMaxSubtitleSize >> 20);
    if (auto checked = CheckCueTimes(track, base.unit_times.back(), added.warnings); !checked) return checked;
  }
  return {};
}

void AddTiles(const Package& package, const BaseTimes& base, AddedTracks& added) {
  if (!package.tiles) return;
  Result<AuxiliaryTrack> track = ReadPackageTiles(*package.tiles, base.unit_times.back());
  if (!track) return added.warnings.push_back(package.tiles->name + " is left out: " + track.error().message);
  added.auxiliary_tracks.push_back(std::move(*track));
}

Result<AddedTracks> OpenTracks(const std::filesystem::path& path, const std::string& title_name,
                               const proto::TrackLabel& label, const BaseTimes& base) {
  if (const Result<InputFile> file = InputFile::Open(path); !file) return ForwardError(file);
  const bool is_manifest =
      std::ranges::count(std::array{".m3u", ".m3u8", ".mpd"}, absl::AsciiStrToLower(path.extension().string())) > 0;
  Package package = (is_manifest ? ReadPackage(path) : std::nullopt)
                        .value_or(Package{.renditions = {{.streams = {TrackInput::ForFile(path)}}}});
  if (!package.validity) return ForwardError(package.validity);
  AddedTracks added{.warnings = package.warnings};
  AddTiles(package, base, added);
  TrackInput& input = package.renditions.front().streams.front();
  const Result<std::optional<MainTrack>> main_track = FindMainTrack(input);
  const bool has_video = main_track && *main_track == MainTrack::kVideo;

  const auto [name_label, is_ambiguous] = ParseTrailingLabel(path.stem(), {&title_name, 1});
  // The name of a file with audio is more often a description, such as "dub" or "final", than one for its track.
  if (!has_video && (!name_label.language().empty() || !main_track || !*main_track))
    OverrideLabel(name_label, input.label);
  if (!has_video && is_ambiguous && label.language().empty()) {
    added.warnings.push_back(
        fmt::format("it gets the language {} from a word of its name; if that is wrong, remove the "
                    "track and add it with --language",
                    QuoteText(name_label.language())));
  }
  const bool is_default = input.label.is_default() || label.is_default();
  OverrideLabel(label, input.label);
  input.label.set_is_default(is_default);
  input.label.set_is_chosen_default(label.is_default());

  if (!main_track || !*main_track) {
    if (input.is_packaged) return MakeError(ErrorCode::kInvalidArgument, "the playlist has no video or audio");
    Result<std::vector<CueList>> lists = ReadAddedSubtitles(input, base.frame_rate);
    if (!lists) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "its format is unknown or it is corrupt; as video or audio: {}; as subtitles: {}",
                       main_track ? "it has no such stream" : main_track.error().message, lists.error().message);
    }
    if (const Result<> read = AddSubtitles(std::move(*lists), base, added); !read) return ForwardError(read);
    return added;
  }
  // Muxers mark a file's only audio as its default, which must not make it the title's. Any label overrides that flag.
  if (!has_video && input.label.language().empty()) input.label.set_language("und");
  package.renditions.front().main_track = **main_track;
  const auto timeline = std::make_shared<TitleTimeline>(std::vector(1, package.renditions), base);
  for (size_t index = 0; index < timeline->rendition_count(); ++index)
    added.splitters.emplace_back([timeline, index] { return TrackSplitter::OpenInput(timeline, index); });
  return added;
}

}  // namespace

AddedFile PlanAddedFile(const std::filesystem::path& path, const std::string& title_name,
                        const proto::TrackLabel& label) {
  return {path.string(), std::bind_front(OpenTracks, path, title_name, label)};
}

AddedFile PlanAddedDescription(const std::string& name, const proto::MediaDescription& description) {
  return {name, [description](const BaseTimes& base) -> Result<AddedTracks> {
            AuxiliaryTrack track = AuxiliaryTrack::FromDescription(description, base.unit_times.back());
            if (description.has_chapter_list()) {
              const Result<> fitted = FitChapters(base.unit_times.back(), *track.description.mutable_chapter_list());
              if (!fitted) return ForwardError(fitted);
            }
            return AddedTracks{.auxiliary_tracks = {std::move(track)}};
          }};
}

AddedFile PlanAddedTiles(const std::filesystem::path& path) {
  return {path.string(), [path](const BaseTimes& base) -> Result<AddedTracks> {
            AddedTracks added;
            AddTiles(ReadPackage(path).value_or(Package()), base, added);
            return added;
          }};
}

}  // namespace stripecast
