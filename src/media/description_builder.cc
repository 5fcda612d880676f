#include "media/description_builder.h"

#include "base/checksum.h"
#include "media/codecs/header_properties.h"
#include "media/mp4/fragment_writer.h"
#include "media/rendition_media.h"

namespace stripecast {
namespace {

std::string DescribeTrack(const proto::MediaTrack& track) {
  return fmt::format("{} track {} ({})", track.sample_rate() == 0 ? "video" : "audio", track.track_id(),
                     track.codec_name());
}

}  // namespace

uint64_t ExtendSampleChecksum(uint64_t checksum, const TrackFragment& fragment) {
  constexpr uint64_t kFnvPrime = 0x100000001b3;
  for (const ByteSpan sample : fragment.SplitSamples()) checksum = (checksum ^ ComputeChecksum(sample)) * kFnvPrime + 1;
  return checksum;
}

Result<std::unique_ptr<DescriptionBuilder>> DescriptionBuilder::Create(proto::MediaDescription description) {
  auto builder = std::make_unique<DescriptionBuilder>();
  builder->description_ = std::move(description);
  builder->description_.set_format_version(kMediaDescriptionVersion);
  Result<Movie> movie = Movie::Parse(AsBytes(builder->description_.movie_header()));
  if (!movie) return ForwardError(movie);
  builder->movie_ = std::move(*movie);
  builder->demuxer_ = UnitDemuxer::Create(builder->description_, builder->movie_);
  for (proto::MediaTrack& track : *builder->description_.mutable_tracks()) {
    const MovieTrack* movie_track = builder->movie_.FindTrack(track.track_id());
    if (movie_track == nullptr)
      return MakeError(ErrorCode::kInvalidArgument, "the header of {} is corrupt", DescribeTrack(track));
    builder->inspectors_.emplace_back(track, *movie_track);
  }
  return builder;
}

Result<> DescriptionBuilder::AddUnit(ByteSpan unit, std::span<const TrackTiming> timings) {
  for (auto track = description_.mutable_tracks()->begin(); const TrackTiming& timing : timings) {
    if (timing.table) {
      (*track->add_sample_tables() = *timing.table).set_unit(description_.unit_offsets_size());
    }
    ++track;
  }
  description_.add_unit_offsets(length_);
  video_frames_.units.emplace_back();
  Result<std::vector<TrackFragment>> fragments = demuxer_->DemuxUnit(unit, length_);
  if (!fragments) return ForwardError(fragments);
  fragments_ = std::move(*fragments);
  length_ += unit.size();
  for (auto inspector = inspectors_.begin(); proto::MediaTrack & track : *description_.mutable_tracks()) {
    track.add_decode_times(track.end_decode_time());
    track.add_sample_counts(0);
    track.add_byte_counts(0);
    for (TrackFragment& fragment : fragments_) {
      if (fragment.track_id != track.track_id()) continue;
      if (!timings.empty()) fragment.decode_time = timings[inspector - inspectors_.begin()].decode_time;
      AddFragment(fragment, track);
      if (Result<> checked = CheckFrames(fragment, track); !checked) return checked;
      const std::optional<std::string> change = inspector->InspectFragment(fragment);
      if (change)
        warnings_.push_back(fmt::format("near {:.0f} s, {} {}", GetUnitSeconds(track), DescribeTrack(track), *change));
    }
    ++inspector;
  }
  return {};
}

// Returns the time of the last unit since the start of `track`, for messages.
double DescriptionBuilder::GetUnitSeconds(const proto::MediaTrack& track) const {
  const int64_t ticks = *track.decode_times().rbegin() - starts_.at(track.track_id()).decode_time;
  return ToSeconds(ConvertTicksToDuration(ticks, movie_.FindTrack(track.track_id())->timescale));
}

Result<> DescriptionBuilder::CheckFrames(const TrackFragment& fragment, const proto::MediaTrack& track) const {
  const FrameDamageDetector detector(track, *movie_.FindTrack(track.track_id()));
  if (std::ranges::none_of(fragment.SplitSamples(), [&](ByteSpan frame) { return detector.IsDamaged(frame); }))
    return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "the file is corrupt or incomplete: near {:.0f} s, {} has zeros in place of a frame's data",
                   GetUnitSeconds(track), DescribeTrack(track));
}

void DescriptionBuilder::AddFragment(const TrackFragment& fragment, proto::MediaTrack& track) {
  const int unit = track.decode_times_size() - 1;
  const int64_t decode_time = fragment.decode_time.value_or(track.end_decode_time());
  starts_.try_emplace(track.track_id(), TrackStart{decode_time, decode_time + fragment.samples[0].composition_offset});
  if (track.sample_rate() == 0) AddVideoFrames(fragment, decode_time);
  if (track.sample_rate() > 0) track.set_sample_checksum(ExtendSampleChecksum(track.sample_checksum(), fragment));
  const bool is_first_in_unit = track.sample_counts(unit) == 0;
  if (is_first_in_unit) track.set_decode_times(unit, decode_time);
  track.set_sample_counts(unit, track.sample_counts(unit) + fragment.samples.size());
  size_t byte_count = is_first_in_unit ? 0 : track.byte_counts(unit) + kMaxTrackFragmentOverhead;
  for (const ByteSpan bytes : fragment.data) byte_count += bytes.size();
  for (const Box& box : fragment.auxiliary_boxes) byte_count += box.bytes.size();
  for (const Box& box : fragment.movie_boxes) byte_count += box.bytes.size();
  for (const ByteSpan bytes : fragment.encryption_data) byte_count += bytes.size() + kMaxBoxHeaderSize;
  if (!fragment.encryption_sizes.empty()) byte_count += fragment.encryption_sizes.size() + 2 * kMaxBoxHeaderSize;
  track.set_byte_counts(unit, byte_count);
  track.set_end_decode_time(std::min(decode_time + fragment.GetDuration(), kMaxTicks));
}

void DescriptionBuilder::AddVideoFrames(const TrackFragment& fragment, int64_t decode_time) {
  UnitFrames& unit = video_frames_.units.back();
  if (!unit.min_composition_time) unit.starts_with_keyframe = fragment.samples.front().is_keyframe();
  for (const Sample& sample : fragment.samples) {
    const int64_t time = std::exchange(decode_time, decode_time + sample.duration) + sample.composition_offset;
    unit.min_composition_time = std::min(unit.min_composition_time.value_or(time), time);
    video_frames_.max_composition_time = std::max(video_frames_.max_composition_time, time);
    video_frames_.last_duration = sample.duration;
  }
}

// Frames before time 0 are pre-roll that an edit list hides.
Duration DescriptionBuilder::GetStartTime(uint32_t track_id) const {
  const MovieTrack& track = *movie_.FindTrack(track_id);
  const Duration time =
      ConvertTicksToDuration(starts_.at(track_id).composition_time + track.edit_offset, track.timescale);
  return description_.ts_stride() != 0 ? time : std::max(time, Duration::zero());
}

Duration DescriptionBuilder::FindFirstPresentationTime() const {
  Duration first_time = Duration::max();
  for (const auto& [track_id, start] : starts_) first_time = std::min(first_time, GetStartTime(track_id));
  return first_time;
}

// Browsers ignore empty edits, so a late start becomes a decode time, and only pre-roll remains as an edit.
// Returns what to add to the decode times of the units.
int64_t DescriptionBuilder::SetStartTimes(Duration origin, proto::MediaTrack& track) const {
  const MovieTrack& movie_track = *movie_.FindTrack(track.track_id());
  const TrackStart& start = starts_.at(track.track_id());
  const int64_t shift = movie_track.edit_offset - ConvertDurationToTicks(origin, movie_track.timescale);
  track.set_edit_media_time(std::max<int64_t>(0, -(start.decode_time + shift)));
  track.set_presentation_offset(start.composition_time - start.decode_time - track.edit_media_time());
  return shift + track.edit_media_time();
}

void DescriptionBuilder::ExtendPrediction(Duration origin, proto::MediaDescription& prediction) const {
  const int unit = description_.unit_offsets_size() - 1;
  if (unit == 0) CompleteSampleEntries(prediction = description_);
  for (auto predicted = prediction.mutable_tracks()->begin(); const proto::MediaTrack& track : description_.tracks()) {
    const int64_t decode_shift = starts_.contains(track.track_id()) ? SetStartTimes(origin, *predicted) : 0;
    predicted->mutable_decode_times()->Resize(unit + 1, 0);
    predicted->set_decode_times(unit, track.decode_times(unit) + decode_shift);
    predicted->mutable_sample_counts()->Resize(unit + 1, track.sample_counts(unit));
    ++predicted;
  }
}

void DescriptionBuilder::ShiftTrack(Duration origin, proto::MediaTrack& track) const {
  const MovieTrack& movie_track = *movie_.FindTrack(track.track_id());
  const TrackStart& start = starts_.at(track.track_id());
  const int64_t end_time = track.end_decode_time() + start.composition_time - start.decode_time;
  const int64_t decode_shift = SetStartTimes(origin, track);
  for (int64_t& decode_time : *track.mutable_decode_times()) decode_time += decode_shift;
  track.set_end_decode_time(track.end_decode_time() + decode_shift);
  if (track.sample_rate() > 0) return;
  if (const int64_t delay = video_frames_.max_composition_time - end_time; delay >= 0)
    track.set_end_delay(delay + ConvertDurationToTicks(kDelayedFrameDuration, movie_track.timescale));
  FillSegmentTimes(video_frames_, decode_shift - track.edit_media_time(), movie_track.timescale, track);
}

void DescriptionBuilder::AddSubtitles(Duration origin, proto::SubtitleTrack track) {
  Duration end_time{};
  for (const proto::MediaTrack& other : description_.tracks()) {
    end_time = std::max(end_time, ConvertTicksToDuration(GetSegmentTime(other, other.decode_times_size()),
                                                         movie_.FindTrack(other.track_id())->timescale));
  }
  size_t hidden_count = 0;
  for (proto::SubtitleCue& cue : *track.mutable_cues()) {
    cue.set_start_us(std::max(cue.start_us(), origin.count()) - origin.count());
    cue.set_end_us(std::max(cue.end_us(), origin.count()) - origin.count());
    hidden_count += Duration(cue.end_us()) < 1ms || Duration(cue.start_us()) >= end_time ? 1 : 0;
  }
  if (hidden_count > 0) {
    warnings_.push_back(fmt::format(
        "{} of the {} cues of subtitle track {} are never shown: they are before the first frame or after the last",
        hidden_count, track.cues_size(), description_.subtitles_size()));
  }
  *description_.add_subtitles() = std::move(track);
}

std::string DescriptionBuilder::FinishDescription(Duration origin, std::vector<proto::SubtitleTrack> subtitles) {
  auto& tracks = *description_.mutable_tracks();
  const auto is_empty = [&](const proto::MediaTrack& track) { return !starts_.contains(track.track_id()); };
  for (auto inspector = inspectors_.begin(); const proto::MediaTrack& track : tracks) {
    const std::optional<std::string> limit = inspector++->DescribeBrowserLimits();
    if (is_empty(track)) {
      warnings_.push_back(DescribeTrack(track) + " is left out: it has no frames");
    } else if (limit) {
      warnings_.push_back(fmt::format("{} {}", DescribeTrack(track), *limit));
    }
  }
  inspectors_.clear();
  tracks.erase(std::remove_if(tracks.begin(), tracks.end(), is_empty), tracks.end());
  for (proto::MediaTrack& track : tracks) ShiftTrack(origin, track);
  for (proto::SubtitleTrack& track : subtitles) AddSubtitles(origin, std::move(track));
  return description_.SerializeAsString();
}

}  // namespace stripecast
