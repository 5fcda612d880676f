#include "media/rendition_media.h"

#include <algorithm>

#include "media/codecs/header_properties.h"
#include "media/mp4/fragment_writer.h"
#include "media/mpegts/ts_packet.h"
#include "media/timeline/segment_timing.h"

namespace stripecast {
namespace {

// Returns the fragments of `track` among those of `unit`, with the decode times of the description.
std::vector<TrackFragment> SelectFragments(const std::vector<TrackFragment>& unit_fragments,
                                           const proto::MediaTrack& track, int unit) {
  std::vector<TrackFragment> fragments;
  int64_t missing_sample_count = track.sample_counts(unit);
  for (const TrackFragment& fragment : unit_fragments) {
    if (fragment.track_id != track.track_id()) continue;
    missing_sample_count -= std::ssize(fragment.samples);
    fragments.push_back(fragment);
  }
  int64_t decode_time = track.decode_times(unit) + missing_sample_count * track.frame_duration();
  const int64_t shift = fragments.empty() ? 0 : decode_time - fragments.front().decode_time.value_or(decode_time);
  for (TrackFragment& fragment : fragments) {
    fragment.decode_time = fragment.decode_time ? *fragment.decode_time + shift : decode_time;
    decode_time = *fragment.decode_time + fragment.GetDuration();
  }
  return fragments;
}

// A gap in stored audio lengthens the sample before it. Chromium would then play all later audio early, so the gap
// becomes one between two fragments, which players skip. Encrypted samples stay as their source has them.
void AppendSplitAtGaps(const TrackFragment& fragment, uint32_t timescale, std::vector<TrackFragment>& output) {
  constexpr Duration kMinGap = 100ms;  // Longer than the differences among the frames of Vorbis or Opus.
  std::vector<Sample> sorted = fragment.samples;
  const auto median = sorted.begin() + (std::ssize(sorted) - 1) / 2;
  std::ranges::nth_element(sorted, median, {}, &Sample::duration);
  const auto has_gap = [&](const Sample& sample) {
    return int64_t{sample.duration} - median->duration >
           std::max<int64_t>(median->duration, ConvertDurationToTicks(kMinGap, timescale));
  };
  if (!fragment.auxiliary_boxes.empty() || !fragment.movie_boxes.empty() || !fragment.encryption_data.empty() ||
      std::ranges::none_of(fragment.samples, has_gap)) {
    return output.push_back(fragment);
  }
  const std::vector<ByteSpan> frames = fragment.SplitSamples();
  int64_t time = *fragment.decode_time;
  for (size_t index = 0; index < frames.size(); time += fragment.samples[index++].duration) {
    if (index == 0 || has_gap(fragment.samples[index - 1])) {
      output.push_back(
          {.track_id = fragment.track_id, .description_index = fragment.description_index, .decode_time = time});
    }
    output.back().data.push_back(frames[index]);
    Sample& sample = output.back().samples.emplace_back(fragment.samples[index]);
    if (has_gap(sample)) sample.duration = median->duration;
  }
}

// The data of `fragments` must be inside `unit_data`.
BufferList SliceMovieFragment(uint32_t sequence_number, std::span<const TrackFragment> fragments,
                              const Buffer& unit_data) {
  BufferList parts = {Buffer::CopyFrom(AsBytes(WriteFragmentHeader(sequence_number, fragments)))};
  for (const TrackFragment& fragment : fragments) {
    for (const ByteSpan bytes : fragment.data) {
      parts.push_back(unit_data.Slice(bytes.data() - unit_data.span().data(), bytes.size()));
    }
  }
  return parts;
}

}  // namespace

Result<std::unique_ptr<const RenditionMedia>> RenditionMedia::Parse(const std::string& bytes, UnitIndex unit_count) {
  auto media = std::make_unique<RenditionMedia>();
  proto::MediaDescription& description = media->description_;
  if (!description.ParseFromString(bytes) || description.tracks().empty()) {
    return MakeError(ErrorCode::kFailedPrecondition, "the title has no media description; ingest it from a video file");
  }
  if (description.format_version() > kMediaDescriptionVersion) {
    return MakeError(ErrorCode::kFailedPrecondition, "the media description has format version {}; upgrade to read it",
                     description.format_version());
  }
  CompleteSampleEntries(description);
  Result<Movie> movie = Movie::Parse(AsBytes(description.movie_header()));
  if (!movie) return ForwardError(movie);
  const int entry_count = static_cast<int>(unit_count);
  const auto is_consistent = [&](const proto::MediaTrack& track) {
    return movie->FindTrack(track.track_id()) != nullptr && track.decode_times_size() == entry_count &&
           track.sample_counts_size() == entry_count && track.byte_counts_size() == entry_count &&
           (track.segment_times().empty() || track.segment_times_size() == entry_count + 1) &&
           std::ranges::count(track.sample_counts(), 0U) < entry_count;
  };
  if (description.unit_offsets_size() != entry_count || !std::ranges::all_of(description.tracks(), is_consistent) ||
      (description.ts_stride() != 0 && std::ranges::count(kTsStrides, description.ts_stride()) == 0)) {
    return MakeError(ErrorCode::kDataLoss, "the media description does not match the title's {} units", unit_count);
  }
  CompleteFromHeader(*movie, description);
  media->movie_ = std::move(*movie);
  return media;
}

const proto::MediaTrack& RenditionMedia::GetTrack(TrackIndex track) const {
  return description_.tracks(static_cast<int>(track));
}

const MovieTrack& RenditionMedia::GetMovieTrack(TrackIndex track) const {
  return *movie_.FindTrack(GetTrack(track).track_id());
}

std::string RenditionMedia::WriteTrackInitSegment(TrackIndex track) const {
  return WriteInitSegment(
      AsBytes(description_.movie_header()),
      {{GetTrack(track).track_id(), GetSegmentEditTime(GetTrack(track), GetMovieTrack(track).timescale)}});
}

TrackExtractor::TrackExtractor(const RenditionMedia& media)
    : media_(media), demuxer_(UnitDemuxer::Create(media.description(), media.movie())) {}

Result<std::vector<BufferList>> TrackExtractor::ExtractTracks(UnitIndex unit, const Buffer& unit_data) {
  const int index = static_cast<int>(unit);
  const auto unit_fragments = demuxer_->DemuxUnit(unit_data.span(), media_.description().unit_offsets(index));
  if (!unit_fragments) return ForwardError(unit_fragments);
  lacks_earlier_unit_ = false;
  std::vector<BufferList> outputs(media_.track_count());
  for (TrackIndex track = 0; track < outputs.size(); ++track) {
    std::vector<TrackFragment> fragments = SelectFragments(*unit_fragments, media_.GetTrack(track), index);
    if (track != kVideoTrack && media_.description().ts_stride() != 0) {
      const size_t byte_count = fragments.empty() ? 0 : fragments.front().data.front().size();
      lacks_earlier_unit_ |= byte_count != media_.GetTrack(track).byte_counts(index);
    }
    const uint32_t timescale = media_.GetMovieTrack(track).timescale;
    RetimeFragments(media_.GetTrack(track), timescale, index, fragments);
    if (fragments.empty()) continue;
    if (track != kVideoTrack) {
      for (const TrackFragment& fragment : std::exchange(fragments, {}))
        AppendSplitAtGaps(fragment, timescale, fragments);
    }
    PrependLeadingGap(media_.GetTrack(track), timescale, index, fragments);
    outputs[track] = track == kVideoTrack && media_.description().ts_stride() == 0
                         ? SliceMovieFragment(unit + 1, fragments, unit_data)
                         : BufferList{WriteMovieFragment(unit + 1, fragments)};
  }
  return outputs;
}

}  // namespace stripecast
