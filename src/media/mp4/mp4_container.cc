#include "media/mp4/mp4_container.h"

#include "media/mp4/movie.h"
#include "media/subtitles/subtitle_reader.h"

namespace stripecast {
namespace {

// libavformat indexes every fragment that it can see, so it gets only these few to describe the tracks.
constexpr size_t kProbedFragmentCount = 16;

class Mp4Container : public Container {
 public:
  Mp4Container(InputFile file, Mp4Index index, TrackSelection selection, bool has_subtitles)
      : file_(std::move(file)),
        index_(std::move(index)),
        selection_(std::move(selection)),
        has_subtitles_(has_subtitles) {
    selection_.description.set_movie_header(index_.header);
  }

  const proto::MediaDescription& GetDescription() const override { return selection_.description; }
  uint64_t GetEndOffset() const override { return file_.size(); }

  Result<std::optional<CutPoint>> ReadCutPoint() override {
    if (next_point_index_ == index_.cut_points.size()) return std::nullopt;
    return index_.cut_points[next_point_index_++];
  }

  Result<Buffer> ReadUnitData(const PlannedUnit& unit) override {
    return file_.ReadRange(unit.begin_offset, unit.end_offset - unit.begin_offset);
  }

  Result<Summary> FinishReading() override {
    auto subtitles = has_subtitles_ ? ReadSubtitleStreams(file_) : std::vector<CueList>();
    if (!subtitles) return ForwardError(subtitles);
    return Summary{{.init_segment = GetInitSegment(), .warnings = selection_.warnings}, std::move(*subtitles)};
  }

 private:
  [[nodiscard]] std::string GetInitSegment() const {
    if (!index_.has_header_samples) return index_.header;
    const Result<Movie> movie = Movie::Parse(AsBytes(index_.header));
    TrackEdits edits;
    for (const MovieTrack& track : movie->tracks) edits[track.id] = std::nullopt;
    return WriteInitSegment(AsBytes(index_.header), edits);
  }

  InputFile file_;
  Mp4Index index_;
  TrackSelection selection_;
  bool has_subtitles_;
  size_t next_point_index_ = 0;
};

// libavformat probes audio by decoding it, and an encrypted frame can pass for another format.
Result<> ReadDeclaredAudioFormats(const InputFile& file, TrackSelection& selection) {
  const Result<std::unique_ptr<Demuxer>> demuxer = Demuxer::OpenHeader(file);
  if (!demuxer) return ForwardError(demuxer);
  for (proto::MediaTrack& track : *selection.description.mutable_tracks()) {
    const auto stream = std::ranges::find((*demuxer)->streams(), static_cast<int>(track.track_id()), &AVStream::id);
    if (stream == (*demuxer)->streams().end() || !IsAudioStream(**stream)) continue;
    track.set_sample_rate((*stream)->codecpar->sample_rate);
    track.set_channel_count((*stream)->codecpar->ch_layout.nb_channels);
  }
  return {};
}

}  // namespace

Result<bool> SelectMp4Tracks(const InputFile& file, const Mp4Index& index, bool needs_video,
                             TrackSelection& selection) {
  const Result<std::unique_ptr<Demuxer>> demuxer = Demuxer::Open(file.Slice(
      0, index.cut_points.size() > kProbedFragmentCount ? index.cut_points[kProbedFragmentCount].offset : file.size()));
  if (!demuxer) return ForwardError(demuxer);
  const auto streams = selection.FindMainStreams(**demuxer, needs_video);
  if (!streams) return ForwardError(streams);
  for (const AVStream* stream : *streams) selection.AddTrack(*stream);
  if (const Result<> read = index.is_encrypted ? ReadDeclaredAudioFormats((*demuxer)->file(), selection) : Result<>();
      !read)
    return ForwardError(read);
  return SubtitleReader(**demuxer).has_tracks();
}

Result<std::unique_ptr<Container>> OpenMp4Container(const InputFile& file, Mp4Index index, SourceUse use) {
  TrackSelection selection{.is_source_stored = use == SourceUse::kStoredUnchanged};
  const Result<bool> has_subtitles = SelectMp4Tracks(file, index, /*needs_video=*/true, selection);
  if (!has_subtitles) return ForwardError(has_subtitles);
  return std::make_unique<Mp4Container>(file, std::move(index), std::move(selection), *has_subtitles);
}

}  // namespace stripecast
