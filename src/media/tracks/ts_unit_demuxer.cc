#include "media/tracks/ts_unit_demuxer.h"

#include <deque>
#include <utility>

#include "media/tracks/frame_parser.h"
#include "media/tracks/pid_map.h"
#include "media/ts/elementary_stream.h"
#include "media/ts/timestamp_mapper.h"
#include "media/ts/ts_packet.h"

extern "C" {
#include <libavcodec/ac3_parser.h>
}

namespace stripecast {
namespace {

bool HasOnlyWholeAc3Frames(ByteSpan payload) {
  uint8_t bitstream_id = 0;
  for (uint16_t size = 0; !payload.empty(); payload = payload.subspan(size)) {
    if (av_ac3_parse_header(payload.data(), payload.size(), &bitstream_id, &size) < 0 || size > payload.size())
      return false;
  }
  return true;
}

// Reassembles the PES packets of one track and converts them to samples.
class PesConverter {
 public:
  PesConverter(const proto::MediaTrack& track, const MovieTrack& movie_track, TimestampMapper& mapper,
               uint32_t format_version)
      : track_(track),
        timescale_(movie_track.timescale),
        mapper_(mapper),
        flushes_parser_(format_version > 1 && track.codec_name().ends_with("ac3")) {
    if (IsSelfFramingAudio(track.codec_name())) {
      audio_parser_.emplace(avcodec_descriptor_get_by_name(track.codec_name().c_str())->id);
    }
  }

  void BeginUnit() {
    fragment_ = {.track_id = track_.track_id()};
    sample_data_.clear();
  }

  void AddPacket(const TsPacket& packet) {
    if (packet.starts_payload) {
      FinishPes();
    } else if (pes_.empty()) {
      return;
    }
    pes_ += AsText(packet.payload);
    if (!audio_parser_) return;
    const std::optional<PesHeader> header = ParsePesHeader(AsBytes(pes_));
    if (header && header->packet_size != 0 && pes_.size() >= header->packet_size) FinishPes();
  }

  TrackFragment FinishUnit() {
    if (audio_parser_) {
      AlignAudioTime();
    } else {
      FinishPes();  // Units end between video frames.
    }
    fragment_.data = {AsBytes(sample_data_)};
    return std::move(fragment_);
  }

 private:
  void FinishPes() {
    if (const std::optional<PesHeader> header = ParsePesHeader(AsBytes(pes_))) {
      const size_t payload_size = pes_.size() - header->header_size;
      pes_.append(AV_INPUT_BUFFER_PADDING_SIZE, '\0');
      const ByteSpan payload = AsBytes(pes_).subspan(header->header_size, payload_size);
      const int64_t time =
          header->dts ? RescaleTime(mapper_.MapTimestamp(track_.track_id(), *header->dts)) : AV_NOPTS_VALUE;
      if (audio_parser_) {
        AddAudioFrames(payload, time);
      } else {
        AddVideoFrame(payload, time, header->composition_offset);
      }
    }
    pes_.clear();
  }

  // A packet without a timestamp continues the previous frame.
  void AddVideoFrame(ByteSpan payload, int64_t time, int32_t composition_offset) {
    if (time != AV_NOPTS_VALUE) {
      const auto step = static_cast<uint32_t>(RescaleTime(mapper_.GetLastStep(track_.track_id())));
      if (fragment_.samples.empty()) {
        fragment_.decode_time = time;
      } else {
        fragment_.samples.back().duration = step;
      }
      const bool is_keyframe = DetectKeyframe(track_.codec_name(), payload, false).value_or(false);
      fragment_.samples.push_back(
          {step, 0, Sample::GetFlags(is_keyframe), static_cast<int32_t>(RescaleTime(composition_offset))});
    }
    if (fragment_.samples.empty()) return;
    const size_t previous_size = sample_data_.size();
    if (HasNalUnits(track_.codec_name())) {
      AppendLengthPrefixedFrame(payload, sample_data_);
    } else {
      sample_data_ += AsText(payload);
    }
    fragment_.samples.back().size += sample_data_.size() - previous_size;
  }

  void AddAudioFrames(ByteSpan payload, int64_t time) {
    const bool needs_flush = flushes_parser_ && !payload.empty() && HasOnlyWholeAc3Frames(payload);
    for (bool is_flush_due = needs_flush; !payload.empty() || std::exchange(is_flush_due, false);) {
      ByteSpan frame = audio_parser_->ParseFrame(payload, std::exchange(time, AV_NOPTS_VALUE));
      if (frame.empty()) continue;
      if (const auto format = track_.codec_name() == "aac" ? ReadAdtsFormat(frame) : std::nullopt) {
        std::vector<uint16_t>& formats = fragment_.adts_formats;
        if (formats.empty() || formats.back() != *format) formats.push_back(*format);
        frame = RemoveAdtsHeader(frame);
      }
      if (!fragment_.decode_time && audio_parser_->state().pts != AV_NOPTS_VALUE) {
        fragment_.decode_time = audio_parser_->state().pts - fragment_.GetDuration();
      }
      fragment_.samples.push_back(
          {track_.frame_duration(), static_cast<uint32_t>(frame.size()), Sample::GetFlags(true)});
      sample_data_ += AsText(frame);
    }
    if (needs_flush) audio_parser_ = FrameParser(audio_parser_->codec().codec_id);
  }

  // Makes the fragment continue the previous one, unless there is a gap of at least half a frame.
  void AlignAudioTime() {
    if (end_time_ && (!fragment_.decode_time || *fragment_.decode_time < *end_time_ + track_.frame_duration() / 2)) {
      fragment_.decode_time = end_time_;
    }
    if (fragment_.decode_time) end_time_ = *fragment_.decode_time + fragment_.GetDuration();
  }

  [[nodiscard]] int64_t RescaleTime(int64_t time) const { return av_rescale(time, timescale_, kTsTimescale); }

  const proto::MediaTrack& track_;
  uint32_t timescale_;
  TimestampMapper& mapper_;
  // The AC-3 parser holds a frame until the next sync word. The sample counts of format version 1 depend on that.
  bool flushes_parser_;
  std::optional<FrameParser> audio_parser_;
  std::string pes_;
  TrackFragment fragment_;
  std::string sample_data_;
  std::optional<int64_t> end_time_;
};

class TsUnitDemuxer : public UnitDemuxer {
 public:
  TsUnitDemuxer(const proto::MediaDescription& description, const Movie& movie)
      : description_(description), movie_(movie), pid_map_(description) {}

  Result<std::vector<TrackFragment>> DemuxUnit(ByteSpan unit, uint64_t file_offset) override {
    if (file_offset != next_offset_) ResetConverters();
    next_offset_ = file_offset + unit.size();
    for (PesConverter& converter : converters_) converter.BeginUnit();
    const size_t stride = description_.ts_stride();
    for (size_t offset = file_offset == 0 ? description_.ts_first_offset() : 0; offset + stride <= unit.size();
         offset += stride) {
      const std::optional<TsPacket> packet = ParseTsPacket(unit.subspan(offset, stride));
      const auto track = packet ? pid_map_.FindTrack(packet->pid, file_offset + offset) : std::nullopt;
      if (track) converters_[*track].AddPacket(*packet);
    }
    std::vector<TrackFragment> fragments;
    for (PesConverter& converter : converters_) fragments.push_back(converter.FinishUnit());
    std::erase_if(fragments, [](const TrackFragment& fragment) { return fragment.samples.empty(); });
    return fragments;
  }

 private:
  void ResetConverters() {
    converters_.clear();
    mapper_ = {};
    for (const proto::MediaTrack& track : description_.tracks()) {
      converters_.emplace_back(track, *movie_.FindTrack(track.track_id()), mapper_, description_.format_version());
    }
  }

  const proto::MediaDescription& description_;
  const Movie& movie_;
  TimestampMapper mapper_;
  PidMap pid_map_;
  std::deque<PesConverter> converters_;
  std::optional<uint64_t> next_offset_;
};

}  // namespace

std::unique_ptr<UnitDemuxer> CreateTsUnitDemuxer(const proto::MediaDescription& description, const Movie& movie) {
  return std::make_unique<TsUnitDemuxer>(description, movie);
}

}  // namespace stripecast
