#include "media/tracks/timed_text_writer.h"

#include <absl/strings/str_replace.h>
#include <unicode/locid.h>

#include <set>

#include "media/mp4/fragment_writer.h"
#include "media/subtitles/cue_markup.h"

namespace stripecast {
namespace {

constexpr uint32_t kTimescale = 1000;

void WriteFields(std::initializer_list<uint64_t> values, size_t byte_count, BoxWriter& writer) {
  for (const uint64_t value : values) writer.WriteInteger(value, byte_count);
}

// Writes a full box of version 0 whose fields have 4 bytes each.
void WriteSimpleBox(std::string_view type, uint32_t flags, std::initializer_list<uint64_t> fields, BoxWriter& writer) {
  writer.BeginFullBox(type, 0, flags);
  WriteFields(fields, 4, writer);
  writer.EndBox();
}

// Returns the ISO 639-2 code as three fields of 5 bits.
uint64_t PackLanguage(const std::string& language) {
  const std::string code = language.empty() ? "" : icu::Locale::createCanonical(language.c_str()).getISO3Language();
  uint64_t packed = 0;
  for (const char letter : code.size() == 3 ? code : "und") packed = packed << 5 | (letter & 31);
  return packed;
}

void WriteSampleTable(BoxWriter& writer) {
  writer.BeginBox("stbl");
  writer.BeginFullBox("stsd", 0, 0);
  writer.WriteInteger(1, 4);
  writer.BeginBox("tx3g");
  WriteFields({0, 1, 0}, 4, writer);              // The data reference, and no display flags.
  writer.WriteInteger(0x01ff, 2);                 // Centered at the bottom.
  WriteFields({0, 0, 0, 0}, 4, writer);           // The background, the text box and the style's range.
  WriteFields({0x10012, UINT32_MAX}, 4, writer);  // Font 1 of size 18, in white.
  writer.BeginBox("ftab");
  WriteFields({1, 1}, 2, writer);
  writer.WriteBytes(AsBytes("\12Sans-Serif"));
  writer.EndBox();
  writer.EndBox();
  writer.EndBox();
  for (const std::string_view type : {"stts", "stsc", "stco"}) WriteSimpleBox(type, 0, {0}, writer);
  WriteSimpleBox("stsz", 0, {0, 0}, writer);
  writer.EndBox();
}

std::string RemoveMarkup(std::string_view cue_text) {
  return absl::StrReplaceAll(
      RemoveCueTags(cue_text),
      {{"&amp;", "&"}, {"&lt;", "<"}, {"&gt;", ">"}, {"&nbsp;", "\u00a0"}, {"&lrm;", "\u200e"}, {"&rlm;", "\u200f"}});
}

}  // namespace

std::string WriteTimedTextHeader(const proto::TrackLabel& label) {
  constexpr uint32_t kIsInMovie = 2;
  BoxWriter writer;
  writer.BeginBox("moov");
  writer.BeginBox("trak");
  // After the times, the id and the duration: the layer, the alternate group of subtitles, the matrix and the size.
  WriteSimpleBox("tkhd", kIsInMovie | (label.is_default() ? 1 : 0),
                 {0, 0, 1, 0, 0, 0, 0, 3, 0, 0x10000, 0, 0, 0, 0x10000, 0, 0, 0, 0x40000000, 0, 0}, writer);
  writer.BeginBox("mdia");
  WriteSimpleBox("mdhd", 0, {0, 0, kTimescale, 0, PackLanguage(label.language()) << 16}, writer);
  writer.BeginFullBox("hdlr", 0, 0);
  writer.WriteInteger(0, 4);
  writer.WriteBytes(AsBytes("sbtl"));
  WriteFields({0, 0, 0}, 4, writer);
  writer.WriteBytes(AsBytes(label.name()));
  writer.WriteInteger(0, 1);
  writer.EndBox();
  writer.BeginBox("minf");
  WriteSimpleBox("nmhd", 0, {}, writer);
  writer.BeginBox("dinf");
  writer.BeginFullBox("dref", 0, 0);
  writer.WriteInteger(1, 4);
  WriteSimpleBox("url ", 1, {}, writer);
  writer.EndBox();
  writer.EndBox();
  WriteSampleTable(writer);
  writer.EndBox();
  writer.EndBox();
  writer.EndBox();
  writer.BeginBox("mvex");
  WriteSimpleBox("trex", 0, {1, 1, 0, 0, 0}, writer);
  writer.EndBox();
  writer.EndBox();
  return writer.bytes();
}

Buffer WriteTimedTextFragment(const proto::SubtitleTrack& track) {
  // With these, the output is proportional to the input however many cues overlap. No screen shows more.
  constexpr size_t kMaxShownCueCount = 8;
  constexpr size_t kMaxTextSize = UINT16_MAX;
  std::multimap<int64_t, int> changes;  // The index of each cue, at its start and at its end.
  for (int index = 0; index < track.cues_size(); ++index) {
    for (const int64_t time_us : {track.cues(index).start_us(), track.cues(index).end_us()})
      changes.emplace(std::clamp<int64_t>(time_us / (1'000'000 / kTimescale), 0, INT32_MAX), index);
  }
  TrackFragment fragment{.track_id = 1, .decode_time = 0};
  BoxWriter data;
  std::set<int> shown_cues;
  for (int64_t start_time = 0; const auto& [time, changed_cue] : changes) {
    if (time > start_time) {
      std::string text;
      for (size_t count = 0; const int cue : shown_cues) {
        if (count++ == kMaxShownCueCount) break;
        const std::string line = (text.empty() ? "" : "\n") + RemoveMarkup(track.cues(cue).text());
        if (text.size() + line.size() <= kMaxTextSize) text += line;
      }
      data.WriteInteger(text.size(), 2);
      data.WriteBytes(AsBytes(text));
      fragment.samples.push_back({static_cast<uint32_t>(time - std::exchange(start_time, time)),
                                  static_cast<uint32_t>(2 + text.size()), Sample::GetFlags(/*is_keyframe=*/true)});
    }
    if (shown_cues.erase(changed_cue) == 0) shown_cues.insert(changed_cue);
  }
  // Players of fragmented files end a sample only at the next one.
  data.WriteInteger(0, 2);
  fragment.samples.push_back({1, 2, Sample::GetFlags(/*is_keyframe=*/true)});
  fragment.data = {AsBytes(data.bytes())};
  return WriteMovieFragment(1, {&fragment, 1});
}

}  // namespace stripecast
