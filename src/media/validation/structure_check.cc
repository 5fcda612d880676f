#include "media/validation/structure_check.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <bit>

#include "media/demux/demuxer.h"
#include "media/mp4/box.h"
#include "media/validation/declared_length.h"

namespace stripecast {
namespace {

constexpr size_t kElementHeaderSize = 32;

std::unexpected<Error> MakeCorruptionError(std::string_view format_name, uint64_t offset) {
  return MakeError(ErrorCode::kInvalidArgument,
                   "the file is corrupt or incomplete: it has no valid {} element at byte {}", format_name, offset);
}

// Calls `visit` with the offset and the first bytes of each element. It returns the offset of the next one.
Result<> VisitElements(const InputFile& file, auto visit) {
  for (uint64_t offset = 0; offset < file.size();) {
    const Result<Buffer> header = file.ReadRange(offset, kElementHeaderSize);
    const Result<uint64_t> next_offset = header ? visit(offset, header->span()) : ForwardError(header);
    if (!next_offset) return ForwardError(next_offset);
    offset = *next_offset;
  }
  return {};
}

Result<> CheckMatroska(const InputFile& file) {
  constexpr uint64_t kClusterId = 0x1f43b675;
  constexpr uint64_t kContentEncryptionId = 0x5035;
  // The others are Tracks, TrackEntry, ContentEncodings and ContentEncoding.
  static constexpr uint64_t kEnteredIds[] = {kEbmlSegmentId, kClusterId, 0x1654ae6b, 0xae, 0x6d80, 0x6240};
  uint64_t segment_end_offset = file.size();
  uint64_t cluster_end_offset = 0;
  return VisitElements(file, [&](uint64_t offset, ByteSpan bytes) -> Result<uint64_t> {
    const std::optional<EbmlElement> element = ParseEbmlElement(bytes);
    if (!element || (element->id == kClusterId && offset < cluster_end_offset)) {
      return MakeCorruptionError("Matroska", offset);
    }
    if (element->id == kContentEncryptionId) return MakeEncryptionError();
    const uint64_t end_offset = offset + element->header_size + element->size.value_or(0);
    if (end_offset > file.size() || (offset < cluster_end_offset && end_offset > cluster_end_offset)) {
      return MakeCorruptionError("Matroska", offset);
    }
    if (element->id == kClusterId) cluster_end_offset = end_offset;
    if (element->id == kEbmlSegmentId && element->size) segment_end_offset = end_offset;
    if (std::ranges::count(kEnteredIds, element->id) > 0) return offset + element->header_size;
    return end_offset == segment_end_offset ? file.size() : end_offset;
  });
}

Result<> CheckAvi(const InputFile& file) {
  uint64_t riff_end_offset = 0;
  bool may_lack_padding = false;
  return VisitElements(file, [&](uint64_t offset, ByteSpan bytes) -> Result<uint64_t> {
    ByteReader reader(bytes);
    const std::string_view type = AsText(reader.ReadBytes(4));
    const uint64_t size = std::byteswap(reader.ReadUint32());
    if (type == "RIFF") riff_end_offset = size == 0 ? file.size() : offset + 8 + size;
    if (reader.has_failed() || offset + 8 > riff_end_offset) return file.size();
    const bool is_valid = std::ranges::all_of(type, absl::ascii_isprint) && offset + 8 + size <= file.size();
    if (type == "RIFF" || type == "LIST") return offset + 12;
    if (std::exchange(may_lack_padding, is_valid && size % 2 == 1) && !is_valid) return offset - 1;
    if (!is_valid) return MakeCorruptionError("AVI", offset);
    return offset + 8 + size + size % 2;
  });
}

Result<> CheckFlv(const InputFile& file) {
  constexpr uint64_t kEncryptionFlag = 0x20;
  return VisitElements(file, [&](uint64_t offset, ByteSpan bytes) -> Result<uint64_t> {
    ByteReader reader(bytes);
    if (AsText(bytes).starts_with("FLV")) return offset + reader.SkipBytes(5).ReadUint32() + 4;
    const uint64_t type = reader.ReadInteger(1);
    const uint64_t content_type = type & ~kEncryptionFlag;  // Audio, video, and two kinds of script data.
    if (content_type != 8 && content_type != 9 && content_type != 15 && content_type != 18) {
      return MakeCorruptionError("FLV", offset);
    }
    if (type != content_type) return MakeEncryptionError();
    return offset + 11 + reader.ReadInteger(3) + 4;
  });
}

Result<> CheckMxf(const InputFile& file) {
  constexpr uint32_t kKeyPrefix = 0x060e2b34;
  constexpr uint64_t kEncryptedTripletKey = 0x0d010301027e0100;
  constexpr uint64_t kRandomIndexKey = 0x0d01020101110100;
  bool has_key = false;  // Other bytes may precede the first.
  return VisitElements(file, [&](uint64_t offset, ByteSpan bytes) -> Result<uint64_t> {
    ByteReader reader(bytes);
    if (reader.ReadUint32() != kKeyPrefix)
      return has_key ? MakeCorruptionError("MXF", offset) : Result<uint64_t>(offset + 1);
    has_key = true;
    const uint64_t key = reader.SkipBytes(4).ReadInteger(8);
    if (key == kEncryptedTripletKey) return MakeEncryptionError();
    uint64_t size = reader.ReadInteger(1);
    if (size >= 0x80) size = reader.ReadInteger(std::min<size_t>(size & 0x7f, 8));
    if (key == kRandomIndexKey || size > file.size()) return file.size();
    return offset + bytes.size() - reader.remainder().size() + size;
  });
}

// Other bytes may separate the packets: a Video CD has sector headers, and empty sectors that keep its rate constant.
Result<> CheckProgramStream(const InputFile& file) {
  constexpr uint64_t kMinDamageSize = 1024;
  constexpr uint64_t kVideoCdSectorSize = 2324;
  uint64_t pack_offset = 0;
  uint64_t packet_end_offset = 0;
  const auto check_gap = [&](uint64_t offset) -> Result<> {
    const uint64_t size = offset - std::min(offset, packet_end_offset);
    if (packet_end_offset == 0 || size < kMinDamageSize || (offset - pack_offset) % kVideoCdSectorSize == 0) return {};
    return MakeCorruptionError("MPEG-PS", packet_end_offset);
  };
  const bool is_disc_image = AsText(file.ReadRange(0, 4).value_or(Buffer()).span()) == "RIFF";
  const Result<> visited = VisitElements(file, [&](uint64_t offset, ByteSpan bytes) -> Result<uint64_t> {
    ByteReader reader(bytes);
    const uint32_t code = reader.ReadUint32();
    if (code < 0x1b9 || code > 0x1ff) {
      const size_t next = AsText(bytes).find(std::string_view("\0\0\1", 3), 1);
      return offset + std::min(next, kElementHeaderSize - 3);
    }
    if (const Result<> checked = check_gap(offset); !checked && !is_disc_image) return ForwardError(checked);
    if (code == 0x1ba) pack_offset = offset;
    if (code <= 0x1ba) return packet_end_offset = offset + (code == 0x1ba ? 12 : 4);  // A pack header or an end code.
    packet_end_offset = offset + 6 + reader.ReadInteger(2);
    const uint64_t flags = reader.ReadInteger(1);
    const bool is_media = code == 0x1bd || (code >= 0x1c0 && code <= 0x1ef);
    if (is_media && flags >> 6 == 2 && (flags & 0x30) != 0) return MakeEncryptionError();
    return packet_end_offset;
  });
  return visited && !is_disc_image ? check_gap(file.size()) : visited;
}

// The data object follows the header object, and has packets of one size, none of which starts with zeros.
Result<> CheckAsf(const InputFile& file) {
  constexpr uint64_t kMaxHeaderSize = 16 << 20;
  constexpr uint64_t kDataHeaderSize = 50;
  constexpr size_t kPacketSizeOffset = 92;
  // The starts of the objects' ids: File Properties, Simple Index, Content Encryption and Extended Content Encryption.
  constexpr std::string_view kPropertiesId = "\xa1\xdc\xab\x8c\x47\xa9\xcf\x11";
  constexpr std::string_view kIndexId("\x90\x08\x00\x33\xb1\xe5\xcf\x11", 8);
  constexpr std::string_view kEncryptionIds[] = {"\xfb\xb3\x11\x22\x23\xbd\xd2\x11",
                                                 "\x14\xe6\x8a\x29\x22\x26\x17\x4c"};
  const auto read_object_size = [&](uint64_t offset) {
    return std::byteswap(ByteReader(file.ReadRange(offset + 16, 8).value_or(Buffer()).span()).ReadInteger(8));
  };
  const uint64_t data_offset = std::min(read_object_size(0), file.size());
  const Result<Buffer> header = file.ReadRange(0, std::min(data_offset, kMaxHeaderSize));
  if (!header) return ForwardError(header);
  const std::string_view objects = AsText(header->span());
  if (std::ranges::any_of(kEncryptionIds, [&](std::string_view id) { return objects.contains(id); }))
    return MakeEncryptionError();
  const uint32_t packet_size = std::byteswap(
      ByteReader(header->span()).SkipBytes(objects.find(kPropertiesId)).SkipBytes(kPacketSizeOffset).ReadUint32());
  const uint64_t data_size = read_object_size(data_offset);  // A live muxer leaves it unset.
  const InputFile data =
      file.Slice(data_offset + kDataHeaderSize, data_size > kDataHeaderSize ? data_offset + data_size : file.size());
  return VisitElements(data, [&](uint64_t offset, ByteSpan bytes) -> Result<uint64_t> {
    if (packet_size == 0 || offset + packet_size > data.size() || AsText(bytes).starts_with(kIndexId))
      return data.size();
    if (ByteReader(bytes).ReadInteger(8) == 0)
      return MakeCorruptionError("ASF", data_offset + kDataHeaderSize + offset);
    return offset + packet_size;
  });
}

// Fails at an aligned block of zeros. `block_size` must exceed any padding of the file's format.
Result<> CheckZeroRanges(const InputFile& file, size_t block_size, uint64_t begin_offset = 0) {
  for (uint64_t offset = begin_offset; offset + block_size <= file.size(); offset += block_size) {
    const Result<Buffer> block = file.ReadRange(offset, block_size);
    if (!block) return ForwardError(block);
    if (AsText(block->span()).find_first_not_of('\0') != std::string_view::npos) continue;
    return MakeError(ErrorCode::kInvalidArgument, "the file is corrupt or incomplete: it has only zeros at byte {}",
                     offset);
  }
  return {};
}

// Uncompressed frames can consist of zeros, and some video codecs keep their rate constant with them.
bool MayHaveZeroRanges(const AVStream* stream) {
  const AVCodecID codec_id = stream->codecpar->codec_id;
  const AVCodecDescriptor* codec = avcodec_descriptor_get(codec_id);
  return codec == nullptr || av_get_exact_bits_per_sample(codec_id) > 0 || codec_id == AV_CODEC_ID_MPEG1VIDEO ||
         codec_id == AV_CODEC_ID_MPEG2VIDEO ||
         (codec->type == AVMEDIA_TYPE_VIDEO && (codec->props & AV_CODEC_PROP_INTRA_ONLY) != 0);
}

}  // namespace

Result<> CheckStructure(const InputFile& file) {
  // MP4 has an index, which libavformat would read.
  if (HasMp4Signature(file.ReadRange(0, kMaxBoxHeaderSize).value_or(Buffer()).span())) return {};
  const Result<std::unique_ptr<Demuxer>> opened = Demuxer::OpenHeader(file);
  if (!opened) return ForwardError(opened);
  const Demuxer& demuxer = **opened;
  if (demuxer.HasFormat("matroska")) return CheckMatroska(file);
  if (demuxer.HasFormat("avi")) return CheckAvi(file);
  if (demuxer.HasFormat("flv")) return CheckFlv(file);
  if (demuxer.HasFormat("mxf")) return CheckMxf(file);
  if (demuxer.HasFormat("mpeg")) return CheckProgramStream(file);
  if (demuxer.HasFormat("asf")) return CheckAsf(file);
  if (demuxer.HasFormat("h264,hevc,m4v")) return CheckZeroRanges(file, 64 << 10);  // Zeros may pad their frames.
  if (demuxer.HasFormat("mov,mpegts,dv") || std::ranges::any_of(demuxer.streams(), MayHaveZeroRanges)) return {};
  // The tags that precede the frames of an audio file are padded with zeros.
  const bool has_tags = demuxer.HasFormat("aac,ac3,eac3,dts,mp3,flac");
  return CheckZeroRanges(file, 4 << 10, has_tags ? avio_tell(demuxer.context().pb) : 0);
}

}  // namespace stripecast
