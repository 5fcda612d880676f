#include "media/media_file.h"

#include <thread>
#include <variant>

#include "base/sha256.h"
#include "media/demux/audio_label.h"
#include "media/demux/demuxer.h"
#include "media/demux/part_demuxer.h"
#include "media/demux/remux_container.h"
#include "media/description_builder.h"
#include "media/mp4/mp4_container.h"
#include "media/mpegts/ts_container.h"
#include "media/subtitles/subtitle_file.h"
#include "media/timeline/part_times.h"
#include "media/track_roles.h"
#include "media/tracks/encrypted_container.h"
#include "media/validation/declared_length.h"
#include "media/validation/last_frame_check.h"
#include "media/validation/mp4_track_id_check.h"
#include "media/validation/segment_check.h"
#include "media/validation/structure_check.h"

namespace stripecast {
namespace {

constexpr Duration kSlowSeekPreRoll = 15s;

// Checks `file`, which has the bytes of `part`. Returns a container for its unchanged bytes if they need no remuxing
// and have a `use`; otherwise null.
Result<std::unique_ptr<Container>> OpenUnchangedContainer(const InputFile& file, const InputPart& part,
                                                          std::optional<SourceUse> use) {
  if (const Result<> checked = CheckMp4TrackIds(file); !checked) return ForwardError(checked);
  const Result<Buffer> file_start = file.ReadRange(0, kMaxBoxHeaderSize);
  if (!file_start) return ForwardError(file_start);
  if (HasMp4Signature(file_start->span())) {
    Result<Mp4Index> index = IndexMp4File(file);
    if (!index) return ForwardError(index);
    if (!use) index->remux_reason = "its tracks or periods are in separate files or are clipped";
    if (index->remux_reason.empty()) return OpenMp4Container(file, std::move(*index), *use);
    if (!index->is_encrypted) return nullptr;
    return MakeError(
        ErrorCode::kInvalidArgument,
        "the file is encrypted and {}; package it as fragmented MP4 with interleaved fragments of up to 3 s",
        index->remux_reason);
  }
  if (const Result<> checked = CheckDeclaredLength(file); !checked) return ForwardError(checked);
  const Result<std::unique_ptr<Demuxer>> demuxer = Demuxer::OpenHeader(file);
  if (!demuxer) return ForwardError(demuxer);
  if (use && (*demuxer)->HasFormat("mpegts")) return OpenTsContainer(file, GetMaxTsGap(part), *use);
  if ((*demuxer)->HasFormat("mpeg,mpegts,mpegvideo,h264,hevc,m4v,nut")) {
    if (const Result<> checked = CheckLastFrames(file); !checked) return ForwardError(checked);
  }
  return nullptr;
}

// Returns null for a package that needs remuxing, which must wait until its parts are placed.
Result<std::unique_ptr<Container>> OpenContainer(const InputFile& source, const MediaInput& media, SourceUse use) {
  const std::vector<TrackInput>& inputs = media.streams;
  const bool is_one_part = inputs.size() == 1 && inputs.front().parts.size() == 1;
  const auto part_use = is_one_part && media.main_track == MainTrack::kVideo ? std::optional(use) : std::nullopt;
  for (const TrackInput& input : inputs) {
    for (const InputPart& part : input.parts) {
      const Result<InputFile> file = is_one_part ? source : InputFile::Concatenate({&part.ranges, 1});
      const Result<> checked = file ? CheckSegmentSizes(part) : ForwardError(file);
      auto container = checked ? OpenUnchangedContainer(*file, part, part_use) : ForwardError(checked);
      if (!container && !is_one_part)
        return MakeError(container.error().code, "{}: {}", input.name, container.error().message);
      if (!container || *container) return container;
    }
  }
  return inputs.front().is_packaged ? nullptr : OpenRemuxContainer(media);
}

using RemuxerFactory = decltype(&OpenRemuxContainer);

class MediaSource : public FragmentSource {
 public:
  // `open_remuxer` replaces a `container` that is null, or whose input is clipped.
  MediaSource(std::unique_ptr<Container> container, RemuxerFactory open_remuxer, SourceUse use, InputFile file,
              std::shared_ptr<TitleTimeline> timeline, size_t rendition)
      : container_(std::move(container)),
        open_remuxer_(open_remuxer),
        use_(use),
        file_(std::move(file)),
        timeline_(std::move(timeline)),
        rendition_(rendition) {}

  Result<std::optional<SourceUnit>> ReadUnit() override {
    if (const Result<> prepared = placement_ ? Result<>() : PrepareReading(); !prepared) return ForwardError(prepared);
    const Result<std::optional<PlannedUnit>> unit =
        std::visit([this](auto& planner) { return PlanUnit(planner); }, planner_);
    if (!unit) return ForwardError(unit);
    if (!*unit) {
      if (const Result<> finished = BuildSummary(); !finished) return ForwardError(finished);
      return std::nullopt;
    }
    const Result<Buffer> data = container_->ReadUnitData(**unit);
    if (!data) return ForwardError(data);
    if (const Result<> described = DescribeUnit(**unit, data->span()); !described) return ForwardError(described);
    pre_roll_ = ((*unit)->starts_on_keyframe ? Duration::zero() : pre_roll_) + (*unit)->duration;
    max_pre_roll_ = std::max(max_pre_roll_, pre_roll_);
    return SourceUnit{*data, (*unit)->duration, (*unit)->starts_on_keyframe};
  }

  SourceSummary GetSummary() override { return *summary_; }
  Result<std::string> HashSourceFile() override { return file_.ComputeSha256(); }
  uint64_t EstimateLength() const override { return file_.size(); }
  size_t EstimateTrackCount() const override {
    return container_ ? container_->GetDescription().tracks_size() : input_.streams.size();
  }
  const std::vector<TrackFragment>& GetFragments() const override { return description_builder_->fragments(); }
  void ExtendPrediction(proto::MediaDescription& prediction) const override {
    description_builder_->ExtendPrediction(FindOrigin(), prediction);
  }

 private:
  // This reads the whole source, which opening it need not do if its title is already saved.
  Result<> PrepareReading() {
    if (use_ == SourceUse::kSplitIntoTracks || !container_ || container_->is_remuxer()) StartHashing();
    const Result<> checked = CheckInputs();
    Result<TitleTimeline::Placement> placement =
        checked ? timeline_->PlaceRendition(rendition_) : ForwardError(checked);
    if (!placement) return ForwardError(placement);
    std::ranges::copy(placement->placed.warnings, std::back_inserter(warnings_));
    if (container_ && !placement->placed.is_clipped) {
      if (Result<> prepared = container_->PrepareReading(); !prepared) return prepared;
    } else {
      auto container = container_
                           ? OpenUnchangedContainer(file_, input_.streams.front().parts.front(), /*use=*/std::nullopt)
                           : nullptr;
      if (container) container = open_remuxer_(placement->placed.input);
      if (!container) return ForwardError(container);
      container_ = std::move(*container);
      StartHashing();
    }
    placement_ = std::move(*placement);
    return input_.main_track == MainTrack::kAudio ? AlignAudio() : Result<>();
  }

  void StartHashing() {
    if (hash_thread_.joinable()) return;
    hash_thread_ = std::jthread([this](const std::stop_token& token) { source_sha256_ = file_.ComputeSha256(token); });
  }

  // A file's own delay synchronizes its audio with the title. The clock of MPEG-TS or a package starts anywhere.
  Result<> AlignAudio() {
    const Result<PartTimes> times = MeasurePart(input_.streams.front().parts.front(), /*needs_ends=*/false);
    if (!times) return ForwardError(times);
    if (!times->is_transport_stream && !input_.streams.front().is_packaged) audio_origin_ = Duration::zero();
    planner_.emplace<AlignedUnitPlanner>(*timeline_->base(), audio_origin_);
    return {};
  }

  Result<> CheckInputs() {
    for (const TrackInput& input : input_.streams) {
      for (const InputPart& part : input.parts) {
        const Result<InputFile> file = InputFile::Concatenate({&part.ranges, 1});
        Result<> checked = file ? CheckStructure(*file) : ForwardError(file);
        if (checked && input.is_packaged) checked = CheckSegments(part, warnings_);
        if (!checked && input.is_packaged)
          return MakeError(checked.error().code, "{}: {}", input.name, checked.error().message);
        if (!checked) return checked;
      }
    }
    return {};
  }

  Result<std::optional<PlannedUnit>> PlanUnit(auto& planner) {
    while (planner.needs_point()) {
      const Result<std::optional<CutPoint>> point = container_->ReadCutPoint();
      if (!point) return ForwardError(point);
      if (*point) {
        planner.AddPoint(**point);
      } else {
        planner.FinishInput(container_->GetEndOffset());
      }
    }
    return planner.TakeUnit();
  }

  Result<> DescribeUnit(const PlannedUnit& unit, ByteSpan data) {
    if (!description_builder_) {  // A remuxer completes its header with unit 0.
      proto::MediaDescription description = container_->GetDescription();
      if (input_.main_track == MainTrack::kVideo && input_.streams.size() == 1) {
        TrackInput input = input_.streams.front();
        for (int index = 1; index < description.tracks_size(); ++index)
          OverrideLabel(TakeAudioLabel(input), *description.mutable_tracks(index)->mutable_label());
      }
      for (proto::MediaTrack& track : *description.mutable_tracks()) {
        const std::vector<proto::KeySystem>& systems = input_.streams.front().key_systems;
        if (!container_->is_remuxer()) track.mutable_key_systems()->Add(systems.begin(), systems.end());
      }
      for (const auto& [stream_id, label] : input_.streams.front().caption_labels) {
        proto::CaptionLabel& caption = *description.add_caption_labels();
        caption.set_stream_id(stream_id);
        *caption.mutable_label() = label;
      }
      description.set_manifest_sha256(HashManifest(input_));
      auto builder = DescriptionBuilder::Create(std::move(description));
      if (!builder) return ForwardError(builder);
      description_builder_ = std::move(*builder);
    }
    const Result<std::vector<TrackTiming>> timings = container_->ReadUnitTimings(unit);
    return timings ? description_builder_->AddUnit(data, *timings) : ForwardError(timings);
  }

  // Returns time 0 of the title on the units' timeline. It precedes their first frame if another rendition starts
  // earlier.
  [[nodiscard]] Duration FindOrigin() const {
    constexpr Duration kRoundingError = 5ms;
    const Duration first_time = description_builder_->FindFirstPresentationTime();
    if (input_.main_track == MainTrack::kAudio) return audio_origin_.value_or(first_time);
    if (timeline_->base() && description_builder_->has_video_frame())
      return description_builder_->GetFirstVideoTime() - placement_->video_lead;
    const Duration own_lead = placement_->placed.video_start_time - placement_->placed.start_time;
    return placement_->video_lead > own_lead + kRoundingError ? first_time - (placement_->video_lead - own_lead)
                                                              : first_time;
  }

  std::vector<proto::SubtitleTrack> CollectSubtitles(std::vector<CueList> lists,
                                                     std::vector<std::string>& warnings) const {
    const Duration video_time = description_builder_->GetFirstVideoTime();
    for (const TrackInput& input : placement_->placed.input.subtitles) {
      auto input_lists = ReadSubtitleInput(input, placement_->placed, FindOrigin() - video_time);
      if (!input_lists) {
        warnings.push_back(
            fmt::format("the subtitle file {} is left out: {}", input.name, input_lists.error().message));
        continue;
      }
      for (CueList& list : *input_lists) lists.emplace_back(std::move(list)).ShiftCues(video_time);
    }
    size_t total_size = 0;
    std::erase_if(lists, [&](const CueList& list) {
      if (const size_t size = total_size + list.track.ByteSizeLong(); size <= kMaxSubtitleSize) {
        total_size = size;
        return false;
      }
      warnings.push_back(
          fmt::format("{} is left out: a rendition has at most {} MiB of cues", list.name, kMaxSubtitleSize >> 20));
      return true;
    });
    return FinishCueLists(std::move(lists), warnings);
  }

  Result<> BuildSummary() {
    if (summary_) return {};
    if (!description_builder_) return MakeError(ErrorCode::kInvalidArgument, "the file has no frames with timestamps");
    Result<Container::Summary> summary = container_->FinishReading();
    if (!summary) return ForwardError(summary);
    if (!description_builder_->has_video_frame())
      return MakeError(ErrorCode::kInvalidArgument, "the video track has no frames");
    std::string description = description_builder_->FinishDescription(
        FindOrigin(), CollectSubtitles(std::move(summary->subtitles), summary->source.warnings));
    if (hash_thread_.joinable()) hash_thread_.join();
    if (!source_sha256_) return ForwardError(source_sha256_);
    summary_ = std::move(summary->source);
    summary_->source_sha256 = *source_sha256_;
    summary_->media_description = std::move(description);
    std::ranges::copy(warnings_, std::back_inserter(summary_->warnings));
    std::ranges::copy(description_builder_->warnings(), std::back_inserter(summary_->warnings));
    if (max_pre_roll_ > kSlowSeekPreRoll && input_.main_track == MainTrack::kVideo) {
      summary_->warnings.push_back(fmt::format(
          "units that start on a keyframe are up to {:.0f} s apart, so seeks are slow", ToSeconds(max_pre_roll_)));
    }
    return {};
  }

  std::unique_ptr<Container> container_;
  RemuxerFactory open_remuxer_;
  SourceUse use_;
  InputFile file_;
  std::shared_ptr<TitleTimeline> timeline_;
  size_t rendition_;
  const MediaInput& input_ = timeline_->GetInput(rendition_);
  std::optional<TitleTimeline::Placement> placement_;
  std::vector<std::string> warnings_;
  std::variant<UnitPlanner, AlignedUnitPlanner> planner_;
  std::optional<Duration> audio_origin_;
  std::unique_ptr<DescriptionBuilder> description_builder_;
  Duration pre_roll_{};
  Duration max_pre_roll_{};
  std::optional<SourceSummary> summary_;
  Result<std::string> source_sha256_;  // Empty if the units are the source.
  std::jthread hash_thread_;
};

}  // namespace

Result<std::unique_ptr<UnitSource>> OpenMediaInput(const MediaInput& input) {
  return OpenMediaInput(std::make_shared<TitleTimeline>(std::vector(1, std::vector(1, input))), 0);
}

Result<std::unique_ptr<UnitSource>> OpenMediaInput(std::shared_ptr<TitleTimeline> timeline, size_t rendition) {
  const MediaInput& input = timeline->GetInput(rendition);
  const Result<InputFile> source = ConcatenateInputs(input.streams);
  if (!source) return ForwardError(source);
  Result<std::unique_ptr<Container>> container = OpenContainer(*source, input, SourceUse::kStoredUnchanged);
  if (!container) return ForwardError(container);
  return std::make_unique<MediaSource>(std::move(*container), OpenRemuxContainer, SourceUse::kStoredUnchanged, *source,
                                       std::move(timeline), rendition);
}

Result<std::unique_ptr<FragmentSource>> OpenFragmentSource(std::shared_ptr<TitleTimeline> timeline, size_t rendition) {
  const MediaInput& input = timeline->GetInput(rendition);
  const Result<InputFile> source = ConcatenateInputs(input.streams);
  if (!source) return ForwardError(source);
  Result<std::unique_ptr<Container>> container = OpenContainer(*source, input, SourceUse::kSplitIntoTracks);
  const bool needs_slicing = !container && HasEncryptedTrack(input.streams);
  if (!container && !needs_slicing) return ForwardError(container);
  return std::make_unique<MediaSource>(std::move(container).value_or(nullptr),
                                       needs_slicing ? OpenEncryptedContainer : OpenRemuxContainer,
                                       SourceUse::kSplitIntoTracks, *source, std::move(timeline), rendition);
}

bool CanStoreUnchanged(const std::filesystem::path& path) {
  const Result<InputFile> file = InputFile::Open(path);
  const Result<Buffer> file_start = file ? file->ReadRange(0, kMaxBoxHeaderSize) : ForwardError(file);
  if (!file_start) return false;
  if (HasMp4Signature(file_start->span())) {
    const Result<Mp4Index> index = IndexMp4File(*file);
    return index && index->remux_reason.empty();
  }
  const Result<std::unique_ptr<Demuxer>> demuxer = Demuxer::OpenHeader(*file);
  return demuxer && (*demuxer)->HasFormat("mpegts");
}

std::string HashManifest(const MediaInput& input) {
  if (!input.streams.front().is_packaged) return "";
  Sha256 hash;
  for (const std::vector<TrackInput>* inputs : {&input.streams, &input.subtitles}) {
    for (const TrackInput& track : *inputs) {
      if (!track.is_packaged) continue;
      const proto::TrackLabel& label = track.label;
      hash.Update(AsBytes(fmt::format("{} {} {} {} {}\n", label.language(), label.name().size(), label.name(),
                                      label.is_default(), fmt::join(label.roles(), ","))));
      for (const proto::KeySystem& system : track.key_systems) hash.Update(AsBytes(system.hls_uri()));
      for (const InputPart& part : track.parts) {
        // The durations of an HLS playlist do not affect the title.
        const TimeWindow period =
            input.has_periods ? TimeWindow{part.start_time, part.start_time + part.duration} : TimeWindow();
        hash.Update(AsBytes(fmt::format("{} {} {} {}\n", part.ranges->size(), part.time_offset.count(),
                                        period.start.count(), period.end.count())));
      }
    }
  }
  return hash.FinishDigest();
}

}  // namespace stripecast
