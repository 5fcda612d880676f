#include "media/mpegts/ts_index.h"

#include <map>

#include "media/codecs/aac_transcoder.h"
#include "media/mpegts/elementary_stream.h"
#include "media/mpegts/pid_map.h"
#include "media/mpegts/ts_audio_splitter.h"
#include "media/rendition_media.h"
#include "media/validation/last_frame_check.h"

namespace stripecast {
namespace {

constexpr uint32_t kPatPid = 0;
constexpr uint32_t kMaxTablePid = 0x1f;

class TsIndexer {
 public:
  TsIndexer(const InputFile& file, const TsTracks& tracks, const std::map<int, AacPlan>& aac_plans)
      : file_(file),
        description_(tracks.selection.description),
        programs_(tracks.programs),
        tables_{{kPatPid, {}}, {programs_.GetFirstPmtPid(tracks.program_index), {}}},
        tracks_(description_.tracks_size()) {
    for (int index = 1; index < description_.tracks_size(); ++index) {
      tracks_[index].splitter.emplace(description_.tracks(index), kMediaDescriptionVersion,
                                      std::bind_front(&TsIndexer::AddAudioFrame, this, index));
    }
    for (const auto& [index, plan] : aac_plans) {
      if (plan.encoded_duration == 0s) continue;
      tracks_[index].aac_plan = plan;
      tracks_[index].transcoder.emplace(plan);
    }
  }

  Result<TsIndex> BuildIndex() {
    while (reader_.has_packet()) {
      const Result<TsPacket> packet = reader_.ReadPacket();
      offset_ = reader_.offset();
      if (const Result<> added = packet ? AddPacket(*packet) : ForwardError(packet); !added) return ForwardError(added);
    }
    offset_ = file_.size();
    video_.FinishStream();
    TsIndex index{std::move(video_.frames()), video_.stream_size()};
    for (int track = 1; track < description_.tracks_size(); ++track) FinishAudioTrack(track, index);
    if (const Result<> checked = CheckTracks(); !checked) return ForwardError(checked);
    for (const auto& [pid, table] : tables_) index.init_segment += table.packets;
    if (const std::string headers = video_.GetInitPayload(); !headers.empty()) {
      index.init_segment += WritePes(description_.tracks(0).pid_ranges(0).pid(), /*is_video=*/true, AsBytes(headers),
                                     description_.ts_stride());
    }
    for (int track = 1; track < description_.tracks_size(); ++track) {
      if (!tracks_[track].needs_pce_frame) continue;
      index.init_segment += WritePes(description_.tracks(track).pid_ranges(0).pid(), /*is_video=*/false,
                                     AsBytes(tracks_[track].pce_frame), description_.ts_stride());
    }
    return index;
  }

 private:
  // The first occurrence of a table.
  struct Table {
    std::string packets;
    size_t occurrence_count = 0;
  };

  struct Track {
    size_t missing_size = 0;  // Of its last PES packet.
    uint64_t pes_cut_offset = 0;
    // The rest is for audio.
    std::optional<TsAudioSplitter> splitter;
    std::deque<TsAudioRun> runs;
    AacFormatTracker aac_tracker;
    AacFormatCounter aac_counter;
    std::string pce_frame;         // The first that defines a channel layout.
    bool needs_pce_frame = false;  // A later frame does not repeat that.
    AacPlan aac_plan;              // Valid with a transcoder.
    std::optional<AacTranscoder> transcoder;
    std::deque<TsAacEdit> aac_edits;
  };

  Result<> AddPacket(const TsPacket& packet) {
    const std::optional<uint32_t> index = pid_map_.FindTrack(packet.pid, offset_);
    if (const auto table = tables_.find(packet.pid); !index && table != tables_.end()) {
      if (packet.starts_payload) ++table->second.occurrence_count;
      if (table->second.occurrence_count == 1) table->second.packets += AsText(reader_.bytes());
    }
    if (!index && (packet.pid <= kMaxTablePid || programs_.IsTablePid(packet.pid))) return {};
    const uint64_t end_offset = offset_ + reader_.bytes().size();
    const uint64_t cut_offset = std::exchange(tables_offset_, end_offset);
    if (!index) return {};
    Track& track = tracks_[*index];
    const std::optional<PesHeader> header = packet.starts_payload ? ParsePesHeader(packet.payload) : std::nullopt;
    if (IsScrambled(packet, header)) return MakeEncryptionError();
    if (header) {
      track.missing_size = header->packet_size;
      track.pes_cut_offset = cut_offset;
    }
    track.missing_size -= std::min(track.missing_size, packet.payload.size());
    if (track.splitter) {
      track.splitter->AddPacket(packet);
      return {};
    }
    if (!packet.payload.empty()) is_video_packet_full_ = packet.payload.size() >= kMinUnpaddedPayloadSize;
    return video_.AddPacket(packet, cut_offset, end_offset);
  }

  static void AddToRuns(Track& track, uint64_t offset, std::optional<int64_t> timestamp) {
    if (timestamp || track.runs.empty() || track.runs.back().offset != offset) {
      track.runs.push_back({offset, track.pes_cut_offset, timestamp.value_or(0), 0, timestamp.has_value()});
    }
    ++track.runs.back().frame_count;
  }

  // Adds `frames` to the last edit.
  static void InsertFrames(std::span<const AacTranscoder::Frame> frames, Track& track) {
    for (const auto& [data, time] : frames) {
      track.aac_edits.back().edit.add_inserted_frames(data);
      AddToRuns(track, track.aac_edits.back().offset, time.transform([](Duration value) {
        return ConvertDurationToTicks(value, kTsTimescale) & (kTsWrapTicks - 1);
      }));
    }
  }

  void AddAudioFrame(int index, ByteSpan frame, std::optional<int64_t> timestamp) {
    Track& track = tracks_[index];
    if (description_.tracks(index).codec_name() != "aac") return AddToRuns(track, offset_, timestamp);
    const AacFormat& format = track.aac_tracker.AddFrame(frame);
    track.aac_counter.AddFrame(frame, format);
    if (format.GetChannelConfiguration() == 0) {
      if (track.pce_frame.empty() && StartsWithPce(frame)) track.pce_frame = AsText(frame);
      track.needs_pce_frame |= !track.pce_frame.empty() && !StartsWithPce(frame);
    }
    if (!track.transcoder) return AddToRuns(track, offset_, timestamp);
    const bool is_kept = track.aac_plan.IsLossless(format);
    track.aac_edits.emplace_back(offset_).edit.set_is_removed(!is_kept);
    std::vector<AacTranscoder::Frame> frames;
    if (is_kept) {
      track.transcoder->FinishRun(frames);
    } else {
      const auto time = timestamp.transform([](int64_t ticks) { return ConvertTicksToDuration(ticks, kTsTimescale); });
      track.transcoder->AddFrame(frame, format, time, frames);
    }
    InsertFrames(frames, track);
    if (is_kept) AddToRuns(track, offset_, timestamp);
  }

  void FinishAudioTrack(int track_index, TsIndex& index) {
    Track& track = tracks_[track_index];
    track.splitter->FinishStream();
    if (track.transcoder) {
      std::vector<AacTranscoder::Frame> frames;
      track.transcoder->FinishRun(frames);
      InsertFrames(frames, track);
      index.aac_edits[track_index] = std::move(track.aac_edits);
      if (const auto warning = track.transcoder->DescribeChanges(fmt::format("audio track {}", track_index + 1)))
        index.warnings.push_back(*warning + " for HLS and DASH; the stored file is unchanged");
    }
    index.audio_runs.push_back(std::move(track.runs));
    constexpr Duration kMaxEncodedDuration = 5min;  // Of stereo, the description holds that much at the usual bitrate.
    if (auto plan = track.aac_counter.ChoosePlan(kMaxEncodedDuration))
      index.aac_plans.emplace(track_index, std::move(*plan));
  }

  [[nodiscard]] Result<> CheckTracks() const {
    for (size_t number = 1; const Track& track : tracks_) {
      if (track.missing_size > 0) {
        return MakeError(ErrorCode::kInvalidArgument,
                         "the file is truncated: the last frame of track {} lacks {} bytes", number,
                         track.missing_size);
      }
      ++number;
    }
    return is_video_packet_full_ ? CheckLastFrames(file_) : Result<>();
  }

  const InputFile& file_;
  const proto::MediaDescription& description_;
  const ProgramScanner& programs_;
  PidMap pid_map_{description_};
  TsPacketReader reader_{file_, {description_.ts_first_offset(), description_.ts_stride()}};
  std::map<uint32_t, Table> tables_;
  std::vector<Track> tracks_;
  TsVideoScanner video_{description_.tracks(0).codec_name()};
  uint64_t offset_ = 0;         // Of the current packet.
  uint64_t tables_offset_ = 0;  // Of the tables just before the current packet, or of that packet.
  bool is_video_packet_full_ = false;
};

}  // namespace

Result<TsIndex> IndexTsFile(const InputFile& file, const TsTracks& tracks, const std::map<int, AacPlan>& aac_plans) {
  return TsIndexer(file, tracks, aac_plans).BuildIndex();
}

}  // namespace stripecast
