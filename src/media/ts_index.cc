#include "media/ts_index.h"

#include <map>

#include "media/input/last_frame_check.h"
#include "media/tracks/pid_map.h"
#include "media/tracks/rendition_media.h"
#include "media/tracks/ts_audio_splitter.h"
#include "media/ts/aac_upmix.h"
#include "media/ts/elementary_stream.h"

namespace stripecast {
namespace {

constexpr uint32_t kPatPid = 0;
constexpr uint32_t kMaxTablePid = 0x1f;
// A reception error can change the header of a few frames.
constexpr size_t kMaxStrayFrameCount = 8;

class TsIndexer {
 public:
  TsIndexer(const InputFile& file, const TsTracks& tracks)
      : file_(file),
        description_(tracks.selection.description),
        programs_(tracks.programs),
        tables_{{kPatPid, {}}, {programs_.GetFirstPmtPid(tracks.program_index), {}}},
        tracks_(description_.tracks_size()) {
    for (int index = 1; index < description_.tracks_size(); ++index) {
      tracks_[index].splitter.emplace(description_.tracks(index), kMediaDescriptionVersion,
                                      std::bind_front(&TsIndexer::AddAudioFrame, this, index));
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
    for (Track& track : std::span(tracks_).subspan(1)) {
      track.splitter->FinishStream();
      index.audio_runs.push_back(std::move(track.runs));
      if (track.needs_upmix) index.upmixed_tracks.push_back(static_cast<int>(index.audio_runs.size()));
    }
    if (const Result<> checked = CheckTracks(); !checked) return ForwardError(checked);
    for (const auto& [pid, table] : tables_) index.init_segment += table.packets;
    if (const std::string headers = video_.GetInitPayload(); !headers.empty()) {
      index.init_segment +=
          WriteVideoPes(description_.tracks(0).pid_ranges(0).pid(), AsBytes(headers), description_.ts_stride());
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
    std::optional<uint16_t> first_adts_format;
    uint16_t last_adts_format = 0;
    bool needs_upmix = false;
    size_t stray_frame_count = 0;                              // Consecutive frames in an incompatible format.
    std::optional<std::pair<uint16_t, uint64_t>> adts_change;  // The format and the offset.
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

  void AddAudioFrame(int index, ByteSpan frame, std::optional<int64_t> timestamp) {
    Track& track = tracks_[index];
    if (timestamp || track.runs.empty() || track.runs.back().offset != offset_) {
      track.runs.push_back({offset_, track.pes_cut_offset, timestamp.value_or(0), 0, timestamp.has_value()});
    }
    ++track.runs.back().frame_count;
    const auto format = description_.tracks(index).codec_name() == "aac" ? ReadAdtsFormat(frame) : std::nullopt;
    if (!format) return;
    if (!track.first_adts_format) track.first_adts_format = format;
    const bool has_changed = format != track.first_adts_format;
    const bool can_upmix = CanUpmixAacFormats(*track.first_adts_format, *format);
    const bool is_repeated = std::exchange(track.last_adts_format, *format) == *format;
    track.needs_upmix |= has_changed && can_upmix && is_repeated;
    track.stray_frame_count = has_changed && !can_upmix ? track.stray_frame_count + 1 : 0;
    if (track.stray_frame_count > kMaxStrayFrameCount && !track.adts_change) track.adts_change = {*format, offset_};
  }

  [[nodiscard]] Result<> CheckTracks() const {
    for (size_t number = 1; const Track& track : tracks_) {
      if (track.missing_size > 0) {
        return MakeError(ErrorCode::kInvalidArgument,
                         "the file is truncated: the last frame of track {} lacks {} bytes", number,
                         track.missing_size);
      }
      if (track.adts_change) {
        return MakeError(
            ErrorCode::kInvalidArgument,
            "audio track {} changes its configuration from {} to {} near byte {}; split the file there, or "
            "encode the audio again",
            number, DescribeAdtsFormat(*track.first_adts_format), DescribeAdtsFormat(track.adts_change->first),
            track.adts_change->second);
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

Result<TsIndex> IndexTsFile(const InputFile& file, const TsTracks& tracks) {
  return TsIndexer(file, tracks).BuildIndex();
}

}  // namespace stripecast
