#include "media/mpegts/ts_container.h"

#include "media/codecs/aac_transcoder.h"
#include "media/mpegts/pid_map.h"
#include "media/mpegts/ts_index.h"

namespace stripecast {
namespace {

// Timestamps that were rounded to 1 ms give steps that differ by up to this much.
constexpr int64_t kMaxStepError = 2 * kTsTimescale / 1000;

uint32_t ClampDuration(int64_t duration) { return std::clamp<int64_t>(duration, 1, INT32_MAX); }

// Gateways hold the description in memory, and it travels in one message.
constexpr double kMaxEncodedAacSize = 8 << 20;
constexpr double kMinAacBitrateFraction = 1.0 / 3;

// Changes `plans` so that the frames to encode fit in kMaxEncodedAacSize. Returns whether any remain.
bool LimitEncodedAac(std::map<int, AacPlan>& plans, std::vector<std::string>& warnings) {
  double encoded_size = 0;
  for (const auto& [track, plan] : plans)
    encoded_size += ToSeconds(plan.encoded_duration) * static_cast<double>(AacTranscoder::GetBitrate(plan.format)) / 8;
  if (encoded_size <= kMaxEncodedAacSize) return encoded_size > 0;
  const double fraction = kMaxEncodedAacSize / encoded_size;
  for (auto& [track, plan] : plans) {
    if (plan.encoded_duration == 0s) continue;
    plan.bitrate_fraction = fraction;
    warnings.push_back(fmt::format(
        "audio track {} changes its configuration, and {:.0f} s of it would need over {} MiB when encoded again, so "
        "{}; "
        "to avoid that, encode the file's audio in one format",
        track + 1, ToSeconds(plan.encoded_duration), kMaxEncodedAacSize / (1 << 20),
        fraction >= kMinAacBitrateFraction
            ? fmt::format("they get {:.0f}% of the usual bitrate", 100 * fraction)
            : "over HLS and DASH only its longest format plays correctly, and a browser can stop at another"));
    if (fraction >= kMinAacBitrateFraction) continue;
    plan = plan.IsLossless(plan.longest_format) ? AacPlan{plan.format, plan.is_upmixed} : AacPlan{plan.longest_format};
  }
  return fraction >= kMinAacBitrateFraction;
}

// Indexes the file in PrepareReading, so that opening it stays cheap.
class TsContainer : public Container {
 public:
  TsContainer(InputFile file, TsTracks tracks, TsFraming framing, Duration max_gap)
      : file_(std::move(file)),
        tracks_(std::move(tracks)),
        framing_(framing),
        max_gap_(ConvertDurationToTicks(max_gap, kTsTimescale)) {
    tracks_.selection.description.set_ts_stride(framing.stride);
    tracks_.selection.description.set_ts_first_offset(framing.first_offset);
  }

  const proto::MediaDescription& GetDescription() const override { return tracks_.selection.description; }
  uint64_t GetEndOffset() const override { return file_.size(); }

  Result<> PrepareReading() override {
    Result<TsIndex> index = IndexTsFile(file_, tracks_, {});
    if (!index) return ForwardError(index);
    std::map<int, AacPlan> plans = index->aac_plans;
    const bool needs_encoding = LimitEncodedAac(plans, tracks_.selection.warnings);
    if (Result<> declared = plans.empty() ? Result<>() : tracks_.DeclareAacPlans(plans); !declared) return declared;
    if (needs_encoding) index = IndexTsFile(file_, tracks_, plans);
    return index ? AdoptIndex(std::move(*index)) : ForwardError(index);
  }

  Result<std::optional<CutPoint>> ReadCutPoint() override {
    if (cut_points_.empty()) return std::nullopt;
    const CutPoint point = cut_points_.front();
    cut_points_.pop_front();
    return point;
  }

  Result<Buffer> ReadUnitData(const PlannedUnit& unit) override {
    return file_.ReadRange(unit.begin_offset, unit.end_offset - unit.begin_offset);
  }

  Result<std::vector<TrackTiming>> ReadUnitTimings(const PlannedUnit& unit) override {
    const Result<TrackTiming> video = TakeVideoTiming(unit);
    if (!video) return ForwardError(video);
    std::vector<TrackTiming> timings = {*video};
    for (int track = 1; track < GetDescription().tracks_size(); ++track)
      timings.push_back(TakeAudioTiming(track, unit));
    return timings;
  }

  Result<Summary> FinishReading() override {
    std::ranges::copy(index_->warnings, std::back_inserter(tracks_.selection.warnings));
    return Summary{{.init_segment = index_->init_segment, .warnings = tracks_.selection.warnings}};
  }

 private:
  Result<> AdoptIndex(TsIndex index) {
    if (Result<> assigned = AssignTsTimes(GetDescription(), max_gap_, index); !assigned) return assigned;
    const Result<Movie> movie = Movie::Parse(AsBytes(GetDescription().movie_header()));
    if (!movie) return ForwardError(movie);
    for (const MovieTrack& track : movie->tracks) timescales_.push_back(track.timescale);
    audio_times_.resize(timescales_.size());
    index_ = std::move(index);
    ListCutPoints();
    return {};
  }

  void ListCutPoints() {
    const std::deque<TsVideoFrame>& frames = index_->video_frames;
    const auto convert = [](int64_t ticks) { return ConvertTicksToDuration(ticks, kTsTimescale); };
    for (size_t index = 0; index < frames.size(); ++index) {
      const TsVideoFrame& frame = frames[index];
      const Duration time = convert(frame.decode_time);
      const Duration duration = convert(GetFrameDuration(index));
      if (frame.is_cut_point) {
        cut_points_.push_back({frame.cut_offset, CutPoint::GetVideoKind(frame.is_keyframe), time, duration,
                               convert(frame.composition_offset - frames.front().composition_offset)});
      } else if (!cut_points_.empty()) {
        cut_points_.back().duration = time + duration - cut_points_.back().time;
      }
    }
    for (const std::deque<TsAudioRun>& runs : index_->audio_runs) {
      for (std::optional<uint64_t> last_offset; const TsAudioRun& run : runs) {
        const auto next_frame = std::ranges::upper_bound(frames, run.cut_offset, {}, &TsVideoFrame::cut_offset);
        const bool is_inside_frame = next_frame != frames.begin() && next_frame[-1].end_offset > run.cut_offset;
        if (std::exchange(last_offset, run.cut_offset) == run.cut_offset || is_inside_frame) continue;
        cut_points_.push_back({run.cut_offset, CutPoint::Kind::kAudio, convert(run.time)});
      }
    }
    std::ranges::stable_sort(cut_points_, {}, &CutPoint::offset);
  }

  // The last frame lasts as long as the one before it.
  [[nodiscard]] int64_t GetFrameDuration(size_t index) const {
    const std::deque<TsVideoFrame>& frames = index_->video_frames;
    if (frames.size() == 1) return kDefaultTsStep;
    index = std::min(index, frames.size() - 2);
    return frames[index + 1].decode_time - frames[index].decode_time;
  }

  [[nodiscard]] int64_t RescaleTime(int track, int64_t ticks) const {
    return av_rescale(ticks, timescales_[track], kTsTimescale);
  }

  // Returns whether the PES packets of the frames from `begin` to `end` state their sizes and times.
  [[nodiscard]] bool AreFramesRegular(size_t begin, size_t end) const {
    for (size_t index = begin; index < end; ++index) {
      if (!index_->video_frames[index].is_whole_pes || GetFrameDuration(index) > kMaxTsStep) return false;
    }
    return end - begin >= 2 && std::abs(GetFrameDuration(end - 1) - GetFrameDuration(end - 2)) <= kMaxStepError;
  }

  Result<TrackTiming> TakeVideoTiming(const PlannedUnit& unit) {
    const std::deque<TsVideoFrame>& frames = index_->video_frames;
    const size_t end =
        std::ranges::lower_bound(frames, unit.end_offset, {}, &TsVideoFrame::cut_offset) - frames.begin();
    const size_t begin = std::exchange(next_frame_index_, end);
    if (begin == end) return TrackTiming();
    TrackTiming timing{RescaleTime(0, frames[begin].decode_time)};
    if (AreFramesRegular(begin, end)) return timing;
    proto::SampleTable& table = timing.table.emplace();
    const auto get_stream_offset = [&](size_t index) {
      return index < frames.size() ? frames[index].stream_offset : index_->video_stream_size;
    };
    for (size_t index = begin; index < end; ++index) {
      table.add_sizes(get_stream_offset(index + 1) - get_stream_offset(index));
      table.add_durations(ClampDuration(RescaleTime(0, GetFrameDuration(index))));
      table.add_composition_offsets(static_cast<int32_t>(RescaleTime(0, frames[index].composition_offset)));
    }
    // A recording can start inside a frame, whose bytes then precede the first frame.
    const uint64_t cut_offset = frames[begin].cut_offset + (frames[begin].is_cut_point ? 0 : 1);
    const Result<std::string> skipped = ReadVideoStream(unit.begin_offset, cut_offset, begin == 0 ? SIZE_MAX : 0);
    const Result<std::string> tail = ReadVideoStream(
        unit.end_offset, file_.size(),
        end < frames.size() && frames[end - 1].end_offset > unit.end_offset ? frames[end].cut_distance : 0);
    if (!skipped || !tail) return ForwardError(skipped ? tail : skipped);
    table.set_skipped_size(skipped->size() + frames[begin].cut_distance);
    table.set_tail(*tail);
    return timing;
  }

  // Returns the first `max_size` payload bytes of the video's PES packets between two offsets of the file.
  [[nodiscard]] Result<std::string> ReadVideoStream(uint64_t begin_offset, uint64_t end_offset, size_t max_size) const {
    begin_offset = std::max<uint64_t>(begin_offset, framing_.first_offset);
    std::string bytes;
    PesReader pes_reader;
    for (TsPacketReader reader(file_.Slice(begin_offset, end_offset), {0, framing_.stride});
         bytes.size() < max_size && reader.has_packet();) {
      const Result<TsPacket> packet = reader.ReadPacket();
      if (!packet) return ForwardError(packet);
      if (pid_map_.FindTrack(packet->pid, begin_offset + reader.offset()) == 0U)
        bytes += AsText(pes_reader.AddPacket(*packet).payload);
    }
    return bytes.substr(0, max_size);
  }

  // A frame follows the previous one exactly, unless its timestamp is at least half a frame from there.
  TrackTiming TakeAudioTiming(int track, const PlannedUnit& unit) {
    std::deque<TsAudioRun>& runs = index_->audio_runs[track - 1];
    const int64_t frame_duration = GetDescription().tracks(track).frame_duration();
    std::optional<int64_t>& time = audio_times_[track];
    TrackTiming timing;
    proto::SampleTable table;
    for (; !runs.empty() && (runs.front().offset < unit.end_offset || unit.end_offset == file_.size());
         runs.pop_front()) {
      if (!time) time = RescaleTime(track, runs.front().time);
      if (!timing.decode_time) timing.decode_time = time;
      table.set_ends_stream(runs.front().offset == file_.size());
      int64_t error =
          runs.size() == 1 ? 0 : RescaleTime(track, runs[1].time) - *time - runs.front().frame_count * frame_duration;
      if (2 * std::abs(error) < frame_duration) error = 0;
      const bool ends_unit = runs.size() > 1 && runs[1].offset >= unit.end_offset && unit.end_offset < file_.size();
      for (int64_t later_count = runs.front().frame_count - int64_t{1}; later_count >= 0; --later_count) {
        // A gap lengthens the last frame, or precedes the next unit. An overlap shortens as many frames as it covers.
        const int64_t change =
            later_count == 0 ? error : std::min<int64_t>(0, error + later_count * (frame_duration - 1));
        const int64_t duration = std::max<int64_t>(1, frame_duration + change);
        table.add_durations(ClampDuration(ends_unit ? std::min(duration, frame_duration) : duration));
        error -= duration - frame_duration;
        *time += duration;
      }
    }
    if (index_->aac_edits.contains(track)) TakeAacEdits(index_->aac_edits.at(track), unit, table);
    if (table.ends_stream() || !table.aac_edits().empty() ||
        std::ranges::count(table.durations(), frame_duration) < table.durations_size())
      timing.table = std::move(table);
    return timing;
  }

  void TakeAacEdits(std::deque<TsAacEdit>& edits, const PlannedUnit& unit, proto::SampleTable& table) const {
    bool has_change = false;
    for (; !edits.empty() && (edits.front().offset < unit.end_offset || unit.end_offset == file_.size());
         edits.pop_front()) {
      if (edits.front().offset == file_.size()) table.set_ends_stream(true);
      has_change |= edits.front().edit.ByteSizeLong() > 0;
      *table.add_aac_edits() = std::move(edits.front().edit);
    }
    if (!has_change) table.clear_aac_edits();
  }

  InputFile file_;
  TsTracks tracks_;
  TsFraming framing_;
  int64_t max_gap_;
  PidMap pid_map_{tracks_.selection.description};
  std::optional<TsIndex> index_;
  std::deque<CutPoint> cut_points_;
  std::vector<uint32_t> timescales_;
  size_t next_frame_index_ = 0;
  std::vector<std::optional<int64_t>> audio_times_;  // Of the next frame, by track index.
};

}  // namespace

Result<std::unique_ptr<Container>> OpenTsContainer(const InputFile& file, Duration max_gap, SourceUse use) {
  const Result<Buffer> file_start = file.ReadRange(0, kFramingProbeSize);
  if (!file_start) return ForwardError(file_start);
  const std::optional<TsFraming> framing = DetectTsFraming(file_start->span());
  if (!framing) {
    return MakeError(ErrorCode::kInvalidArgument, "the file is corrupt: its first {} bytes have no MPEG-TS packets",
                     file_start->size());
  }
  if (const uint64_t partial_size = (file.size() - framing->first_offset) % framing->stride; partial_size != 0) {
    return MakeTruncationError(file, "last MPEG-TS packet", file.size() - partial_size + framing->stride);
  }
  Result<TsTracks> tracks = SelectTsTracks(file, *framing, use);
  if (!tracks) return ForwardError(tracks);
  return std::make_unique<TsContainer>(file, std::move(*tracks), *framing, max_gap);
}

}  // namespace stripecast
