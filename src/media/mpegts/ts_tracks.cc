#include "media/mpegts/ts_tracks.h"

#include <algorithm>

#include "media/mpegts/elementary_stream.h"

namespace stripecast {
namespace {

constexpr size_t kPacketsPerRead = 1024;

using Range = ElementaryStream::Range;

struct ProbedStream {
  const ElementaryStream* stream = nullptr;
  const Range* range = nullptr;  // The first that has packets.
  std::shared_ptr<Demuxer> demuxer;
  HeaderTrack track;  // Its stream is null if libavformat has found none.
};

// libavformat describes a PID by the last PMT that it has seen, so it sees only the bytes that `streams` share.
Result<> ProbeStreams(const InputFile& file, uint64_t begin_offset, std::span<ProbedStream* const> streams) {
  Result<std::unique_ptr<Demuxer>> opened = Demuxer::Open(file.Slice(begin_offset, streams.front()->range->end_offset));
  if (!opened) return {};
  const std::shared_ptr<Demuxer> demuxer = std::move(*opened);
  std::vector<const AVStream*> playable_streams;
  for (ProbedStream* probed : streams) {
    const auto stream = std::ranges::find(demuxer->streams(), static_cast<int>(probed->range->pid), &AVStream::id);
    if (stream == demuxer->streams().end()) continue;
    probed->demuxer = demuxer;
    probed->track = {*stream};
    if (IsVideoStream(**stream) || IsAudioStream(**stream)) playable_streams.push_back(*stream);
  }
  Result<std::vector<HeaderTrack>> tracks = ReadFirstPackets(*demuxer, playable_streams);
  if (!tracks) return ForwardError(tracks);
  for (HeaderTrack& track : *tracks) {
    const auto probed =
        std::ranges::find(streams, track.stream, [](const ProbedStream* entry) { return entry->track.stream; });
    (*probed)->track = std::move(track);
  }
  avformat_flush(&demuxer->context());
  return {};
}

Result<std::vector<ProbedStream>> ProbeAllStreams(const InputFile& file, const ProgramScanner& programs) {
  std::vector<ProbedStream> streams;
  for (const ElementaryStream& stream : programs.streams()) {
    const auto range =
        std::ranges::find_if(stream.ranges, [](const Range& entry) { return entry.data_offset.has_value(); });
    streams.push_back({&stream, range == stream.ranges.end() ? nullptr : &*range});
  }
  std::map<std::pair<uint64_t, uint64_t>, std::vector<ProbedStream*>> streams_by_range;
  for (ProbedStream& probed : streams) {
    if (probed.range != nullptr)
      streams_by_range[{probed.range->begin_offset, probed.range->end_offset}].push_back(&probed);
  }
  for (const auto& [offsets, group] : streams_by_range) {
    if (const Result<> result = ProbeStreams(file, offsets.first, group); !result) return ForwardError(result);
    for (ProbedStream* probed : group) {
      const AVStream* stream = probed->track.stream;
      if (stream == nullptr || stream->codecpar->codec_type != AVMEDIA_TYPE_AUDIO || IsAudioStream(*stream)) continue;
      // Its first packet is beyond libavformat's probe.
      const Result<> result = ProbeStreams(file, std::max(offsets.first, *probed->range->data_offset), {&probed, 1});
      if (!result) return ForwardError(result);
    }
  }
  return streams;
}

std::string DescribeProbedStream(const ProbedStream& probed) {
  const uint32_t pid = (probed.range == nullptr ? probed.stream->ranges.front() : *probed.range).pid;
  if (probed.track.stream != nullptr) return fmt::format("{} with PID {}", DescribeStream(*probed.track.stream), pid);
  return fmt::format("the stream of type {:#04x} with PID {}", AsBytes(probed.stream->format)[0], pid);
}

// Returns the first offset at which the PMT lists `stream` but not `other`.
std::optional<uint64_t> FindAbsence(const ElementaryStream& stream, const ElementaryStream& other) {
  auto other_range = other.ranges.begin();
  for (const Range& range : stream.ranges) {
    uint64_t offset = range.begin_offset;
    for (; other_range != other.ranges.end() && other_range->begin_offset <= offset; ++other_range) {
      offset = std::max(offset, other_range->end_offset);
      if (offset >= range.end_offset) break;
    }
    if (offset < range.end_offset) return offset;
  }
  return std::nullopt;
}

Result<> SelectStream(ProbedStream& probed, const ProbedStream& video, TrackSelection& selection,
                      std::vector<HeaderTrack>& tracks) {
  const std::string name = DescribeProbedStream(probed);
  const AVStream* stream = probed.track.stream;
  if (probed.stream->program_index != video.stream->program_index) {
    selection.ReportOmission(name, "it belongs to another program than the first video stream");
  } else if (stream == nullptr) {
    selection.ReportOmission(name, "it has no frames");
  } else if (const auto offset = FindAbsence(*probed.stream, *video.stream); offset && IsVideoStream(*stream)) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "the program map (PMT) at byte {} replaces {} with {}; split the file there, or encode it again with one codec",
        *offset, DescribeProbedStream(video), name);
  } else if (!IsAudioStream(*stream)) {
    selection.ReportOmission(name, GetOmissionReason(*stream));
  } else if (!IsSelfFramingAudio(avcodec_get_name(stream->codecpar->codec_id))) {
    selection.ReportOmission(name, "the gateway cannot convert this codec from MPEG-TS");
  } else {
    tracks.push_back({stream, std::move(probed.track.first_packet)});
    if (const auto absence = FindAbsence(*video.stream, *probed.stream)) {
      selection.warnings.push_back(fmt::format(
          "{} covers only a part of the title: the program map (PMT) at byte {} does not list it", name, *absence));
    }
  }
  return {};
}

void SetPids(const ProbedStream& probed, const HeaderTrack& header_track, proto::MediaTrack& track) {
  for (const Range& range : probed.stream->ranges) {
    proto::PidRange& pid_range = *track.add_pid_ranges();
    pid_range.set_pid(range.pid);
    pid_range.set_begin_offset(range.begin_offset);
    pid_range.set_end_offset(range.end_offset);
  }
  const AVStream& stream = *header_track.stream;
  if (!IsAudioStream(stream)) return;
  track.set_frame_duration(
      stream.codecpar->frame_size > 0
          ? stream.codecpar->frame_size
          : av_rescale_q(header_track.first_packet->duration, stream.time_base, {1, stream.codecpar->sample_rate}));
}

Result<> ScanPrograms(TsPacketReader reader, ProgramScanner& programs) {
  while (reader.has_packet()) {
    const Result<TsPacket> packet = reader.ReadPacket();
    if (!packet) return ForwardError(packet);
    programs.AddPacket(*packet, reader.offset());
    if (programs.streams().size() > kMaxStreamCount || programs.range_count() > kMaxPidRangeCount) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the program maps up to byte {} have more than {} streams or {} changes", reader.offset(),
                       kMaxStreamCount, kMaxPidRangeCount);
    }
  }
  if (programs.has_sample_encryption()) return MakeEncryptionError();
  if (programs.streams().empty())
    return MakeError(ErrorCode::kInvalidArgument, "the MPEG-TS file has no program map table");
  return {};
}

}  // namespace

Result<TsPacket> TsPacketReader::ReadPacket() {
  if (chunk_remainder_.size() > stride_) {
    chunk_remainder_ = chunk_remainder_.subspan(stride_);
  } else {
    Result<Buffer> chunk = file_.ReadRange(end_offset_, kPacketsPerRead * stride_);
    if (!chunk) return ForwardError(chunk);
    chunk_ = std::move(*chunk);
    chunk_remainder_ = chunk_.span();
  }
  end_offset_ += stride_;
  if (const std::optional<TsPacket> packet = ParseTsPacket(bytes())) return *packet;
  return MakeError(ErrorCode::kInvalidArgument, "the file is corrupt: the MPEG-TS packet at byte {} has no sync byte",
                   offset());
}

Result<TsTracks> SelectTsTracks(const InputFile& file, TsFraming framing, SourceUse use) {
  TsTracks result{.selection = {.is_source_stored = use == SourceUse::kStoredUnchanged}};
  if (const Result<> scanned = ScanPrograms({file, framing}, result.programs); !scanned) return ForwardError(scanned);
  Result<std::vector<ProbedStream>> streams = ProbeAllStreams(file, result.programs);
  if (!streams) return ForwardError(streams);
  const auto video = std::ranges::find_if(*streams, [](const ProbedStream& probed) {
    return probed.track.first_packet && IsVideoStream(*probed.track.stream);
  });
  if (video == streams->end()) return MakeError(ErrorCode::kInvalidArgument, "the file has no video stream");
  result.program_index = video->stream->program_index;

  std::vector<HeaderTrack>& tracks = result.header_tracks;
  tracks.push_back({video->track.stream, std::move(video->track.first_packet)});
  for (ProbedStream& probed : *streams) {
    if (&probed == &*video) continue;
    if (const Result<> selected = SelectStream(probed, *video, result.selection, tracks); !selected)
      return ForwardError(selected);
  }
  for (const auto& [pid, offset] : result.programs.unlisted_offsets()) {
    result.selection.ReportOmission(fmt::format("PID {} from byte {} on", pid, offset),
                                    "no program map (PMT) lists it");
  }
  if (const Result<> added = result.selection.AddTracksAndHeader(tracks); !added) return ForwardError(added);
  for (int index = 0; const HeaderTrack& track : tracks) {
    const auto probed =
        std::ranges::find(*streams, track.stream, [](const ProbedStream& entry) { return entry.track.stream; });
    SetPids(*probed, track, *result.selection.description.mutable_tracks(index++));
    result.demuxers.push_back(probed->demuxer);
  }
  return result;
}

Result<> TsTracks::DeclareAacPlans(const std::map<int, AacPlan>& plans) {
  for (const auto& [index, plan] : plans) {
    DeclareAacFormat(plan.format, header_tracks[index]);
    const AVCodecParameters& codec = *header_tracks[index].stream->codecpar;
    proto::MediaTrack& track = *selection.description.mutable_tracks(index);
    track.set_sample_rate(codec.sample_rate);
    track.set_channel_count(codec.ch_layout.nb_channels);
    if (codec.frame_size > 0) track.set_frame_duration(codec.frame_size);
    track.set_is_upmixed(plan.is_upmixed);
  }
  const std::optional<std::string> header = MuxMovieHeader(header_tracks);
  if (!header) return MakeError(ErrorCode::kInvalidArgument, "the configuration of an AAC track is corrupt");
  selection.description.set_movie_header(*header);
  return {};
}

}  // namespace stripecast
