#include "media/mpegts/ts_unit_demuxer.h"

#include <utility>

#include "media/codecs/aac_upmix.h"
#include "media/mpegts/elementary_stream.h"
#include "media/mpegts/pid_map.h"
#include "media/mpegts/ts_audio_splitter.h"

namespace stripecast {
namespace {

// Converts the packets of one track to samples without a decode time, which the description has.
class TrackConverter {
 public:
  explicit TrackConverter(const proto::MediaTrack& track) : track_(track) {}
  virtual ~TrackConverter() = default;

  void BeginUnit(uint32_t unit) {
    fragment_ = {.track_id = track_.track_id()};
    sample_data_.clear();
    const auto table = std::ranges::lower_bound(track_.sample_tables(), unit, {}, &proto::SampleTable::unit);
    table_ = table != track_.sample_tables().end() && table->unit() == unit ? &*table : nullptr;
  }

  virtual void AddPacket(const TsPacket& packet) = 0;

  TrackFragment FinishUnit() {
    FinishSamples();
    // The first frames of audio may be missing.
    const int count =
        table_ == nullptr ? 0 : std::min(table_->durations_size(), static_cast<int>(fragment_.samples.size()));
    for (int index = 1; index <= count; ++index) {
      fragment_.samples.end()[-index].duration = table_->durations(table_->durations_size() - index);
    }
    fragment_.data = {AsBytes(sample_data_)};
    return std::move(fragment_);
  }

 protected:
  virtual void FinishSamples() = 0;

  const proto::MediaTrack& track_;
  const proto::SampleTable* table_ = nullptr;  // Of the current unit, if it has one.
  TrackFragment fragment_;
  std::string sample_data_;
};

// Without a table, a frame starts with each PES packet that has a timestamp, and lasts until the next.
class VideoConverter : public TrackConverter {
 public:
  VideoConverter(const proto::MediaTrack& track, uint32_t timescale) : TrackConverter(track), timescale_(timescale) {}

  void AddPacket(const TsPacket& packet) override {
    const auto [header, payload] = reader_.AddPacket(packet);
    if (table_ == nullptr && header && header->dts) {
      const int64_t step =
          SubtractTimestamps(*header->dts, std::exchange(last_timestamp_, header->dts).value_or(*header->dts));
      if (step > 0 && step <= kMaxTsStep) step_ = step;
      FinishFrame();
      last_header_ = header;
    }
    bytes_ += AsText(payload);
  }

 private:
  void FinishSamples() override {
    if (table_ == nullptr) {
      FinishFrame();
    } else {
      ByteReader reader(AsBytes(bytes_ += table_->tail()));
      reader.SkipBytes(table_->skipped_size());
      for (int index = 0; index < std::min(table_->sizes_size(), table_->composition_offsets_size()); ++index) {
        AddSample(reader.ReadBytes(table_->sizes(index)), table_->composition_offsets(index));
      }
    }
    bytes_.clear();
    last_header_.reset();
    reader_ = {};
  }

  void FinishFrame() {
    if (last_header_) AddSample(AsBytes(bytes_), RescaleTime(last_header_->composition_offset));
    bytes_.clear();
  }

  void AddSample(ByteSpan frame, int32_t composition_offset) {
    const size_t previous_size = sample_data_.size();
    if (HasNalUnits(track_.codec_name())) {
      AppendLengthPrefixedFrame(frame, sample_data_);
    } else {
      sample_data_ += AsText(frame);
    }
    const bool is_keyframe = DetectKeyframe(track_.codec_name(), frame, false).value_or(false);
    fragment_.samples.push_back({static_cast<uint32_t>(RescaleTime(step_)),
                                 static_cast<uint32_t>(sample_data_.size() - previous_size),
                                 Sample::GetFlags(is_keyframe), composition_offset});
  }

  [[nodiscard]] int32_t RescaleTime(int64_t time) const {
    return static_cast<int32_t>(av_rescale(time, timescale_, kTsTimescale));
  }

  uint32_t timescale_;
  PesReader reader_;
  std::optional<PesHeader> last_header_;   // Of the frame in `bytes_`.
  std::optional<int64_t> last_timestamp_;  // May be of the previous unit.
  std::string bytes_;
  int64_t step_ = kDefaultTsStep;
};

class AudioConverter : public TrackConverter {
 public:
  AudioConverter(const proto::MediaTrack& track, uint32_t format_version)
      : TrackConverter(track), splitter_(track, format_version, [this](ByteSpan frame, auto) { AddFrame(frame); }) {}

  void AddPacket(const TsPacket& packet) override { splitter_.AddPacket(packet); }

 private:
  void FinishSamples() override {
    if (table_ != nullptr && table_->ends_stream()) splitter_.FinishStream();
    if (unedited_frames_.empty()) return;
    // The first frames may be missing.
    const auto& edits = table_->aac_edits();
    for (int count = std::min(edits.size(), static_cast<int>(unedited_frames_.size())); count > 0; --count) {
      for (const std::string& frame : edits.end()[-count].inserted_frames()) AddSample(AsBytes(frame));
      if (!edits.end()[-count].is_removed()) AddSample(AsBytes(unedited_frames_.end()[-count]));
    }
    unedited_frames_.clear();
  }

  void AddFrame(ByteSpan frame) {
    if (table_ == nullptr || table_->aac_edits().empty()) return AddSample(frame);
    unedited_frames_.emplace_back(AsText(frame));
  }

  void AddSample(ByteSpan frame) {
    const size_t previous_size = sample_data_.size();
    const auto format = track_.codec_name() == "aac" ? ReadAdtsFormat(frame) : std::nullopt;
    if (!format) {
      sample_data_ += AsText(frame);
    } else if (track_.is_upmixed()) {
      AppendUpmixedAacFrame(RemoveAdtsHeader(frame), *format, sample_data_);
    } else {
      std::vector<uint16_t>& formats = fragment_.adts_formats;
      if (formats.empty() || formats.back() != *format) formats.push_back(*format);
      sample_data_ += AsText(RemoveAdtsHeader(frame));
    }
    fragment_.samples.push_back(
        {track_.frame_duration(), static_cast<uint32_t>(sample_data_.size() - previous_size), Sample::GetFlags(true)});
  }

  TsAudioSplitter splitter_;
  std::vector<std::string> unedited_frames_;
};

class TsUnitDemuxer : public UnitDemuxer {
 public:
  TsUnitDemuxer(const proto::MediaDescription& description, const Movie& movie, std::optional<uint32_t> selected_track)
      : description_(description), movie_(movie), selected_track_(selected_track), pid_map_(description) {}

  Result<std::vector<TrackFragment>> DemuxUnit(ByteSpan unit, uint64_t file_offset) override {
    if (file_offset != next_offset_) ResetConverters();
    next_offset_ = file_offset + unit.size();
    const auto& offsets = description_.unit_offsets();
    for (const auto& converter : converters_)
      converter->BeginUnit(std::ranges::lower_bound(offsets, file_offset) - offsets.begin());
    const size_t stride = description_.ts_stride();
    for (size_t offset = file_offset == 0 ? description_.ts_first_offset() : 0; offset + stride <= unit.size();
         offset += stride) {
      const std::optional<TsPacket> packet = ParseTsPacket(unit.subspan(offset, stride));
      const auto track = packet ? pid_map_.FindTrack(packet->pid, file_offset + offset) : std::nullopt;
      if (track && (!selected_track_ || std::cmp_equal(*track, *selected_track_)))
        converters_[*track]->AddPacket(*packet);
    }
    std::vector<TrackFragment> fragments;
    fragments.reserve(converters_.size());
    for (const auto& converter : converters_) fragments.push_back(converter->FinishUnit());
    std::erase_if(fragments, [](const TrackFragment& fragment) { return fragment.samples.empty(); });
    return fragments;
  }

 private:
  void ResetConverters() {
    converters_.clear();
    for (const proto::MediaTrack& track : description_.tracks()) {
      if (IsSelfFramingAudio(track.codec_name())) {
        converters_.push_back(std::make_unique<AudioConverter>(track, description_.format_version()));
      } else {
        converters_.push_back(std::make_unique<VideoConverter>(track, movie_.FindTrack(track.track_id())->timescale));
      }
    }
  }

  const proto::MediaDescription& description_;
  const Movie& movie_;
  std::optional<uint32_t> selected_track_;
  PidMap pid_map_;
  std::vector<std::unique_ptr<TrackConverter>> converters_;
  std::optional<uint64_t> next_offset_;
};

}  // namespace

std::unique_ptr<UnitDemuxer> CreateTsUnitDemuxer(const proto::MediaDescription& description, const Movie& movie,
                                                 std::optional<uint32_t> selected_track) {
  return std::make_unique<TsUnitDemuxer>(description, movie, selected_track);
}

}  // namespace stripecast
