#include "media/demux/frame_queue.h"

#include <algorithm>

#include "media/mp4/sample_entry.h"
#include "media/mpegts/elementary_stream.h"

namespace stripecast {
namespace {

constexpr size_t kFrameOverhead = 512;
// Matroska and FLV round timestamps to 1 ms. Audio that is this close to the end of the previous frame has no gap.
constexpr Duration kAudioRoundingError = 2ms;
// Chromium drops a frame that follows another by less than 1 ms.
constexpr Duration kMinFrameDistance = 1100us;
// DivX and Xvid pack a B-frame with the frame before it, and fill its own packet with an uncoded frame.
constexpr int kMaxUncodedFrameSize = 8;

void ReplacePacketData(AVPacket& packet, std::string_view data) {
  av_packet_unref(&packet);
  CheckAllocation(av_new_packet(&packet, static_cast<int>(data.size())));
  std::copy_n(AsBytes(data).data(), data.size(), packet.data);
}

uint32_t ClampDuration(int64_t duration) { return std::clamp<int64_t>(duration, 1, INT32_MAX); }

}  // namespace

FrameQueue::FrameQueue(const AVStream& stream, uint32_t timescale, std::optional<AacPlan> aac_plan)
    : stream_(stream), timescale_(timescale) {
  if (codec_id_ == AV_CODEC_ID_AAC) aac_converter_.emplace(stream, std::move(aac_plan));
  if (stream.codecpar->codec_type == AVMEDIA_TYPE_VIDEO) cut_filter_.emplace(*stream.codecpar);
}

Result<> FrameQueue::AddPacket(Packet packet) {
  if (Result<> updated = UpdateConfiguration(*packet); !updated) return updated;
  Result<std::vector<Packet>> packets;
  if (aac_converter_) {
    packets = aac_converter_->ConvertPacket(std::move(packet));
  } else if (packet->size > 0 && cut_filter_) {
    packets = cut_filter_->AddPacket(std::move(packet));
  } else if (packet->size > 0 && (!frames_.empty() || CanStartTrack(*stream_.codecpar, *packet))) {
    packets->push_back(std::move(packet));
  }
  if (!packets) return ForwardError(packets);
  for (Packet& converted : *packets) QueuePacket(std::move(converted));
  return {};
}

void FrameQueue::QueuePacket(Packet packet) {
  const bool is_video = stream_.codecpar->codec_type == AVMEDIA_TYPE_VIDEO;
  // The title's edit list hides the pre-roll before time 0.
  const bool is_discarded = (packet->flags & AV_PKT_FLAG_DISCARD) != 0;
  if (!is_video || (packet->flags & AV_PKT_FLAG_KEY) != 0) {
    if (!is_video) hidden_packets_.clear();
    PlaceHiddenFrames();
    gop_start_pts_.reset();
    ++gop_index_;
  }
  if (is_discarded && (packet->pts > 0 || first_shown_gop_index_)) {
    hidden_packets_.emplace_back(std::move(packet), gop_index_);
    return;
  }
  if (!is_discarded && !first_shown_gop_index_) first_shown_gop_index_ = gop_index_;
  AppendHiddenFrames(*packet);
  if (!is_discarded && packet->pts != AV_NOPTS_VALUE) {
    gop_start_pts_ = std::min(packet->pts, gop_start_pts_.value_or(INT64_MAX));
    // No later packet is then presented earlier.
    if (packet->dts >= *gop_start_pts_) PlaceHiddenFrames();
  }
  AppendFrame(std::move(packet));
}

void FrameQueue::AppendHiddenFrames(const AVPacket& next_packet) {
  for (int64_t count = std::ssize(hidden_packets_); auto& [packet, gop_index] : hidden_packets_) {
    const int64_t pts = packet->pts;
    const bool is_pre_roll = pts <= 0 && gop_index == first_shown_gop_index_;
    const bool needs_new_time =
        !is_pre_roll && pts != AV_NOPTS_VALUE && packet->dts != AV_NOPTS_VALUE && next_packet.dts != AV_NOPTS_VALUE;
    if (needs_new_time && (pts < next_packet.pts || gop_index != gop_index_)) {
      packet->pts = av_sat_sub64(next_packet.pts, count);
      packet->dts = av_sat_sub64(next_packet.dts, count);
    }
    --count;
    AppendFrame(std::move(packet));
    if (needs_new_time) unplaced_frames_.push_back({&frames_.back(), gop_index, pts});
  }
  hidden_packets_.clear();
}

// A fragmented MP4 cannot hide a frame in its middle, so those on both sides of a cut get one tick each, just before
// the first frame after it. Those that follow the shown frames of the current GOP wait for the next cut.
void FrameQueue::PlaceHiddenFrames() {
  if (!gop_start_pts_) return;
  const auto get_order = [](const HiddenFrame& hidden) { return std::pair(hidden.gop_index, hidden.pts); };
  const auto is_before_cut = [&](const HiddenFrame& hidden) {
    return get_order(hidden) < std::pair(gop_index_, *gop_start_pts_);
  };
  std::vector<HiddenFrame> placed;
  std::ranges::copy_if(unplaced_frames_, std::back_inserter(placed), is_before_cut);
  std::erase_if(unplaced_frames_, is_before_cut);
  std::ranges::sort(placed, {}, get_order);
  int64_t time =
      RescaleTime(*gop_start_pts_) - ConvertDurationToTicks(kMinFrameDistance, timescale_) - std::ssize(placed);
  for (const HiddenFrame& hidden : placed)
    hidden.frame->sample.composition_offset = static_cast<int32_t>(++time - hidden.frame->decode_time);
  unhidden_frame_count_ += placed.size();
}

Result<> FrameQueue::UpdateConfiguration(const AVPacket& packet) {
  const AVCodecParameters& codec = *stream_.codecpar;
  const ByteSpan configuration = GetNewExtradata(packet);
  const bool is_initial = std::ranges::equal(configuration, ByteSpan(codec.extradata, codec.extradata_size));
  const bool has_new_extradata = !aac_converter_ && !configuration.empty() && !(is_initial && parameter_sets_.empty());
  if (codec.codec_id != codec_id_ ||
      (av_get_exact_bits_per_sample(codec_id_) > 0 &&
       av_packet_get_side_data(&packet, AV_PKT_DATA_PARAM_CHANGE, nullptr) != nullptr) ||
      (has_new_extradata && !HasNalUnits(avcodec_get_name(codec_id_)))) {
    return MakeError(ErrorCode::kInvalidArgument, "{} changes its configuration near byte {}; encode it again",
                     DescribeStream(stream_), packet.pos);
  }
  if (has_new_extradata) parameter_sets_ = ExtractParameterSets(configuration, codec.codec_id == AV_CODEC_ID_HEVC);
  return {};
}

void FrameQueue::AppendFrame(Packet packet) {
  const bool is_first = frames_.empty();
  if (is_first && packet->pts == AV_NOPTS_VALUE && HasNalUnits(avcodec_get_name(stream_.codecpar->codec_id))) {
    order_parser_.emplace(stream_.codecpar->codec_id);
    order_parser_->state().flags |= PARSER_FLAG_COMPLETE_FRAMES;
    CheckAllocation(avcodec_parameters_to_context(&order_parser_->codec(), stream_.codecpar));
  }
  const int64_t duration = ClampDuration(GetNominalDuration(*packet));
  if (is_first) is_awaiting_time_ = packet->dts == AV_NOPTS_VALUE && packet->pts == AV_NOPTS_VALUE;
  if (is_awaiting_time_ && !is_first) AnchorFirstFrames(*packet);
  const int64_t decode_time = ChooseDecodeTime(*packet, duration);
  if (!is_first) frames_.back().sample.duration = ClampDuration(decode_time - frames_.back().decode_time);
  const bool is_keyframe = (packet->flags & AV_PKT_FLAG_KEY) != 0 || stream_.codecpar->codec_type == AVMEDIA_TYPE_AUDIO;
  Sample sample{.duration = static_cast<uint32_t>(duration), .flags = Sample::GetFlags(is_keyframe)};
  if (packet->pts != AV_NOPTS_VALUE && stream_.codecpar->codec_type == AVMEDIA_TYPE_VIDEO) {
    sample.composition_offset = static_cast<int32_t>(RescaleTime(packet->pts) - decode_time);
  }
  if (is_first) {
    min_decode_time_ = std::min<int64_t>(decode_time, 0);
    first_composition_offset_ = sample.composition_offset;
  }
  Frame& frame = frames_.emplace_back(Frame{std::move(packet), decode_time, sample});
  if (order_parser_) {
    AddUnorderedFrame(frame);
  } else if (stream_.codecpar->video_delay > 0 && !HasNalUnits(avcodec_get_name(stream_.codecpar->codec_id))) {
    DelayReferenceFrame(frame);
  }
  ConvertBitstream(*frame.packet);
  frame.sample.size = frame.packet->size;
  memory_size_ += frame.sample.size + kFrameOverhead;
}

// libavformat gives no timestamps to the frames before time 0 of a Matroska file. They precede the first that has one.
void FrameQueue::AnchorFirstFrames(const AVPacket& packet) {
  constexpr size_t kMaxHeldSize = 16 << 20;
  is_awaiting_time_ = packet.dts == AV_NOPTS_VALUE && memory_size_ < kMaxHeldSize;
  if (packet.dts == AV_NOPTS_VALUE) return;
  const int64_t shift =
      std::min<int64_t>(0, RescaleTime(packet.dts) - frames_.back().decode_time - frames_.back().sample.duration);
  for (Frame& frame : frames_) frame.decode_time += shift;
  min_decode_time_ = shift;
  untimed_lead_ = ConvertTicksToDuration(-shift, timescale_);
}

void FrameQueue::ConvertBitstream(AVPacket& packet) const {
  const AVCodecParameters& codec = *stream_.codecpar;
  const ByteSpan data(packet.data, packet.size);
  if (HasNalUnits(avcodec_get_name(codec.codec_id)) && !HasNalLengths(codec)) {
    std::string converted;
    AppendLengthPrefixedFrame(data, converted);
    ReplacePacketData(packet, converted);
  } else if (!parameter_sets_.empty() && (packet.flags & AV_PKT_FLAG_KEY) != 0) {
    ReplacePacketData(packet, parameter_sets_ + std::string(AsText(data)));
  }
}

int64_t FrameQueue::RescaleTime(int64_t time) const {
  return std::clamp(av_rescale_q(time, stream_.time_base, {1, static_cast<int>(timescale_)}), -kMaxTicks, kMaxTicks);
}

int64_t FrameQueue::GetNominalDuration(const AVPacket& packet) const {
  if (aac_converter_ && aac_converter_->planned_sample_rate() > 0)
    return av_rescale(kAacFrameSize, timescale_, aac_converter_->planned_sample_rate());
  const int64_t duration = RescaleTime(packet.duration);
  if (stream_.codecpar->codec_type == AVMEDIA_TYPE_AUDIO) {
    const int64_t exact_duration = av_rescale(av_get_audio_frame_duration2(stream_.codecpar, packet.size), timescale_,
                                              stream_.codecpar->sample_rate);
    if (exact_duration > 0) return exact_duration;
  }
  if (duration > 0) return duration;
  if (stream_.r_frame_rate.num > 0) return av_rescale(timescale_, stream_.r_frame_rate.den, stream_.r_frame_rate.num);
  return 1;
}

int64_t FrameQueue::ChooseDecodeTime(const AVPacket& packet, int64_t duration) {
  if (frames_.empty()) {
    if (packet.dts != AV_NOPTS_VALUE) return RescaleTime(packet.dts);
    return packet.pts == AV_NOPTS_VALUE ? 0 : RescaleTime(packet.pts) - stream_.codecpar->video_delay * duration;
  }
  const Frame& previous = frames_.back();
  const int64_t expected_time = previous.decode_time + previous.sample.duration;
  if (packet.dts == AV_NOPTS_VALUE) return expected_time;
  const int64_t time = RescaleTime(packet.dts);
  const bool is_rounded = stream_.codecpar->codec_type == AVMEDIA_TYPE_AUDIO &&
                          std::abs(time - expected_time) <= ConvertDurationToTicks(kAudioRoundingError, timescale_);
  return is_rounded ? expected_time : std::max(time, previous.decode_time + 1);
}

void FrameQueue::AddUnorderedFrame(Frame& frame) {
  ByteSpan data(frame.packet->data, frame.packet->size);
  order_parser_->ParseFrame(data);
  const int picture_order = order_parser_->state().output_picture_number;
  if (picture_order == 0) ++order_reset_count_;
  unordered_frames_.emplace(std::pair(order_reset_count_, picture_order), &frame);
  if (std::ssize(unordered_frames_) > stream_.codecpar->video_delay) PresentFirstUnorderedFrame(frame.decode_time);
}

// In codecs with one level of reordering, a reference frame is presented when the next one is decoded.
void FrameQueue::DelayReferenceFrame(Frame& frame) {
  const AVPacket& packet = *frame.packet;
  if ((packet.pts != AV_NOPTS_VALUE && packet.pts == packet.dts) || packet.size <= kMaxUncodedFrameSize) return;
  if (!unordered_frames_.empty()) PresentFirstUnorderedFrame(frame.decode_time);
  if (packet.pts == AV_NOPTS_VALUE) unordered_frames_.emplace(std::pair(0, 0), &frame);
}

void FrameQueue::PresentFirstUnorderedFrame(int64_t presentation_time) {
  Frame& frame = *unordered_frames_.extract(unordered_frames_.begin()).mapped();
  frame.sample.composition_offset = static_cast<int32_t>(presentation_time - frame.decode_time);
}

std::optional<std::string> FrameQueue::DescribeAacChanges() const {
  return aac_converter_ ? aac_converter_->DescribeChanges() : std::nullopt;
}

void FrameQueue::FinishStream() {
  std::vector<Packet> packets = aac_converter_ ? aac_converter_->FinishStream() : std::vector<Packet>();
  if (cut_filter_) packets = cut_filter_->FinishStream();
  for (Packet& packet : packets) QueuePacket(std::move(packet));
  is_finished_ = true;
  is_awaiting_time_ = false;
  PlaceHiddenFrames();
  // The last shown frames need these, and no later frame can end them.
  unhidden_frame_count_ += std::exchange(unplaced_frames_, {}).size();
  for (int64_t count = 1; !unordered_frames_.empty(); ++count) {
    PresentFirstUnorderedFrame(frames_.back().decode_time + count * frames_.back().sample.duration);
  }
}

bool FrameQueue::has_frame() const {
  const auto is_front = [&](const auto& entry) { return entry.second == &frames_.front(); };
  return !is_awaiting_time_ && frames_.size() > (is_finished_ ? 0 : 1) &&
         std::ranges::none_of(unordered_frames_, is_front) &&
         (unplaced_frames_.empty() || unplaced_frames_.front().frame != &frames_.front());
}

Duration FrameQueue::GetNextTime() const {
  return ConvertTicksToDuration(frames_.front().decode_time + first_composition_offset_, timescale_);
}

Frame FrameQueue::TakeFrame() {
  Frame frame = std::move(frames_.front());
  frames_.pop_front();
  memory_size_ -= frame.sample.size + kFrameOverhead;
  return frame;
}

}  // namespace stripecast
