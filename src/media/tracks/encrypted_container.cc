#include "media/tracks/encrypted_container.h"

#include <algorithm>

#include "media/demux/audio_label.h"
#include "media/mp4/fragment_writer.h"
#include "media/mp4/mp4_container.h"
#include "media/mp4/sample_cursor.h"
#include "media/track_roles.h"
#include "media/tracks/track_interleaver.h"
#include "media/validation/mp4_track_id_check.h"

namespace stripecast {
namespace {

// An upper bound for the headers of the boxes of one slice, including those of its encryption parameters.
constexpr size_t kMaxSliceOverhead = kMovieFragmentOverhead + kMaxTrackFragmentOverhead + 4 * kMaxBoxHeaderSize;

struct SourceHeader {
  std::string bytes;
  Movie movie;  // Refers to `bytes`.
};

struct SourceTrack {
  [[nodiscard]] Duration ConvertTicks(int64_t ticks) const { return ConvertTicksToDuration(ticks, timescale); }
  [[nodiscard]] Duration GetNextTime() const {
    return next ? ConvertTicks(next->decode_time + presentation_shift + first_composition_offset) : Duration::max();
  }

  SampleCursor cursor;
  uint32_t timescale = 0;
  int64_t presentation_shift = 0;  // From a composition time of the source to the presentation time.
  std::optional<FileSample> next;
  int32_t first_composition_offset = 0;
};

// Merges the tracks' samples by time. Offsets are an upper bound for those of the output.
class EncryptedContainer : public Container {
 public:
  Result<> AddInput(TrackInput& input, MainTrack main_track) {
    const InputPart& part = input.parts.front();
    if (input.parts.size() > 1 || (part.window && part.window->end != Duration::max())) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "encrypted media cannot be joined or clipped; package it with one period and no discontinuity");
    }
    const Result<InputFile> file = InputFile::Concatenate({&part.ranges, 1});
    const Result<> checked = file ? CheckMp4TrackIds(*file) : ForwardError(file);
    const Result<Mp4Index> index = checked ? IndexMp4File(*file) : ForwardError(checked);
    if (!index) return ForwardError(index);
    if (index->cut_points.empty() || index->has_header_samples) {
      return MakeError(ErrorCode::kInvalidArgument, "the title is encrypted and {}; package it as fragmented MP4",
                       index->cut_points.empty() ? "it is not fragmented" : "its moov box holds samples");
    }
    TrackSelection selection;
    const bool needs_video = tracks_.empty() && main_track == MainTrack::kVideo;
    const Result<bool> has_subtitles = SelectMp4Tracks(*file, *index, needs_video, selection);
    if (!has_subtitles) return ForwardError(has_subtitles);
    if (*has_subtitles) selection.ReportOmission("the timed text of " + input.name, "pass it as a subtitle file");
    std::ranges::move(selection.warnings, std::back_inserter(warnings_));
    SourceHeader& header = headers_.emplace_back(index->header);
    header.movie = *Movie::Parse(AsBytes(header.bytes));
    for (proto::MediaTrack& track : *selection.description.mutable_tracks()) {
      if (track.sample_rate() > 0) OverrideLabel(TakeAudioLabel(input), *track.mutable_label());
      track.mutable_key_systems()->Add(input.key_systems.begin(), input.key_systems.end());
      if (Result<> added = AddTrack(*file, header, part.time_offset, std::move(track)); !added) return added;
    }
    if (tracks_.empty()) return MakeError(ErrorCode::kInvalidArgument, "the file has no audio stream");
    description_.set_movie_header(MergeInitSegments(init_segments_));
    return {};
  }

  bool is_remuxer() const override { return true; }
  const proto::MediaDescription& GetDescription() const override { return description_; }
  uint64_t GetEndOffset() const override { return end_offset_; }

  Result<std::optional<CutPoint>> ReadCutPoint() override {
    const auto track = std::ranges::min_element(tracks_, {}, &SourceTrack::GetNextTime);
    if (!track->next) return std::nullopt;
    const Sample sample = track->next->sample();
    const CutPoint point{
        end_offset_, track == tracks_.begin() ? CutPoint::GetVideoKind(sample.is_keyframe()) : CutPoint::Kind::kAudio,
        track->GetNextTime(), track->ConvertTicks(sample.duration),
        track->ConvertTicks(int64_t{sample.composition_offset} - track->first_composition_offset)};
    const FileFragment& source = *track->next->source;
    end_offset_ += sample.size + kMaxSampleOverhead + source.slicer.GetEntrySize(track->next->index) + 1;
    if (track->next->index == 0) end_offset_ += kMaxSliceOverhead + source.moof.size();
    samples_.push_back({static_cast<size_t>(track - tracks_.begin()), point.offset, std::move(*track->next)});
    Result<std::optional<FileSample>> next = track->cursor.ReadSample();
    if (!next) return ForwardError(next);
    track->next = std::move(*next);
    return point;
  }

  Result<Buffer> ReadUnitData(const PlannedUnit& unit) override {
    std::vector<Buffer> parts;
    if (unit.begin_offset == 0) parts.push_back(Buffer::CopyFrom(AsBytes(description_.movie_header())));
    const auto end = std::ranges::lower_bound(samples_, unit.end_offset, {}, &MergedSample::offset);
    std::ranges::stable_sort(samples_.begin(), end, {}, &MergedSample::track);
    for (auto first = samples_.begin(); first != end;) {
      const auto& [source, index, decode_time] = first->sample;
      const auto next =
          std::find_if(first, end, [&](const MergedSample& other) { return other.sample.source != source; });
      const int64_t delay = std::max<int64_t>(0, tracks_[first->track].presentation_shift);
      Result<Buffer> slice =
          source->CopySamples(index, index + (next - first), first->track + 1, decode_time + delay, ++fragment_count_);
      if (!slice) return slice;
      parts.push_back(std::move(*slice));
      first = next;
    }
    samples_.erase(samples_.begin(), end);
    return Buffer::Concatenate(parts);
  }

  Result<Summary> FinishReading() override {
    return Summary{{.init_segment = description_.movie_header(), .warnings = warnings_}};
  }

 private:
  struct MergedSample {
    size_t track = 0;
    uint64_t offset = 0;
    FileSample sample;
  };

  // A track that is presented earlier than it is composed gets an edit list, and another gets later decode times.
  Result<> AddTrack(const InputFile& file, const SourceHeader& header, Duration time_offset, proto::MediaTrack track) {
    const MovieTrack* movie_track = header.movie.FindTrack(track.track_id());
    if (movie_track == nullptr)
      return MakeError(ErrorCode::kInvalidArgument, "the header of track {} is corrupt", track.track_id());
    const int64_t shift = movie_track->edit_offset + ConvertDurationToTicks(time_offset, movie_track->timescale);
    SourceTrack& added =
        tracks_.emplace_back(SampleCursor(file, header.movie, *movie_track), movie_track->timescale, shift);
    Result<std::optional<FileSample>> first = added.cursor.ReadSample();
    if (!first) return ForwardError(first);
    added.next = std::move(*first);
    if (added.next) added.first_composition_offset = added.next->sample().composition_offset;
    init_segments_.push_back(
        WriteInitSegment(AsBytes(header.bytes), {{movie_track->id, std::max<int64_t>(0, -shift)}}));
    track.set_track_id(tracks_.size());
    *description_.add_tracks() = std::move(track);
    return {};
  }

  std::deque<SourceHeader> headers_;
  std::deque<SourceTrack> tracks_;
  std::vector<std::string> init_segments_;
  proto::MediaDescription description_;
  std::vector<std::string> warnings_;
  std::deque<MergedSample> samples_;
  uint64_t end_offset_ = 0;
  uint32_t fragment_count_ = 0;
};

}  // namespace

bool HasEncryptedTrack(const std::vector<TrackInput>& inputs) {
  return std::ranges::any_of(inputs, [](const TrackInput& input) {
    const Result<InputFile> file = InputFile::Concatenate({&input.parts.front().ranges, 1});
    return file && IsEncryptedMp4(*file);
  });
}

Result<std::unique_ptr<Container>> OpenEncryptedContainer(MediaInput media) {
  auto container = std::make_unique<EncryptedContainer>();
  for (TrackInput& input : media.streams) {
    if (const Result<> added = container->AddInput(input, media.main_track); !added)
      return input.is_packaged ? MakeError(added.error().code, "{}: {}", input.name, added.error().message)
                               : ForwardError(added);
  }
  return container;
}

}  // namespace stripecast
