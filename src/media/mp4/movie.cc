#include "media/mp4/movie.h"

#include <algorithm>
#include <array>

#include "media/mp4/sample_entry.h"

namespace stripecast {
namespace {

// Reads a full box's version and flags, and returns the size of its time fields.
size_t ReadTimeFieldSize(ByteReader& reader) { return reader.ReadUint32() >> 24 == 1 ? 8 : 4; }

// Returns the field after the creation and modification times: a timescale in `mvhd` and `mdhd`, the id in `tkhd`.
uint32_t ReadFieldAfterTimes(ByteSpan payload) {
  ByteReader reader(payload);
  return reader.SkipBytes(2 * ReadTimeFieldSize(reader)).ReadUint32();
}

// Uses the leading empty edits and the first other edit.
int64_t ReadEditOffset(ByteSpan edit_list, uint32_t movie_timescale, uint32_t track_timescale) {
  ByteReader reader(edit_list);
  const size_t field_size = ReadTimeFieldSize(reader);
  int64_t offset = 0;
  for (uint32_t count = reader.ReadUint32(); count > 0 && offset < kMaxTicks; --count) {
    const auto duration = static_cast<int64_t>(std::min<uint64_t>(reader.ReadInteger(field_size), kMaxTicks));
    const uint64_t time_field = reader.ReadInteger(field_size);
    const int64_t media_time = field_size == 4 ? static_cast<int32_t>(time_field) : static_cast<int64_t>(time_field);
    if (media_time >= 0) return offset - std::min(media_time, kMaxTicks);
    offset += RescaleDown(duration, track_timescale, movie_timescale);
    reader.SkipBytes(4);
  }
  return offset;
}

uint32_t ReadExtendedTrackId(const Box& track_extends) {
  return ByteReader(track_extends.payload).SkipBytes(4).ReadUint32();
}

MovieTrack ParseTrack(ByteSpan trak, ByteSpan movie_extends, uint32_t movie_timescale) {
  MovieTrack track{
      .id = ReadFieldAfterTimes(FindBox(trak, {"tkhd"})),
      .handler = AsText(ByteReader(FindBox(trak, {"mdia", "hdlr"})).SkipBytes(8).ReadBytes(4)),
      .timescale = ReadFieldAfterTimes(FindBox(trak, {"mdia", "mdhd"})),
      .media = FindBox(trak, {"mdia"}),
      .sample_table = FindBox(trak, {"mdia", "minf", "stbl"}),
      .user_data = FindBox(trak, {"udta"}),
  };
  track.edit_offset = ReadEditOffset(FindBox(trak, {"edts", "elst"}), movie_timescale, track.timescale);
  const auto entries = ParseBoxes(ByteReader(FindBox(track.sample_table, {"stsd"})).SkipBytes(8).remainder());
  if (!entries.empty()) track.sample_entry = entries.front();
  const auto encrypted = std::ranges::find_if(entries, [](const Box& entry) { return entry.type.starts_with("enc"); });
  if (encrypted != entries.end()) {
    track.encrypted_entry = *encrypted;
    track.encrypted_description_index = encrypted - entries.begin() + 1;
  }
  for (const Box& box : ParseBoxes(movie_extends)) {
    if (box.type != "trex" || ReadExtendedTrackId(box) != track.id) continue;
    ByteReader reader(box.payload);
    track.defaults = {reader.SkipBytes(8).ReadUint32(), reader.ReadUint32(), reader.ReadUint32(), reader.ReadUint32()};
  }
  return track;
}

void WriteEditList(int64_t media_time, BoxWriter& writer) {
  writer.BeginBox("edts");
  writer.BeginFullBox("elst", 1, 0);
  writer.WriteInteger(1, 4);  // The entry count.
  writer.WriteInteger(0, 8);  // A duration of 0 covers all fragments.
  writer.WriteInteger(media_time, 8);
  writer.WriteInteger(0x10000, 4);  // Rate 1.0.
  writer.EndBox();
  writer.EndBox();
}

void WriteEmptySampleTable(ByteSpan sample_table, BoxWriter& writer) {
  ByteReader descriptions(FindBox(sample_table, {"stsd"}));
  writer.BeginBox("stbl");
  writer.BeginBox("stsd");
  writer.WriteBytes(descriptions.ReadBytes(8));
  for (const Box& entry : ParseBoxes(descriptions.remainder())) {
    writer.BeginBox(GetPreferredEntryType(entry));
    writer.WriteBytes(entry.payload);
    writer.EndBox();
  }
  writer.EndBox();
  for (const std::string_view type : {"stts", "stsc", "stsz", "stco"}) {
    writer.BeginFullBox(type, 0, 0);
    writer.WriteInteger(0, type == "stsz" ? 8 : 4);
    writer.EndBox();
  }
  for (const Box& box : ParseBoxes(sample_table)) {
    if (box.type == "sgpd") writer.WriteBytes(box.bytes);  // Fragments may refer to it.
  }
  writer.EndBox();
}

// Copies an `mvhd` or `tkhd` box, in which `duration_offset` bytes separate the modification time and the duration.
void WriteWithZeroDuration(const Box& box, size_t duration_offset, BoxWriter& writer) {
  ByteReader version(box.payload);
  const size_t field_size = ReadTimeFieldSize(version);
  ByteReader reader(box.payload);
  writer.BeginBox(box.type);
  writer.WriteBytes(reader.ReadBytes(4 + 2 * field_size + duration_offset));
  writer.WriteInteger(0, field_size);
  writer.WriteBytes(reader.SkipBytes(field_size).remainder());
  writer.EndBox();
}

void WriteTrackBox(const Box& box, size_t depth, std::optional<int64_t> media_time, BoxWriter& writer) {
  constexpr std::array<std::string_view, 3> kSampleTableAncestors = {"trak", "mdia", "minf"};
  if (depth < kSampleTableAncestors.size() && box.type == kSampleTableAncestors[depth]) {
    writer.BeginBox(box.type);
    for (const Box& child : ParseBoxes(box.payload)) WriteTrackBox(child, depth + 1, media_time, writer);
    writer.EndBox();
  } else if (box.type == "stbl") {
    WriteEmptySampleTable(box.payload, writer);
  } else if (box.type == "tkhd") {
    WriteWithZeroDuration(box, 8, writer);
    if (media_time > 0) WriteEditList(*media_time, writer);
  } else if (box.type != "tref" && !(box.type == "edts" && media_time)) {
    writer.WriteBytes(box.bytes);
  }
}

// `brands` is the payload of the source's box, if it has one.
void WriteFileTypeBox(ByteSpan brands, BoxWriter& writer) {
  writer.BeginBox("ftyp");
  writer.WriteBytes(brands.empty() ? AsBytes({"iso6\0\0\0\0", 8}) : brands);
  if (!AsText(brands).contains("iso6")) writer.WriteBytes(AsBytes("iso6"));
  writer.EndBox();
}

void WriteMovieBox(const Box& box, const TrackEdits& edits, BoxWriter& writer) {
  if (box.type == "moov" || box.type == "mvex") {
    writer.BeginBox(box.type);
    std::vector<Box> children = ParseBoxes(box.payload);
    std::ranges::stable_partition(children, [](const Box& child) { return child.type != "mvex"; });
    for (const Box& child : children) {
      if (child.type != "moov" && child.type != box.type) WriteMovieBox(child, edits, writer);
    }
    writer.EndBox();
  } else if (box.type == "trak") {
    const auto edit = edits.find(ReadFieldAfterTimes(FindBox(box.payload, {"tkhd"})));
    if (edit != edits.end()) WriteTrackBox(box, 0, edit->second, writer);
  } else if (box.type == "mvhd") {
    WriteWithZeroDuration(box, 4, writer);
  } else if (box.type == "pssh" || (box.type == "trex" && edits.contains(ReadExtendedTrackId(box)))) {
    writer.WriteBytes(box.bytes);
  }
}

}  // namespace

int64_t RescaleDown(int64_t value, int64_t numerator, int64_t denominator) {
  const __int128_t product = __int128_t{value} * numerator;
  const __int128_t quotient = product / denominator - (product % denominator < 0 ? 1 : 0);
  return static_cast<int64_t>(std::clamp<__int128_t>(quotient, -kMaxTicks, kMaxTicks));
}

Duration ConvertTicksToDuration(int64_t ticks, uint32_t timescale) {
  return Duration(RescaleDown(ticks, Duration::period::den, timescale));
}

int64_t ConvertDurationToTicks(Duration duration, uint32_t timescale) {
  return RescaleDown(duration.count(), timescale, Duration::period::den);
}

Result<Movie> Movie::Parse(ByteSpan header) {
  const ByteSpan moov = FindBox(header, {"moov"});
  const uint32_t timescale = ReadFieldAfterTimes(FindBox(moov, {"mvhd"}));
  if (timescale == 0) return MakeError(ErrorCode::kInvalidArgument, "the moov box is corrupt: its timescale is 0");
  const ByteSpan movie_extends = FindBox(moov, {"mvex"});
  ByteReader extends_header(FindBox(movie_extends, {"mehd"}));
  const auto duration = static_cast<int64_t>(extends_header.ReadInteger(ReadTimeFieldSize(extends_header)));
  Movie movie{.is_fragmented = !movie_extends.empty(),
              .fragmented_duration = ConvertTicksToDuration(duration, timescale)};
  for (const Box& box : ParseBoxes(moov)) {
    if (box.type != "trak") continue;
    const MovieTrack track = ParseTrack(box.payload, movie_extends, timescale);
    if (track.timescale != 0) movie.tracks.push_back(track);
  }
  return movie;
}

const MovieTrack* Movie::FindTrack(uint32_t id) const {
  const auto track = std::ranges::find(tracks, id, &MovieTrack::id);
  return track == tracks.end() ? nullptr : &*track;
}

std::string WriteInitSegment(ByteSpan header, const TrackEdits& edits) {
  BoxWriter writer;
  WriteFileTypeBox(FindBox(header, {"ftyp"}), writer);
  for (const Box& box : ParseBoxes(header)) WriteMovieBox(box, edits, writer);
  return writer.bytes();
}

}  // namespace stripecast
