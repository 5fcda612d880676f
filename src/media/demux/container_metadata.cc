#include "media/demux/container_metadata.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <unicode/unistr.h>

#include <bit>
#include <cmath>

#include "media/codecs/header_properties.h"
#include "media/mp4/mp4_index.h"
#include "media/validation/declared_length.h"

extern "C" {
#include <libavutil/display.h>
}

namespace stripecast {
namespace {

// `value` ends at its first null character, if any. An empty one changes nothing.
void SetMetadata(const char* key, const std::string& value, AVStream& stream) {
  if (value[0] != '\0') CheckAllocation(av_dict_set(&stream.metadata, key, value.c_str(), 0));
}

// Strings of 3GPP and QuickTime are UTF-8, or UTF-16 with a byte order mark.
std::string DecodeName(ByteSpan bytes) {
  const std::string_view text = AsText(bytes);
  if (!text.starts_with("\xfe\xff") && !text.starts_with("\xff\xfe")) return std::string(text);
  std::string name;
  return icu::UnicodeString(text.data(), static_cast<int32_t>(text.size()), "UTF-16").toUTF8String(name);
}

std::string ReadTrackName(ByteSpan user_data) {
  // The boxes that hold a name, and the size of the fields before it.
  constexpr std::pair<std::string_view, size_t> kNameBoxes[] = {{"name", 0}, {"titl", 6}, {"tnam", 6}, {"\xa9nam", 4}};
  for (const auto& [type, field_size] : kNameBoxes) {
    const ByteSpan name = ByteReader(FindBox(user_data, {type})).SkipBytes(field_size).remainder();
    if (!name.empty() && name[0] != 0) return DecodeName(name);
  }
  return "";
}

std::vector<std::string> SplitLowerCaseWords(const std::string& name) {
  return absl::StrSplit(absl::AsciiStrToLower(name), absl::ByAnyChar(" -_.0123456789"), absl::SkipEmpty());
}

// Such names mention a handler, their muxer or device, or only the type of the track. An unknown muxer puts its name in
// `video_name` too.
bool IsDefaultHandlerName(std::string name, const std::string& video_name) {
  constexpr std::string_view kMuxerMarks[] = {"handl",     "core media", "iso media", "isomedia",    "gpac",
                                              "muxer",     "#",          "@",         "mainconcept", "gopro",
                                              "ambarella", "dji.",       "lavf",      "apple",       "vireo"};
  constexpr std::string_view kTypeWords[] = {"audio", "sound", "soun", "track", "stream",   "media",    "aac",
                                             "mp4",   "text",  "sbtl", "timed", "subtitle", "subtitles"};
  absl::AsciiStrToLower(&name);
  // A muxer can also join its name with the track's type, as in "SnapVideo" and "SnapAudio".
  const std::vector<std::string> video_words =
      SplitLowerCaseWords(absl::StrReplaceAll(absl::AsciiStrToLower(video_name), {{"video", "audio"}}));
  const auto is_default_word = [&](const std::string& word) {
    return std::ranges::count(kTypeWords, word) > 0 || std::ranges::count(video_words, word) > 0;
  };
  return std::ranges::any_of(kMuxerMarks, [&](std::string_view mark) { return name.contains(mark); }) ||
         std::ranges::all_of(SplitLowerCaseWords(name), is_default_word);
}

// Returns the payloads of the elements with `id` among those in `bytes`.
std::vector<ByteSpan> ListEbmlElements(ByteSpan bytes, uint64_t id) {
  std::vector<ByteSpan> payloads;
  ByteReader reader(bytes);
  while (const std::optional<EbmlElement> element = ParseEbmlElement(reader.remainder())) {
    const ByteSpan payload = reader.SkipBytes(element->header_size).ReadBytes(element->size.value_or(0));
    if (element->id == id) payloads.push_back(payload);
  }
  return payloads;
}

// Returns the payload of the first element at `path`, or no bytes.
ByteSpan FindEbmlElement(ByteSpan bytes, std::initializer_list<uint64_t> path) {
  for (const uint64_t id : path) {
    const std::vector<ByteSpan> payloads = ListEbmlElements(bytes, id);
    bytes = payloads.empty() ? ByteSpan() : payloads.front();
  }
  return bytes;
}

uint64_t ReadEbmlInteger(ByteSpan payload) { return ByteReader(payload).ReadInteger(std::min(payload.size(), 8UZ)); }

double ReadEbmlFloat(ByteSpan payload) {
  const uint64_t bits = ReadEbmlInteger(payload);
  return payload.size() == 4 ? std::bit_cast<float>(static_cast<uint32_t>(bits)) : std::bit_cast<double>(bits);
}

// Returns the payload of the `Tracks` element.
Buffer ReadMatroskaTracks(const InputFile& file) {
  constexpr uint64_t kTracksId = 0x1654ae6b;
  constexpr size_t kMaxElementHeaderSize = 12;
  for (uint64_t offset = 0; offset < file.size();) {
    const auto element = ParseEbmlElement(file.ReadRange(offset, kMaxElementHeaderSize).value_or(Buffer()).span());
    if (!element) break;
    offset += element->header_size;
    const uint64_t size = element->size.value_or(0);
    if (element->id == kTracksId) return file.ReadRange(offset, std::min(size, kMaxHeaderBoxSize)).value_or(Buffer());
    if (element->id != kEbmlSegmentId) offset += size;
  }
  return {};
}

// A rectangular projection rotates the picture counterclockwise by its roll, and mirrors it by a yaw of 180 degrees.
void AddMatroskaRotation(ByteSpan track_entry, AVStream& stream) {
  enum Id : uint16_t { kVideo = 0xe0, kProjection = 0x7670, kType = 0x7671, kYaw = 0x7673, kRoll = 0x7675 };
  const ByteSpan projection = FindEbmlElement(track_entry, {kVideo, kProjection});
  const double roll = ReadEbmlFloat(FindEbmlElement(projection, {kRoll}));
  const bool is_mirrored = std::abs(ReadEbmlFloat(FindEbmlElement(projection, {kYaw}))) == 180;
  if (ReadEbmlInteger(FindEbmlElement(projection, {kType})) != 0 || !std::isfinite(roll) || (roll == 0 && !is_mirrored))
    return;
  auto* matrix = reinterpret_cast<int32_t*>(
      CheckAllocation(av_stream_new_side_data(&stream, AV_PKT_DATA_DISPLAYMATRIX, 9 * sizeof(int32_t))));
  av_display_rotation_set(matrix, std::fmod(is_mirrored ? roll : -roll, 360));
  av_display_matrix_flip(matrix, is_mirrored ? 1 : 0, 0);
}

bool HasMatroskaCrop(ByteSpan track_entry) {
  constexpr uint64_t kVideoId = 0xe0;
  constexpr uint64_t kCropIds[] = {0x54aa, 0x54bb, 0x54cc, 0x54dd};  // Bottom, top, left and right.
  return std::ranges::any_of(
      kCropIds, [&](uint64_t id) { return ReadEbmlInteger(FindEbmlElement(track_entry, {kVideoId, id})) > 0; });
}

}  // namespace

std::string ReadMovieHeader(const InputFile& file) {
  for (uint64_t offset = 0; offset < file.size();) {
    const Buffer header_bytes = file.ReadRange(offset, kMaxBoxHeaderSize).value_or(Buffer());
    const BoxHeader header = ParseBoxHeader(header_bytes.span(), file.size() - offset);
    if (header.size < header.header_size || header.size > file.size() - offset) break;
    if (header.type != "moov") {
      offset += header.size;
      continue;
    }
    const std::string box = ReadMovieBox(file, offset, header).value_or("");
    TrackEdits edits;
    for (const MovieTrack& track : Movie::Parse(AsBytes(box)).value_or(Movie()).tracks) edits[track.id] = std::nullopt;
    return WriteInitSegment(AsBytes(box), edits);
  }
  return "";
}

void AddMovieTrackMetadata(const MovieTrack& track, AVStream& stream) {
  SetMetadata("title", ReadTrackName(track.user_data), stream);
  SetMetadata("language", std::string(AsText(ByteReader(FindBox(track.media, {"elng"})).SkipBytes(4).remainder())),
              stream);
  proto::TrackLabel label;
  ReadRoleBoxes(track, label);
  stream.disposition |= GetDispositions(label);
  // AV1 with Dolby Vision, whose sample entry libavformat does not know.
  if (stream.codecpar->codec_tag == MKTAG('d', 'a', 'v', '1')) stream.codecpar->codec_id = AV_CODEC_ID_AV1;
}

void AddMatroskaMetadata(const InputFile& file, std::span<AVStream*> streams) {
  enum Id : uint32_t { kTrackEntry = 0xae, kTrackType = 0x83, kCodecId = 0x86, kLanguageTag = 0x22b59d };
  // libavformat creates a stream, in order, for each video, audio, subtitle and metadata track that has a codec.
  constexpr uint64_t kStreamTypes[] = {1, 2, 0x11, 0x21};
  const Buffer tracks = ReadMatroskaTracks(file);
  auto stream = streams.begin();
  for (const ByteSpan entry : ListEbmlElements(tracks.span(), kTrackEntry)) {
    if (stream == streams.end()) return;
    if (std::ranges::count(kStreamTypes, ReadEbmlInteger(FindEbmlElement(entry, {kTrackType}))) == 0 ||
        FindEbmlElement(entry, {kCodecId}).empty()) {
      continue;
    }
    SetMetadata("language", std::string(AsText(FindEbmlElement(entry, {kLanguageTag}))), **stream);
    if (HasMatroskaCrop(entry)) SetMetadata(kPixelCropKey, "1", **stream);
    AddMatroskaRotation(entry, **stream++);
  }
}

void AddTitlesFromHandlerNames(std::span<AVStream*> streams) {
  const auto is_video = [](const AVStream* stream) { return stream->codecpar->codec_type == AVMEDIA_TYPE_VIDEO; };
  const auto video = std::ranges::find_if(streams, is_video);
  const std::string video_name = video == streams.end() ? "" : GetMetadata(**video, "handler_name");
  for (AVStream* stream : streams) {
    const std::string name = GetMetadata(*stream, "handler_name");
    if (!is_video(stream) && GetMetadata(*stream, "title").empty() && !IsDefaultHandlerName(name, video_name))
      SetMetadata("title", name, *stream);
  }
}

}  // namespace stripecast
