// Runs the media stage of an ingest without a cluster.
//
//   split-tracks read SOURCE...     Reads the renditions of one title as interleaved units, and discards them.
//   split-tracks split SOURCE...    Likewise as tracks.
//   split-tracks write SOURCE...    Writes RENDITION-TRACK.mp4 and RENDITION-export.mp4 to the working directory.
//   split-tracks convert SOURCE...  Likewise, from the interleaved units and their media description.
//
// The last two hold a rendition in memory, omit audio that an earlier rendition has, and print a line of JSON for each.

#include <fmt/ranges.h>

#include <fstream>

#include "media/demux/package/package.h"
#include "media/rendition_media.h"
#include "media/tracks/track_interleaver.h"
#include "media/tracks/track_splitter.h"

namespace stripecast {
namespace {

using SharedTimeline = std::shared_ptr<TitleTimeline>;

Result<SharedTimeline> ReadSources(std::span<char*> paths) {
  std::vector<std::vector<MediaInput>> sources;
  for (const std::filesystem::path path : paths) {
    const bool is_manifest = path.extension() == ".mpd" || path.extension() == ".m3u8";
    const std::optional<Package> package = is_manifest ? ReadPackage(path) : std::nullopt;
    if (package && !package->validity) return ForwardError(package->validity);
    sources.push_back(package ? package->renditions : std::vector<MediaInput>{{{TrackInput::ForFile(path)}}});
  }
  return std::make_shared<TitleTimeline>(std::move(sources));
}

// Returns the number of units.
Result<UnitIndex> DiscardUnits(const auto& source) {
  if (!source) return ForwardError(source);
  for (UnitIndex unit_count = 0;; ++unit_count) {
    const auto unit = (*source)->ReadUnit();
    if (!unit) return ForwardError(unit);
    if (!*unit) return unit_count;
  }
}

Result<std::unique_ptr<TrackSplitter>> OpenConverter(const SharedTimeline& timeline, size_t rendition) {
  const auto described = OpenFragmentSource(timeline, rendition);
  const Result<UnitIndex> unit_count = DiscardUnits(described);
  auto source = unit_count ? OpenFragmentSource(timeline, rendition) : ForwardError(unit_count);
  if (!source) return ForwardError(source);
  return TrackSplitter::OpenStoredUnits(std::move(*source), (*described)->GetSummary().media_description, *unit_count);
}

Result<> WriteFile(const std::string& name, const std::string& header, const BufferList& parts) {
  std::ofstream file(name, std::ios::binary);
  file << header;
  for (const Buffer& part : parts) file << AsText(part.span());
  if (!file.flush()) return MakeError(ErrorCode::kUnavailable, "cannot write {}", name);
  return {};
}

Result<> WriteExport(size_t rendition, std::span<const std::string> init_segments, const Timeline& timeline,
                     const std::vector<BufferList>& tracks) {
  TrackInterleaver interleaver;
  BufferList parts;
  for (const auto [track, unit] : OrderTrackUnits(std::vector(tracks.size(), timeline))) {
    const Result<BufferList> unit_parts = interleaver.ConvertUnit(track, tracks[track][unit]);
    if (!unit_parts) return ForwardError(unit_parts);
    std::ranges::copy(*unit_parts, std::back_inserter(parts));
  }
  return WriteFile(fmt::format("{}-export.mp4", rendition), MergeInitSegments(init_segments), parts);
}

Result<> WriteRendition(size_t rendition, TrackSplitter& splitter, std::vector<proto::MediaDescription>& title_tracks) {
  std::vector<BufferList> tracks;
  Timeline timeline;
  int pass_count = 0;
  while (true) {
    const Result<std::optional<SplitUnit>> unit = splitter.ReadUnit();
    if (!unit) return ForwardError(unit);
    if (!*unit) break;
    if ((*unit)->index == 0) {
      tracks.assign((*unit)->tracks.size(), {});
      timeline = {};
      ++pass_count;
    }
    timeline.AddUnit((*unit)->duration, (*unit)->starts_on_keyframe);
    for (size_t track = 0; track < tracks.size(); ++track) tracks[track].push_back((*unit)->tracks[track]);
  }
  const SplitSummary summary = splitter.GetSummary();
  for (size_t track = 0; track < tracks.size(); ++track) {
    const proto::MediaDescription& description = summary.tracks[track];
    const auto media = RenditionMedia::Parse(description.SerializeAsString(), timeline.unit_count());
    if (!media) return ForwardError(media);
    if (std::ranges::any_of(title_tracks, std::bind_front(IsSameAudio, description))) continue;
    const std::string name = fmt::format("{}-{}.mp4", rendition, track);
    if (Result<> written = WriteFile(name, description.movie_header(), tracks[track]); !written) return written;
  }
  std::ranges::copy(summary.tracks, std::back_inserter(title_tracks));
  std::vector<double> end_times;
  for (UnitIndex unit = 0; unit < timeline.unit_count(); ++unit)
    end_times.push_back(ToSeconds(timeline.GetEndTime(unit)));
  fmt::print("{{\"pass_count\": {}, \"subtitle_count\": {}, \"unit_end_times_s\": [{}]}}\n", pass_count,
             summary.subtitles.size(), fmt::join(end_times, ", "));
  return WriteExport(rendition, splitter.GetInitSegments(), timeline, tracks);
}

Result<> RunCommand(std::string_view command, std::span<char*> paths) {
  const Result<SharedTimeline> timeline = ReadSources(paths);
  if (!timeline) return ForwardError(timeline);
  std::vector<proto::MediaDescription> title_tracks;
  for (size_t rendition = 0; rendition < (*timeline)->rendition_count(); ++rendition) {
    if (command == "read" || command == "split") {
      const Result<UnitIndex> unit_count = command == "read"
                                               ? DiscardUnits(OpenMediaInput(*timeline, rendition))
                                               : DiscardUnits(TrackSplitter::OpenInput(*timeline, rendition));
      if (!unit_count) return ForwardError(unit_count);
    } else if (command == "write" || command == "convert") {
      const auto splitter =
          command == "write" ? TrackSplitter::OpenInput(*timeline, rendition) : OpenConverter(*timeline, rendition);
      if (!splitter) return ForwardError(splitter);
      if (Result<> written = WriteRendition(rendition, **splitter, title_tracks); !written) return written;
    } else {
      return MakeError(ErrorCode::kInvalidArgument, "unknown command {}", command);
    }
  }
  return {};
}

}  // namespace
}  // namespace stripecast

int main(int argument_count, char** arguments) {
  if (argument_count < 3) {
    fmt::print(stderr, "usage: split-tracks read|split|write|convert SOURCE...\n");
    return 2;
  }
  const auto result = stripecast::RunCommand(arguments[1], std::span(arguments, argument_count).subspan(2));
  if (!result) fmt::print(stderr, "error: {}\n", result.error().message);
  return result ? 0 : 1;
}
