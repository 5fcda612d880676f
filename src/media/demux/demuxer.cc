#include "media/demux/demuxer.h"

#include <map>
#include <mutex>
#include <utility>

#include "media/demux/container_metadata.h"
#include "media/mpegts/elementary_stream.h"
#include "media/track_roles.h"

namespace stripecast {
namespace {

// Leaves out playlists, scripts and image sequences, which name other files.
constexpr const char* kAllowedFormats =
    "mov,matroska,mpegts,mpeg,mpegvideo,avi,flv,asf,ogg,mxf,nut,ivf,dv,h264,hevc,m4v,"
    "aac,ac3,eac3,dts,mp3,flac,wav,w64,aiff,caf,srt,ass,microdvd,subviewer,sami,scc";
constexpr int kInputBufferSize = 32 << 10;
// By default, libavformat does not describe a stream that starts after 5 s or 5 MB.
constexpr int64_t kMaxProbeDurationUs = 60'000'000;
constexpr int64_t kMaxProbeSize = 32 << 20;
constexpr int64_t kDurationToleranceUs = 2'000'000;

std::unexpected<Error> MakeFormatError(int status) {
  return MakeError(ErrorCode::kInvalidArgument,
                   "the file is not in a supported video format, or its header is corrupt: {}",
                   FormatLibavError(status));
}

// libavformat allocates tables for whatever counts a header declares. Its limit for one allocation is global, so it
// follows the largest file so far. A picture is not bounded by the file's size.
void LimitAllocations(uint64_t file_size) {
  constexpr uint64_t kMaxPicturePlaneSize = 128 << 20;
  static std::mutex mutex;
  static uint64_t max_size = 0;
  const std::lock_guard lock(mutex);
  max_size = std::max(max_size, kMaxPicturePlaneSize + sizeof(AVIndexEntry) * file_size);
  av_max_alloc(std::min<uint64_t>(max_size, INT_MAX));
}

int GetRoleDispositions(proto::TrackRole role) {
  static const std::map<proto::TrackRole, int> kDispositions = {
      {proto::TRACK_ROLE_FORCED, AV_DISPOSITION_FORCED},
      {proto::TRACK_ROLE_HEARING_IMPAIRED, AV_DISPOSITION_HEARING_IMPAIRED | AV_DISPOSITION_CAPTIONS},
      {proto::TRACK_ROLE_VISUALLY_IMPAIRED, AV_DISPOSITION_VISUAL_IMPAIRED | AV_DISPOSITION_DESCRIPTIONS},
      {proto::TRACK_ROLE_COMMENTARY, AV_DISPOSITION_COMMENT},
      {proto::TRACK_ROLE_DUB, AV_DISPOSITION_DUB},
      {proto::TRACK_ROLE_ORIGINAL, AV_DISPOSITION_ORIGINAL},
      {proto::TRACK_ROLE_KARAOKE, AV_DISPOSITION_KARAOKE}};
  return kDispositions.contains(role) ? kDispositions.at(role) : 0;
}

}  // namespace

Demuxer::Demuxer(InputFile file)
    : file_(std::move(file)),
      input_(CheckAllocation(avio_alloc_context(static_cast<uint8_t*>(CheckAllocation(av_malloc(kInputBufferSize))),
                                                kInputBufferSize, 0, this, ReadInput, nullptr, SeekInput))),
      context_(CheckAllocation(avformat_alloc_context())) {
  context_->pb = input_;
  context_->max_analyze_duration = kMaxProbeDurationUs;
  context_->probesize = kMaxProbeSize;
  context_->format_whitelist = CheckAllocation(av_strdup(kAllowedFormats));
  context_->protocol_whitelist = CheckAllocation(av_strdup("none"));
}

Demuxer::~Demuxer() {
  avformat_close_input(&context_);
  av_free(input_->buffer);
  avio_context_free(&input_);
}

Result<std::unique_ptr<Demuxer>> Demuxer::OpenHeader(const InputFile& file, const std::string& options) {
  static std::once_flag log_level_flag;
  std::call_once(log_level_flag, av_log_set_level, AV_LOG_QUIET);
  auto demuxer = std::make_unique<Demuxer>(file);
  LimitAllocations(file.size());
  AVDictionary* dictionary = nullptr;
  av_dict_parse_string(&dictionary, options.c_str(), "=", ":", 0);
  const int status = avformat_open_input(&demuxer->context_, "", nullptr, &dictionary);
  av_dict_free(&dictionary);
  if (status < 0) return MakeFormatError(status);
  for (const AVStream* stream : demuxer->streams()) {
    if (!GetMetadata(*stream, "enc_key_id").empty()) return MakeEncryptionError();
  }
  return demuxer;
}

Result<std::unique_ptr<Demuxer>> Demuxer::Open(const InputFile& file, const std::string& options) {
  Result<std::unique_ptr<Demuxer>> opened = OpenHeader(file, options);
  if (!opened) return opened;
  std::unique_ptr<Demuxer> demuxer = std::move(*opened);
  demuxer->AddContainerMetadata();
  if (const int status = avformat_find_stream_info(demuxer->context_, nullptr); status < 0)
    return MakeFormatError(status);
  for (const AVStream* stream : demuxer->streams()) {
    // libavformat 5.1 knows only WebM's codec id for WebVTT, not that of Matroska.
    AVCodecParameters& codec = *stream->codecpar;
    if (codec.codec_type == AVMEDIA_TYPE_SUBTITLE && codec.codec_id == AV_CODEC_ID_NONE &&
        AsText(ByteSpan(codec.extradata, codec.extradata_size)).starts_with("WEBVTT")) {
      codec.codec_id = AV_CODEC_ID_WEBVTT;
    }
  }
  if (const Result<> checked = demuxer->CheckIndex(); !checked) return ForwardError(checked);
  // libavformat makes the timestamps before a wrap negative, which in MP4 would hide their frames.
  if (const int64_t start_time = demuxer->context_->start_time;
      demuxer->HasFormat("mpeg") && start_time != AV_NOPTS_VALUE) {
    demuxer->time_offset_us_ = std::max<int64_t>(0, -start_time);
  }
  return demuxer;
}

void Demuxer::AddContainerMetadata() {
  if (HasFormat("matroska")) AddMatroskaMetadata(file_, streams());
  if (HasFormat("mov")) {
    movie_header_ = ReadMovieHeader(file_);
    movie_ = Movie::Parse(AsBytes(movie_header_)).value_or(Movie());
  }
  for (AVStream* stream : streams()) {
    if (const MovieTrack* track = FindMovieTrack(*stream)) AddMovieTrackMetadata(*track, *stream);
  }
  AddTitlesFromHandlerNames(streams());
}

int Demuxer::ReadInput(void* opaque, uint8_t* destination, int size) {
  Demuxer& demuxer = *static_cast<Demuxer*>(opaque);
  if (demuxer.offset_ >= demuxer.file_.size()) return AVERROR_EOF;
  const size_t count = std::min<uint64_t>(size, demuxer.file_.size() - demuxer.offset_);
  if (!demuxer.file_.ReadInto(demuxer.offset_, {destination, count})) return AVERROR(EIO);
  demuxer.offset_ += count;
  return static_cast<int>(count);
}

// libavformat passes only AVSEEK_SIZE and absolute offsets.
int64_t Demuxer::SeekInput(void* opaque, int64_t offset, int whence) {
  Demuxer& demuxer = *static_cast<Demuxer*>(opaque);
  if (whence == AVSEEK_SIZE) return static_cast<int64_t>(demuxer.file_.size());
  demuxer.offset_ = offset;
  return offset;
}

Result<Packet> Demuxer::ReadPacket() {
  Packet packet(CheckAllocation(av_packet_alloc()));
  int status = av_read_frame(context_, packet.get());
  if (input_->error < 0) status = input_->error;
  if (status == AVERROR_EOF) {
    if (const Result<> checked = CheckDuration(); !checked) return ForwardError(checked);
    return nullptr;
  }
  if (status < 0 || IsIncomplete(*packet)) {
    return MakeError(ErrorCode::kInvalidArgument, "the file is truncated or corrupt near byte {}: {}",
                     avio_tell(input_), status < 0 ? FormatLibavError(status) : "a packet is incomplete");
  }
  const AVRational time_base = streams()[packet->stream_index]->time_base;
  ShiftTimestamps(Duration(time_offset_us_), time_base, *packet);
  if (const int64_t time = std::max(packet->pts, packet->dts); time != AV_NOPTS_VALUE) {
    end_time_us_ =
        std::max(end_time_us_, av_rescale_q(av_sat_add64(time, packet->duration), time_base, {1, AV_TIME_BASE}));
  }
  return packet;
}

bool Demuxer::IsIncomplete(const AVPacket& packet) const {
  if (HasFormat("dv")) return std::cmp_greater(packet.pos + packet.size, file_.size());
  // In MPEG-TS the flag also marks a continuity counter jump, which every splice has.
  return (packet.flags & AV_PKT_FLAG_CORRUPT) != 0 && !HasFormat("mpegts");
}

Result<> Demuxer::CheckIndex() const {
  if (!HasFormat("mov")) return {};
  for (AVStream* stream : streams()) {
    const AVIndexEntry* entry = avformat_index_get_entry(stream, avformat_index_get_entries_count(stream) - 1);
    const uint64_t end_offset = entry == nullptr ? 0 : static_cast<uint64_t>(entry->pos) + entry->size;
    if (end_offset > file_.size()) return MakeTruncationError(file_, DescribeStream(*stream), end_offset);
  }
  return {};
}

// An MP4 file's duration also depends on its edit lists, and CheckIndex is exact.
Result<> Demuxer::CheckDuration() const {
  // An AVI file that was written to a pipe has placeholders for its size and its duration.
  const bool is_piped_avi = AsText(file_.ReadRange(0, 8).value_or(Buffer()).span()) == "RIFF\xff\xff\xff\xff";
  if (HasFormat("mov") || is_piped_avi || context_->duration_estimation_method != AVFMT_DURATION_FROM_STREAM ||
      context_->duration <= av_sat_add64(end_time_us_, kDurationToleranceUs)) {
    return {};
  }
  return MakeError(
      ErrorCode::kInvalidArgument, "the file is truncated: it declares {:.1f} s, but its packets end at {:.1f} s",
      static_cast<double>(context_->duration) / AV_TIME_BASE, static_cast<double>(end_time_us_) / AV_TIME_BASE);
}

Packet CopyToPacket(ByteSpan data) {
  Packet packet(CheckAllocation(av_packet_alloc()));
  CheckAllocation(av_new_packet(packet.get(), static_cast<int>(data.size())));
  std::ranges::copy(data, packet->data);
  return packet;
}

ByteSpan GetNewExtradata(const AVPacket& packet) {
  size_t size = 0;
  const uint8_t* data = av_packet_get_side_data(&packet, AV_PKT_DATA_NEW_EXTRADATA, &size);
  return {data, size};
}

CodecPointer<AVCodecContext> OpenDecoder(AVCodecID codec_id, ByteSpan configuration) {
  CodecPointer<AVCodecContext> decoder(CheckAllocation(avcodec_alloc_context3(avcodec_find_decoder(codec_id))));
  SetExtradata(configuration, *decoder);
  return avcodec_open2(decoder.get(), nullptr, nullptr) < 0 ? nullptr : std::move(decoder);
}

void ShiftTimestamps(Duration offset, AVRational time_base, AVPacket& packet) {
  for (int64_t* time : {&packet.pts, &packet.dts}) {
    if (*time != AV_NOPTS_VALUE)
      *time = av_sat_add64(*time, av_rescale_q(offset.count(), {1, AV_TIME_BASE}, time_base));
  }
}

std::string FormatLibavError(int error_number) {
  char text[AV_ERROR_MAX_STRING_SIZE] = {};
  return av_make_error_string(text, sizeof(text), error_number);
}

std::string GetMetadata(const AVStream& stream, const char* key) {
  const AVDictionaryEntry* entry = av_dict_get(stream.metadata, key, nullptr, 0);
  return entry == nullptr ? "" : entry->value;
}

int GetDispositions(const proto::TrackLabel& label) {
  int dispositions = 0;
  for (const int role : label.roles()) dispositions |= GetRoleDispositions(static_cast<proto::TrackRole>(role));
  return dispositions;
}

proto::TrackLabel GetTrackLabel(const AVStream& stream) {
  proto::TrackLabel label;
  SetLanguage(GetMetadata(stream, "language"), label);
  label.set_name(GetMetadata(stream, "title"));
  label.set_is_default((stream.disposition & AV_DISPOSITION_DEFAULT) != 0);
  for (const RoleNames& names :
       ListRoleNames(stream.codecpar->codec_type == AVMEDIA_TYPE_AUDIO ? TrackKind::kAudio : TrackKind::kSubtitles)) {
    if ((stream.disposition & GetRoleDispositions(names.role)) != 0) AddRole(names.role, label);
  }
  return label;
}

bool HasNalLengths(const AVCodecParameters& codec) {
  return HasNalUnits(avcodec_get_name(codec.codec_id)) &&
         ByteReader(ByteSpan(codec.extradata, codec.extradata_size)).ReadInteger(3) > 1;  // Not a start code.
}

std::string DescribeStream(const AVStream& stream) {
  const char* type_name = av_get_media_type_string(stream.codecpar->codec_type);
  char tag[AV_FOURCC_MAX_STRING_SIZE] = {};
  return fmt::format("{} stream {} ({})", type_name == nullptr ? "unknown" : type_name, stream.index,
                     stream.codecpar->codec_id == AV_CODEC_ID_NONE
                         ? av_fourcc_make_string(tag, stream.codecpar->codec_tag)
                         : avcodec_get_name(stream.codecpar->codec_id));
}

}  // namespace stripecast
