#include "media/tracks/track_splitter.h"

#include <algorithm>
#include <bit>

#include "media/description_builder.h"
#include "media/mp4/fragment_writer.h"
#include "media/rendition_media.h"
#include "media/tracks/track_interleaver.h"

namespace stripecast {
namespace {

constexpr uint32_t kStoredTrackId = 1;

// Converts the times of `track` to the timescale of its stored units, and removes what describes its source.
void ConvertTrack(TimescaleChange change, proto::MediaTrack& track) {
  track.set_track_id(kStoredTrackId);
  track.clear_pid();
  track.clear_pid_ranges();
  track.clear_frame_duration();
  track.clear_sample_tables();
  track.clear_is_upmixed();
  track.set_edit_media_time(change.ConvertTicks(track.edit_media_time()));
  track.set_presentation_offset(change.ConvertTicks(track.presentation_offset()));
  track.set_end_decode_time(change.ConvertTicks(track.end_decode_time()));
  track.set_end_delay(change.ConvertTicks(track.end_delay()));
  for (int64_t& time : *track.mutable_decode_times()) time = change.ConvertTicks(time);
  for (int64_t& time : *track.mutable_segment_times()) time = change.ConvertTicks(time);
}

// Returns what WriteTrackUnit would, by writing the header into `source` just before the samples, which saves copying
// them. Returns no bytes unless they are one range of `source`, with room before it, and `source` is not shared.
Buffer WriteUnitInPlace(int unit, std::span<const TrackFragment> fragments, Buffer& source) {
  if (fragments.size() != 1 || fragments.front().data.size() != 1 || !source.IsUnique()) return {};
  const ByteSpan samples = fragments.front().data.front();
  const std::string header = WriteFragmentHeader(unit + 1, fragments);
  const uintptr_t offset = std::bit_cast<uintptr_t>(samples.data()) - std::bit_cast<uintptr_t>(source.span().data());
  if (offset < header.size() || offset >= source.size()) return {};
  std::ranges::copy(header, source.mutable_span().subspan(offset - header.size()).begin());
  return source.Slice(offset - header.size(), header.size() + samples.size());
}

// Writes the units of one pass.
class UnitWriter {
 public:
  // `description` must outlive the writer. It may gain units, but no other change.
  UnitWriter(const proto::MediaDescription& description, Movie movie) : movie_(std::move(movie)) {
    for (const proto::MediaTrack& track : description.tracks()) {
      if (track.sample_rate() > 0 && track.sample_checksum() == 0) missing_checksums_[track.track_id()] = 0;
      const TrackPackager& packager =
          packagers_.emplace_back(track, *movie_.FindTrack(track.track_id()), kCommonVideoTimescale);
      init_segments_.push_back(MergeInitSegments({{packager.WriteInitSegment(AsBytes(description.movie_header()))}}));
    }
  }
  UnitWriter(const UnitWriter&) = delete;
  UnitWriter& operator=(const UnitWriter&) = delete;

  // It may overwrite the data of `source`, to which `unit_fragments` refer.
  SplitUnit WriteUnit(SourceUnit source, std::span<const TrackFragment> unit_fragments) {
    for (const TrackFragment& fragment : unit_fragments) {
      const auto checksum = missing_checksums_.find(fragment.track_id);
      if (checksum != missing_checksums_.end()) checksum->second = ExtendSampleChecksum(checksum->second, fragment);
    }
    const auto index = static_cast<int>(unit_count_);
    SplitUnit unit{unit_count_++, source.duration, source.starts_on_keyframe, std::vector<Buffer>(packagers_.size())};
    for (size_t track = packagers_.size(); track-- > 0;) {
      std::vector<TrackFragment> fragments = JoinFragments(packagers_[track].PackageUnit(index, unit_fragments));
      for (TrackFragment& fragment : fragments) fragment.track_id = kStoredTrackId;
      Buffer& data = unit.tracks[track];
      // The first track is the largest, and no other needs the source any more.
      if (track == 0) data = WriteUnitInPlace(index, fragments, source.data);
      if (data.empty())
        data = fragments.empty() ? Buffer::CopyFrom(AsBytes(kEmptyTrackUnit)) : WriteTrackUnit(index, fragments);
    }
    for (const Buffer& data : unit.tracks) unit_lengths_.push_back(data.size());
    return unit;
  }

  // `description` is the complete one, with the writer's tracks.
  [[nodiscard]] SplitSummary Summarize(SourceSummary source, const proto::MediaDescription& description) const {
    SplitSummary summary{{.source_sha256 = std::move(source.source_sha256), .warnings = std::move(source.warnings)}};
    summary.subtitles = {description.subtitles().begin(), description.subtitles().end()};
    for (size_t index = 0; index < packagers_.size(); ++index) {
      proto::MediaDescription& output = summary.tracks.emplace_back();
      output.set_format_version(kMediaDescriptionVersion);
      output.set_movie_header(init_segments_[index]);
      proto::MediaTrack& track = *output.add_tracks() = description.tracks(static_cast<int>(index));
      if (missing_checksums_.contains(track.track_id()))
        track.set_sample_checksum(missing_checksums_.at(track.track_id()));
      ConvertTrack(packagers_[index].timescale_change(), track);
      track.clear_byte_counts();
      for (uint64_t unit = 0, offset = 0; unit < unit_count_; ++unit) {
        const uint32_t length = unit_lengths_[unit * packagers_.size() + index];
        track.add_byte_counts(length);
        output.add_unit_offsets(std::exchange(offset, offset + length));
      }
    }
    summary.tracks[kVideoTrack].set_manifest_sha256(description.manifest_sha256());
    *summary.tracks[kVideoTrack].mutable_caption_labels() = description.caption_labels();
    return summary;
  }

  [[nodiscard]] const std::vector<std::string>& init_segments() const { return init_segments_; }
  [[nodiscard]] UnitIndex unit_count() const { return unit_count_; }

 private:
  Movie movie_;
  std::vector<TrackPackager> packagers_;
  std::vector<std::string> init_segments_;
  std::vector<uint32_t> unit_lengths_;  // By unit, then by track.
  // By track id, for audio from 0.2.0 and earlier.
  std::map<uint32_t, uint64_t> missing_checksums_;
  UnitIndex unit_count_ = 0;
};

class DescribedSplitter : public TrackSplitter {
 public:
  DescribedSplitter(std::unique_ptr<UnitSource> source, std::unique_ptr<const RenditionMedia> media)
      : source_(std::move(source)), media_(std::move(media)) {}

  Result<std::optional<SplitUnit>> ReadUnit() override {
    Result<std::optional<SourceUnit>> unit = source_->ReadUnit();
    if (!unit) return ForwardError(unit);
    const auto& offsets = media_->description().unit_offsets();
    const auto index = static_cast<int>(writer_.unit_count());
    if (!*unit && index == offsets.size()) return std::nullopt;
    if (!*unit || index == offsets.size() || offsets[index] != length_) {
      return MakeError(ErrorCode::kDataLoss, "unit {} of the source does not match its media description of {} units",
                       index, offsets.size());
    }
    const auto fragments = demuxer_->DemuxUnit((*unit)->data.span(), length_);
    if (!fragments) return ForwardError(fragments);
    length_ += (*unit)->data.size();
    return writer_.WriteUnit(std::move(**unit), *fragments);
  }

  const std::vector<std::string>& GetInitSegments() const override { return writer_.init_segments(); }
  SplitSummary GetSummary() override { return writer_.Summarize(source_->GetSummary(), media_->description()); }
  Result<std::string> HashSourceFile() override { return source_->HashSourceFile(); }
  uint64_t EstimateLength() const override { return source_->EstimateLength(); }
  size_t EstimateTrackCount() const override { return media_->track_count(); }

 private:
  std::unique_ptr<UnitSource> source_;
  std::unique_ptr<const RenditionMedia> media_;
  std::unique_ptr<UnitDemuxer> demuxer_ = UnitDemuxer::Create(media_->description(), media_->movie());
  UnitWriter writer_{media_->description(), media_->movie()};
  uint64_t length_ = 0;
};

// Returns whether TrackPackager gives the units of both tracks the same times.
bool HaveSameTimes(const proto::MediaTrack& first, const proto::MediaTrack& second) {
  for (int unit = 0; unit < first.decode_times_size(); ++unit) {
    if (first.sample_counts(unit) > 0 && first.decode_times(unit) != second.decode_times(unit)) return false;
  }
  return first.edit_media_time() == second.edit_media_time() &&
         first.presentation_offset() == second.presentation_offset() &&
         std::ranges::equal(first.segment_times(), second.segment_times());
}

class PredictingSplitter : public TrackSplitter {
 public:
  PredictingSplitter(std::unique_ptr<FragmentSource> source, std::shared_ptr<TitleTimeline> timeline, size_t rendition)
      : source_(std::move(source)), timeline_(std::move(timeline)), rendition_(rendition) {}

  Result<std::optional<SplitUnit>> ReadUnit() override {
    if (second_pass_) return second_pass_->ReadUnit();
    Result<std::optional<SourceUnit>> unit = source_->ReadUnit();
    if (!unit) return ForwardError(unit);
    if (!*unit) return CheckPrediction();
    source_->ExtendPrediction(prediction_);
    if (!writer_) {
      Result<Movie> movie = Movie::Parse(AsBytes(prediction_.movie_header()));
      if (!movie) return ForwardError(movie);
      writer_.emplace(prediction_, std::move(*movie));
    }
    return writer_->WriteUnit(std::move(**unit), source_->GetFragments());
  }

  const std::vector<std::string>& GetInitSegments() const override {
    return second_pass_ ? second_pass_->GetInitSegments() : writer_->init_segments();
  }

  SplitSummary GetSummary() override {
    return second_pass_ ? second_pass_->GetSummary() : writer_->Summarize(source_->GetSummary(), media_->description());
  }

  Result<std::string> HashSourceFile() override { return source_->HashSourceFile(); }
  uint64_t EstimateLength() const override { return source_->EstimateLength(); }
  size_t EstimateTrackCount() const override { return source_->EstimateTrackCount(); }

 private:
  // Returns nullopt if it was right, and otherwise the first unit of the second pass.
  Result<std::optional<SplitUnit>> CheckPrediction() {
    auto media = RenditionMedia::Parse(source_->GetSummary().media_description, writer_->unit_count());
    if (!media) return ForwardError(media);
    const proto::MediaDescription& description = (*media)->description();
    if (std::ranges::equal(description.tracks(), prediction_.tracks(), HaveSameTimes) &&
        UnitWriter(description, (*media)->movie()).init_segments() == writer_->init_segments()) {
      media_ = std::move(*media);
      return std::nullopt;
    }
    source_.reset();
    Result<std::unique_ptr<FragmentSource>> source = OpenFragmentSource(timeline_, rendition_);
    if (!source) return ForwardError(source);
    second_pass_ = std::make_unique<DescribedSplitter>(std::move(*source), std::move(*media));
    return second_pass_->ReadUnit();
  }

  std::unique_ptr<FragmentSource> source_;
  std::shared_ptr<TitleTimeline> timeline_;
  size_t rendition_;
  proto::MediaDescription prediction_;
  std::optional<UnitWriter> writer_;
  std::unique_ptr<const RenditionMedia> media_;  // Set if the prediction was right.
  std::unique_ptr<TrackSplitter> second_pass_;   // Set if it was wrong.
};

// Returns what does not depend on the unit boundaries of an audio track.
std::string DescribeAudio(const proto::MediaDescription& description) {
  proto::MediaTrack track = description.tracks(0);
  const auto first_unit = std::ranges::find_if(track.sample_counts(), std::identity()) - track.sample_counts().begin();
  const int64_t start_time = track.decode_times(static_cast<int>(first_unit));
  track.clear_decode_times();
  track.add_decode_times(start_time);
  track.clear_sample_counts();
  track.clear_byte_counts();
  const Result<Movie> movie = Movie::Parse(AsBytes(description.movie_header()));
  const MovieTrack& movie_track = *movie->FindTrack(kStoredTrackId);
  return fmt::format("{} {} {}", movie_track.timescale, AsText(FindBox(movie_track.sample_table, {"stsd"})),
                     track.SerializeAsString());
}

}  // namespace

Result<std::unique_ptr<TrackSplitter>> TrackSplitter::OpenInput(std::shared_ptr<TitleTimeline> timeline,
                                                                size_t rendition) {
  Result<std::unique_ptr<FragmentSource>> source = OpenFragmentSource(timeline, rendition);
  if (!source) return ForwardError(source);
  return std::make_unique<PredictingSplitter>(std::move(*source), std::move(timeline), rendition);
}

Result<std::unique_ptr<TrackSplitter>> TrackSplitter::OpenStoredUnits(std::unique_ptr<UnitSource> source,
                                                                      const std::string& media_description,
                                                                      UnitIndex unit_count) {
  auto media = RenditionMedia::Parse(media_description, unit_count);
  if (!media) return ForwardError(media);
  return std::make_unique<DescribedSplitter>(std::move(source), std::move(*media));
}

bool IsSameAudio(const proto::MediaDescription& first, const proto::MediaDescription& second) {
  const auto is_audio = [](const auto& description) { return description.tracks(0).sample_rate() > 0; };
  return is_audio(first) && is_audio(second) && DescribeAudio(first) == DescribeAudio(second);
}

}  // namespace stripecast
