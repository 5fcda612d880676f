#include "media/remux_container.h"

#include <algorithm>
#include <thread>

#include "media/input/frame_queue.h"
#include "media/input/subtitle_reader.h"
#include "media/mp4/fragment_writer.h"
#include "media/ts/elementary_stream.h"

namespace stripecast {
namespace {

// How much to read ahead for a track that has no frame queued, before concluding that it has ended or has a gap.
constexpr size_t kMaxInterleaveSize = 32 << 20;

// Merges the tracks' frames by time. Offsets count the bytes of that sequence, as an upper bound for the output's.
class RemuxContainer : public Container {
 public:
  RemuxContainer(const InputFile& file, std::unique_ptr<Demuxer> demuxer, TrackSelection selection, const Movie& movie)
      : demuxer_(std::move(demuxer)),
        selection_(std::move(selection)),
        subtitle_reader_(*demuxer_),
        hash_thread_(
            [this, file](const std::stop_token& stop_token) { source_sha256_ = file.ComputeSha256(stop_token); }) {
    for (size_t track = 0; track < movie.tracks.size(); ++track) {
      queues_.emplace_back(*demuxer_->streams()[selection_.stream_indexes[track]], movie.tracks[track].timescale);
    }
  }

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
    end_offset_ += sample.size + kMaxSampleOverhead;
    return point;
  }

  Result<Buffer> ReadUnitData(const PlannedUnit& unit) override {
    if (unit.begin_offset == 0) WriteHeader();
    std::vector<TrackFragment> fragments(queues_.size());
    const auto end = std::ranges::lower_bound(frames_, unit.end_offset, {}, &MergedFrame::offset);
    for (const auto& [track, offset, frame] : std::ranges::subrange(frames_.begin(), end)) {
      TrackFragment& fragment = fragments[track];
      fragment.track_id = track + 1;
      if (!fragment.decode_time) fragment.decode_time = frame.decode_time + *edits_.at(fragment.track_id);
      fragment.samples.push_back(frame.sample);
      fragment.data.emplace_back(frame.packet->data, frame.packet->size);
    }
    std::erase_if(fragments, [](const TrackFragment& fragment) { return fragment.samples.empty(); });
    Buffer data = WriteMovieFragment(++fragment_count_, fragments,
                                     unit.begin_offset == 0 ? AsBytes(GetDescription().movie_header()) : ByteSpan());
    frames_.erase(frames_.begin(), end);
    return data;
  }

  Result<Summary> FinishReading() override {
    hash_thread_.join();
    if (!source_sha256_) return ForwardError(source_sha256_);
    for (const AVStream* late_stream : demuxer_->streams().subspan(probed_stream_count_)) {
      selection_.omitted_streams.push_back(DescribeStream(*late_stream));
    }
    return Summary{{.source_sha256 = *source_sha256_,
                    .init_segment = GetDescription().movie_header(),
                    .warnings = selection_.FormatWarnings("is left out")},
                   subtitle_reader_.TakeTracks()};
  }

 private:
  struct MergedFrame {
    size_t track = 0;
    uint64_t offset = 0;
    Frame frame;
  };

  Result<> FillQueues() {
    while (!has_reached_end_ && !std::ranges::all_of(queues_, &FrameQueue::has_frame)) {
      size_t memory_size = 0;
      for (const FrameQueue& queue : queues_) memory_size += queue.memory_size();
      if (memory_size > kMaxInterleaveSize && std::ranges::any_of(queues_, &FrameQueue::has_frame)) break;
      Result<Packet> packet = demuxer_->ReadPacket();
      if (!packet) return ForwardError(packet);
      if (*packet == nullptr) {
        has_reached_end_ = true;
        std::ranges::for_each(queues_, &FrameQueue::FinishStream);
        break;
      }
      subtitle_reader_.AddPacket(**packet);
      const std::vector<int>& indexes = selection_.stream_indexes;
      const auto index = std::ranges::find(indexes, (*packet)->stream_index);
      if (index == indexes.end()) continue;
      if (Result<> added = queues_[index - indexes.begin()].AddPacket(std::move(*packet)); !added) return added;
    }
    return {};
  }

  // Decode times in MP4 are unsigned, so an edit list restores those that were negative.
  void WriteHeader() {
    for (size_t track = 0; track < queues_.size(); ++track) edits_[track + 1] = -queues_[track].min_decode_time();
    selection_.description.set_movie_header(WriteInitSegment(AsBytes(GetDescription().movie_header()), edits_));
  }

  std::unique_ptr<Demuxer> demuxer_;
  size_t probed_stream_count_ = demuxer_->streams().size();
  TrackSelection selection_;
  SubtitleReader subtitle_reader_;
  std::deque<FrameQueue> queues_;
  std::deque<MergedFrame> frames_;
  TrackEdits edits_;
  uint64_t end_offset_ = 0;
  uint32_t fragment_count_ = 0;
  bool has_reached_end_ = false;
  Result<std::string> source_sha256_;
  std::jthread hash_thread_;
};

}  // namespace

Result<std::unique_ptr<Container>> OpenRemuxContainer(const InputFile& file, TrackSelection selection) {
  Result<std::unique_ptr<Demuxer>> demuxer = Demuxer::Open(file);
  if (!demuxer) return ForwardError(demuxer);
  const std::string header = selection.description.movie_header();
  const Result<Movie> movie = Movie::Parse(AsBytes(header));
  if (!movie) return ForwardError(movie);
  return std::make_unique<RemuxContainer>(file, std::move(*demuxer), std::move(selection), *movie);
}

}  // namespace stripecast
