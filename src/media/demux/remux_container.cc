#include "media/demux/remux_container.h"

#include <algorithm>

#include "media/demux/audio_label.h"
#include "media/demux/frame_queue.h"
#include "media/demux/part_reader.h"
#include "media/demux/track_selection.h"
#include "media/mp4/fragment_writer.h"
#include "media/subtitles/subtitle_reader.h"

namespace stripecast {
namespace {

// How much to read ahead for a track that has no frame queued, before concluding that it has ended or has a gap.
constexpr size_t kMaxInterleaveSize = 32 << 20;

struct RemuxInput {
  PartReader reader;
  std::map<int, size_t> tracks;  // By stream index.
  SubtitleReader subtitle_reader{reader.first_demuxer()};
  size_t probed_stream_count = reader.first_demuxer().streams().size();
  bool has_ended = false;
};

// Merges the tracks' frames by time. Offsets count the bytes of that sequence, as an upper bound for the output's.
class RemuxContainer : public Container {
 public:
  RemuxContainer(std::deque<RemuxInput> inputs, TrackSelection selection, std::deque<FrameQueue> queues)
      : inputs_(std::move(inputs)), selection_(std::move(selection)), queues_(std::move(queues)) {}

  bool is_remuxer() const override { return true; }
  const proto::MediaDescription& GetDescription() const override { return selection_.description; }
  uint64_t GetEndOffset() const override { return end_offset_; }

  Result<std::optional<CutPoint>> ReadCutPoint() override {
    if (const Result<> filled = FillQueues(); !filled) return ForwardError(filled);
    const auto queue = std::ranges::min_element(
        queues_, {}, [](const FrameQueue& entry) { return entry.has_frame() ? entry.GetNextTime() : Duration::max(); });
    if (!queue->has_frame()) return std::nullopt;
    CutPoint point{.offset = end_offset_, .kind = CutPoint::Kind::kAudio, .time = queue->GetNextTime()};
    frames_.push_back({static_cast<size_t>(queue - queues_.begin()), end_offset_, queue->TakeFrame()});
    const Sample& sample = frames_.back().frame.sample;
    if (queue == queues_.begin()) point.kind = CutPoint::GetVideoKind(sample.is_keyframe());
    point.duration = ConvertTicksToDuration(sample.duration, queue->timescale());
    point.presentation_delay =
        ConvertTicksToDuration(frames_.back().frame.decode_time + sample.composition_offset, queue->timescale()) -
        point.time;
    end_offset_ += sample.size + kMaxSampleOverhead;
    return point;
  }

  Result<Buffer> ReadUnitData(const PlannedUnit& unit) override {
    const bool is_first_unit = fragment_count_ == 0;
    if (is_first_unit) WriteHeader();
    std::vector<TrackFragment> fragments(queues_.size());
    const auto end = std::ranges::lower_bound(frames_, unit.end_offset, {}, &MergedFrame::offset);
    for (const auto& [track, offset, frame] : std::ranges::subrange(frames_.begin(), end)) {
      TrackFragment& fragment = fragments[track];
      fragment.track_id = track + 1;
      if (!fragment.decode_time) fragment.decode_time = frame.decode_time + decode_offsets_[track];
      fragment.samples.push_back(frame.sample);
      fragment.data.emplace_back(frame.packet->data, frame.packet->size);
    }
    std::erase_if(fragments, [](const TrackFragment& fragment) { return fragment.samples.empty(); });
    Buffer data = WriteMovieFragment(++fragment_count_, fragments,
                                     is_first_unit ? AsBytes(GetDescription().movie_header()) : ByteSpan());
    frames_.erase(frames_.begin(), end);
    return data;
  }

  Result<Summary> FinishReading() override {
    if (const size_t count = queues_.front().unhidden_frame_count(); count > 0) {
      selection_.warnings.push_back(
          fmt::format("{} video frames that the source hides at its cuts are kept and shown for an instant, because "
                      "the frames after "
                      "them need them; cut at keyframes to avoid that",
                      count));
    }
    for (const FrameQueue& queue : queues_) {
      if (const auto warning = queue.DescribeAacChanges()) selection_.warnings.push_back(*warning);
    }
    std::vector<CueList> subtitles;
    for (RemuxInput& input : inputs_) {
      for (const AVStream* late_stream : input.reader.first_demuxer().streams().subspan(input.probed_stream_count)) {
        selection_.ReportOmission(DescribeStream(*late_stream),
                                  "it first appears after the part of the file that is probed for tracks");
      }
      std::ranges::move(input.subtitle_reader.TakeTracks(), std::back_inserter(subtitles));
    }
    for (CueList& list : subtitles) list.ShiftCues(time_shift_);
    return Summary{{.init_segment = GetDescription().movie_header(), .warnings = selection_.warnings},
                   std::move(subtitles)};
  }

 private:
  struct MergedFrame {
    size_t track = 0;
    uint64_t offset = 0;
    Frame frame;
  };

  Result<> FillQueues() {
    const auto lacks_frame = [&](const auto& entry) { return !queues_[entry.second].has_frame(); };
    for (RemuxInput& input : inputs_) {
      while (!input.has_ended && std::ranges::any_of(input.tracks, lacks_frame)) {
        size_t memory_size = 0;
        for (const auto& [stream_index, track] : input.tracks) memory_size += queues_[track].memory_size();
        if (memory_size > kMaxInterleaveSize && !std::ranges::all_of(input.tracks, lacks_frame)) break;
        if (Result<> added = ReadPacket(input); !added) return added;
      }
    }
    return {};
  }

  Result<> ReadPacket(RemuxInput& input) {
    Result<Packet> packet = input.reader.ReadPacket();
    if (!packet) return ForwardError(packet);
    if (*packet == nullptr) {
      input.has_ended = true;
      for (const auto& [stream_index, track] : input.tracks) queues_[track].FinishStream();
      return {};
    }
    input.subtitle_reader.AddPacket(**packet);
    const auto track = input.tracks.find((*packet)->stream_index);
    return track == input.tracks.end() ? Result<>() : queues_[track->second].AddPacket(std::move(*packet));
  }

  // Decode times in MP4 are unsigned, so an edit list restores those that were negative.
  void WriteHeader() {
    for (const FrameQueue& queue : queues_) time_shift_ = std::max(time_shift_, queue.untimed_lead());
    TrackEdits edits;
    for (const FrameQueue& queue : queues_) {
      const int64_t shift = ConvertDurationToTicks(time_shift_, queue.timescale());
      decode_offsets_.push_back(std::max(shift, -queue.min_decode_time()));
      edits[decode_offsets_.size()] = decode_offsets_.back() - shift;
    }
    selection_.description.set_movie_header(WriteInitSegment(AsBytes(GetDescription().movie_header()), edits));
  }

  std::deque<RemuxInput> inputs_;
  TrackSelection selection_;
  std::deque<FrameQueue> queues_;
  std::deque<MergedFrame> frames_;
  std::vector<int64_t> decode_offsets_;  // For each track.
  Duration time_shift_{};                // Moves frames without timestamps to time 0.
  uint64_t end_offset_ = 0;
  uint32_t fragment_count_ = 0;
};

struct TrackOrigin {
  size_t input_index = 0;
  int stream_index = 0;
  std::optional<AacPlan> aac_plan;
};

Result<std::vector<TrackOrigin>> SelectTracks(MediaInput& media, TrackSelection& selection) {
  std::vector<std::unique_ptr<Demuxer>> demuxers;
  std::vector<HeaderTrack> tracks;
  std::map<const AVStream*, TrackOrigin> origins_by_stream;
  for (TrackInput& input : media.streams) {
    const bool needs_video = demuxers.empty() && media.main_track == MainTrack::kVideo;
    Result<std::unique_ptr<Demuxer>> demuxer = OpenDemuxer(input.parts.front());
    const auto streams = demuxer ? selection.FindMainStreams(**demuxer, needs_video) : ForwardError(demuxer);
    auto input_tracks = streams ? ReadFirstPackets(**demuxer, *streams) : ForwardError(streams);
    if (!input_tracks) return ForwardError(input_tracks);
    const Result<std::map<int, AacPlan>> aac_plans = PlanAacStreams(input, **demuxer);
    if (!aac_plans) return ForwardError(aac_plans);
    for (HeaderTrack& track : *input_tracks) {
      TrackOrigin& origin = origins_by_stream[track.stream] = {demuxers.size(), track.stream->index};
      if (const auto plan = aac_plans->find(origin.stream_index); plan != aac_plans->end() && track.first_packet) {
        origin.aac_plan = plan->second;
        DeclareAacFormat(plan->second.format, track);
      }
      if (IsAudioStream(*track.stream) && track.first_packet) track.manifest_label = TakeAudioLabel(input);
      tracks.push_back(std::move(track));
    }
    demuxers.push_back(std::move(*demuxer));
  }
  if (const Result<> added = selection.AddTracksAndHeader(tracks); !added) return ForwardError(added);
  std::vector<TrackOrigin> origins;
  origins.reserve(tracks.size());
  for (const HeaderTrack& track : tracks) origins.push_back(origins_by_stream.at(track.stream));
  return origins;
}

}  // namespace

Result<std::unique_ptr<Container>> OpenRemuxContainer(MediaInput media) {
  TrackSelection selection;
  const Result<std::vector<TrackOrigin>> origins = SelectTracks(media, selection);
  if (!origins) return ForwardError(origins);
  const Result<Movie> movie = Movie::Parse(AsBytes(selection.description.movie_header()));
  if (!movie) return ForwardError(movie);
  std::deque<RemuxInput> remux_inputs;
  for (TrackInput& input : media.streams) {
    Result<PartReader> reader = PartReader::Open(std::move(input));
    if (!reader) return ForwardError(reader);
    remux_inputs.push_back({std::move(*reader)});
  }
  std::deque<FrameQueue> queues;
  for (const auto& [input_index, stream_index, aac_plan] : *origins) {
    RemuxInput& input = remux_inputs[input_index];
    input.tracks[stream_index] = queues.size();
    queues.emplace_back(*input.reader.first_demuxer().streams()[stream_index], movie->tracks[queues.size()].timescale,
                        aac_plan);
  }
  return std::make_unique<RemuxContainer>(std::move(remux_inputs), std::move(selection), std::move(queues));
}

}  // namespace stripecast
