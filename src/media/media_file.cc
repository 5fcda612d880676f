#include "media/media_file.h"

#include "media/input/declared_length.h"
#include "media/input/last_frame_check.h"
#include "media/mp4_container.h"
#include "media/remux_container.h"
#include "media/tracks/description_builder.h"
#include "media/ts_container.h"

namespace stripecast {
namespace {

constexpr Duration kSlowSeekPreRoll = 15s;

class MediaSource : public UnitSource {
 public:
  MediaSource(std::unique_ptr<Container> container, InputFile file)
      : container_(std::move(container)), file_(std::move(file)) {}

  Result<std::optional<SourceUnit>> ReadUnit() override {
    const Result<std::optional<PlannedUnit>> unit = PlanUnit();
    if (!unit) return ForwardError(unit);
    if (!*unit) {
      if (const Result<> finished = BuildSummary(); !finished) return ForwardError(finished);
      return std::nullopt;
    }
    const Result<Buffer> data = container_->ReadUnitData(**unit);
    if (!data) return ForwardError(data);
    if (const Result<> described = DescribeUnit(data->span()); !described) return ForwardError(described);
    pre_roll_ = ((*unit)->starts_on_keyframe ? Duration::zero() : pre_roll_) + (*unit)->duration;
    max_pre_roll_ = std::max(max_pre_roll_, pre_roll_);
    return SourceUnit{*data, (*unit)->duration, (*unit)->starts_on_keyframe};
  }

  SourceSummary GetSummary() override { return *summary_; }
  Result<std::string> HashSourceFile() override { return file_.ComputeSha256(); }
  uint64_t EstimateLength() const override { return file_.size(); }

 private:
  Result<std::optional<PlannedUnit>> PlanUnit() {
    while (planner_.needs_point()) {
      const Result<std::optional<CutPoint>> point = container_->ReadCutPoint();
      if (!point) return ForwardError(point);
      if (*point) {
        planner_.AddPoint(**point);
      } else {
        planner_.FinishInput(container_->GetEndOffset());
      }
    }
    return planner_.TakeUnit();
  }

  Result<> DescribeUnit(ByteSpan data) {
    if (!description_builder_) {  // A remuxer completes its header with unit 0.
      auto builder = DescriptionBuilder::Create(container_->GetDescription());
      if (!builder) return ForwardError(builder);
      description_builder_ = std::move(*builder);
    }
    return description_builder_->AddUnit(data);
  }

  Result<> BuildSummary() {
    if (summary_) return {};
    if (!description_builder_) return MakeError(ErrorCode::kInvalidArgument, "the file has no frames with timestamps");
    Result<Container::Summary> summary = container_->FinishReading();
    if (!summary) return ForwardError(summary);
    Result<std::string> description = description_builder_->FinishDescription(std::move(summary->subtitles));
    if (!description) return ForwardError(description);
    summary_ = std::move(summary->source);
    summary_->media_description = std::move(*description);
    if (max_pre_roll_ > kSlowSeekPreRoll) {
      summary_->warnings.push_back(fmt::format(
          "units that start on a keyframe are up to {:.0f} s apart, so seeks are slow", ToSeconds(max_pre_roll_)));
    }
    return {};
  }

  std::unique_ptr<Container> container_;
  InputFile file_;
  UnitPlanner planner_;
  std::unique_ptr<DescriptionBuilder> description_builder_;
  Duration pre_roll_{};
  Duration max_pre_roll_{};
  std::optional<SourceSummary> summary_;
};

Result<std::unique_ptr<Container>> OpenContainer(const InputFile& file) {
  if (file.size() == 0) return MakeError(ErrorCode::kInvalidArgument, "the file is empty");
  const Result<Buffer> file_start = file.ReadRange(0, kMaxBoxHeaderSize);
  if (!file_start) return ForwardError(file_start);
  if (HasMp4Signature(file_start->span())) {
    Result<Mp4Index> index = IndexMp4File(file);
    if (!index) return ForwardError(index);
    if (index->remux_reason.empty()) return OpenMp4Container(file, std::move(*index));
    if (index->is_encrypted) {
      return MakeError(
          ErrorCode::kInvalidArgument,
          "the file is encrypted and {}; package it as fragmented MP4 with interleaved fragments of up to 3 s",
          index->remux_reason);
    }
  }
  if (const Result<> checked = CheckDeclaredLength(file); !checked) return ForwardError(checked);
  Result<std::unique_ptr<Demuxer>> demuxer = Demuxer::Open(file);
  if (!demuxer) return ForwardError(demuxer);
  Result<TrackSelection> selection = SelectTracksAndBuildHeader(**demuxer);
  if (!selection) return ForwardError(selection);
  if ((*demuxer)->HasFormat("mpegts")) {
    const AVProgram* program = (*demuxer)->FindProgram(selection->stream_indexes.front());
    if (program == nullptr) return MakeError(ErrorCode::kInvalidArgument, "the MPEG-TS file has no program map table");
    return OpenTsContainer(file, std::move(*selection), program->pmt_pid);
  }
  if ((*demuxer)->HasFormat("mpeg,mpegvideo,h264,hevc,m4v,nut")) {
    if (const Result<> checked = CheckLastFrames(file); !checked) return ForwardError(checked);
  }
  demuxer->reset();  // Frees its sample index before the remuxer builds another.
  return OpenRemuxContainer(file, std::move(*selection));
}

}  // namespace

Result<std::unique_ptr<UnitSource>> OpenMediaFile(const std::filesystem::path& path) {
  const Result<InputFile> file = InputFile::Open(path);
  if (!file) return ForwardError(file);
  Result<std::unique_ptr<Container>> container = OpenContainer(*file);
  if (!container) return ForwardError(container);
  return std::make_unique<MediaSource>(std::move(*container), *file);
}

}  // namespace stripecast
