#include "media/codecs/frame_inspector.h"

#include "media/codecs/browser_support.h"
#include "media/codecs/eac3_extension.h"
#include "media/mp4/sample_entry.h"
#include "media/mpegts/elementary_stream.h"

namespace stripecast {
namespace {

// libavcodec's parser does not report the channels of E-AC-3. They are counted without those of dependent substreams.
std::string DescribeAudioFrame(std::string_view codec_name, const AVCodecContext& codec, ByteSpan frame) {
  constexpr int kChannelCounts[] = {2, 1, 2, 3, 3, 4, 4, 5};
  constexpr int kMaxAc3BitstreamId = 10;
  const bool is_enhanced_ac3 = codec_name == "eac3" && frame.size() > 5 && frame[5] >> 3 > kMaxAc3BitstreamId;
  const int channel_count =
      is_enhanced_ac3 ? kChannelCounts[frame[4] >> 1 & 7] + (frame[4] & 1) : codec.ch_layout.nb_channels;
  return fmt::format("{} at {}", avcodec_get_name(codec.codec_id),
                     DescribeAudioFormat(codec.sample_rate, channel_count));
}

}  // namespace

FrameInspector::FrameInspector(proto::MediaTrack& track, const MovieTrack& movie_track)
    : track_(track), movie_track_(movie_track), is_video_(movie_track.is_video()) {
  const bool is_hevc = track.codec_name() == "hevc";
  const ByteSpan configuration = FindEntryBox(movie_track, is_hevc ? "hvcC" : "avcC");
  if (!configuration.empty()) nal_length_size_ = GetNalLengthSize(configuration, is_hevc);
  const AVCodecDescriptor* codec = avcodec_descriptor_get_by_name(track.codec_name().c_str());
  // AAC and Opus samples lack the headers that their parsers look for.
  const bool has_headers = is_video_ || (IsSelfFramingAudio(track.codec_name()) && track.codec_name() != "aac" &&
                                         track.codec_name() != "opus");
  if (codec == nullptr || !has_headers || movie_track.is_encrypted() || !FrameParser::IsAvailable(codec->id)) return;
  parser_.emplace(codec->id);
  if (is_video_) parser_->state().flags |= PARSER_FLAG_COMPLETE_FRAMES;
  if (!configuration.empty()) SetExtradata(configuration, parser_->codec());
}

std::optional<std::string> FrameInspector::InspectFragment(const TrackFragment& fragment) {
  const bool had_changed = !second_format_.empty();
  for (const uint16_t format : fragment.adts_formats) RecordFormat(DescribeAdtsFormat(format));
  const std::vector<ByteSpan> frames = fragment.SplitSamples();
  if (parser_ && track_.codec_name() == "eac3" && !frames.empty())
    track_.set_audio_object_count(std::max(track_.audio_object_count(), ReadAudioObjectCount(frames.front())));
  bool needs_parsing = parser_.has_value();
  for (size_t index = 0; index < frames.size(); ++index) {
    const Sample& sample = fragment.samples[index];
    if (needs_parsing && sample.is_keyframe()) {
      ParseFormat(frames[index]);
      needs_parsing = !is_video_;  // Parsing copies the frame, and in some video all frames are keyframes.
    }
    if (!is_video_) continue;
    const int64_t time = decode_time_ + sample.composition_offset;
    decode_time_ += sample.duration;
    if (sample.is_keyframe()) keyframe_time_ = time;
    is_leading_frame_ = keyframe_time_ && time < *keyframe_time_;
    if (!keyframe_time_ || is_leading_frame_) track_.mutable_frame_properties()->set_has_leading_frames(true);
    InspectVideoFrame(frames[index]);
  }
  if (is_video_) {
    proto::FrameProperties& properties = *track_.mutable_frame_properties();
    properties.mutable_cea608_channels()->Assign(captions_.cea608_channels().begin(),
                                                 captions_.cea608_channels().end());
    properties.mutable_cea708_services()->Assign(captions_.cea708_services().begin(),
                                                 captions_.cea708_services().end());
  }
  if (had_changed || second_format_.empty()) return std::nullopt;
  return fmt::format("changes its codec parameters from {} to {}; {}", first_format_, second_format_,
                     fragment.adts_formats.empty()
                         ? "all frames are saved, but not every HLS or DASH player follows such a change"
                         : "all frames are saved, but over HLS and DASH only those in the longest format play "
                           "correctly; encode the audio again");
}

// With B-frame pyramids, the frames after a recovery point release references of the previous GOP, which Chromium
// treats as an error if it has started there.
std::optional<std::string> FrameInspector::DescribeBrowserLimits() const {
  if (!has_leading_avc_reference_) return DescribeBrowserLimit(track_, movie_track_);
  return "is saved, but has open GOPs with B-frame pyramids, in which Chromium can stop after a seek or a resume; for "
         "that browser, encode it again with closed GOPs";
}

void FrameInspector::InspectVideoFrame(ByteSpan frame) {
  constexpr uint8_t kUserDataStartCode = 0xb2;
  constexpr uint8_t kFirstSliceStartCode = 1;
  if (nal_length_size_ > 0) {
    for (ByteReader reader(frame); !reader.remainder().empty();) {
      InspectNalUnit(reader.ReadBytes(reader.ReadInteger(nal_length_size_)));
    }
  } else if (track_.codec_name() == "mpeg2video") {
    while (!(frame = SkipStartCode(frame)).empty() && frame[0] != kFirstSliceStartCode) {
      if (frame[0] == kUserDataStartCode) captions_.ScanUserData(frame.subspan(1));
    }
  }
}

void FrameInspector::InspectNalUnit(ByteSpan unit) {
  constexpr int kAvcNonIdrSlice = 1;
  constexpr int kAvcSei = 6;
  constexpr int kAvcSequenceParameters = 7;
  constexpr int kHevcSequenceParameters = 33;
  constexpr int kHevcPrefixSei = 39;
  if (unit.size() < 4) return;
  if (track_.codec_name() == "hevc") {
    if (unit[0] >> 1 == kHevcPrefixSei) captions_.ScanSei(unit.subspan(2));
    if (unit[0] != kHevcSequenceParameters << 1 || unit[1] >> 3 != 0) return;  // Only those of the base layer.
    const std::string profile = RemoveEmulationPrevention(unit.subspan(3)).substr(0, kHevcProfileSize);
    proto::FrameProperties& properties = *track_.mutable_frame_properties();
    if (profile.size() == kHevcProfileSize)
      properties.set_max_hevc_profile(CombineHevcProfiles(profile, properties.max_hevc_profile()));
  } else if ((unit[0] & 0x1f) == kAvcNonIdrSlice) {
    const bool is_reference = unit[0] >> 5 != 0;
    has_leading_avc_reference_ |= is_leading_frame_ && is_reference;
  } else if ((unit[0] & 0x1f) == kAvcSei) {
    captions_.ScanSei(unit.subspan(1));
  } else if ((unit[0] & 0x1f) == kAvcSequenceParameters) {
    proto::FrameProperties& properties = *track_.mutable_frame_properties();
    properties.set_max_profile_and_level(
        CombineAvcProfiles(properties.max_profile_and_level(), ByteReader(unit).SkipBytes(1).ReadInteger(3)));
  }
}

void FrameInspector::ParseFormat(ByteSpan frame) {
  if (frame.empty()) return;
  std::vector<uint8_t> padded(frame.size() + AV_INPUT_BUFFER_PADDING_SIZE);
  std::ranges::copy(frame, padded.begin());
  for (ByteSpan input(padded.data(), frame.size());
       !parser_->ParseFrame(input).empty() && !input.empty() && !is_video_;) {
  }
  if (const AVCodecParserContext& state = parser_->state(); is_video_ && state.width > 0 && state.height > 0) {
    RecordFormat(fmt::format("{}x{}", state.width, state.height));
    if (second_format_.empty() || int64_t{state.width} * state.height <= int64_t{track_.width()} * track_.height())
      return;
    track_.set_width(state.width);
    track_.set_height(state.height);
  } else if (const AVCodecContext& codec = parser_->codec(); codec.sample_rate > 0) {
    RecordFormat(DescribeAudioFrame(track_.codec_name(), codec, frame));
  }
}

void FrameInspector::RecordFormat(const std::string& format) {
  if (first_format_.empty()) first_format_ = format;
  if (second_format_.empty() && format != first_format_) second_format_ = format;
}

}  // namespace stripecast
