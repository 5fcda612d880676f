#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <map>

#include "base/quote.h"
#include "media/demux/package/key_systems.h"
#include "media/demux/package/package_builder.h"
#include "media/demux/part_demuxer.h"
#include "media/demux/track_selection.h"
#include "media/mp4/movie.h"
#include "media/mpegts/ts_packet.h"
#include "media/track_roles.h"

namespace stripecast {
namespace {

using Attributes = std::map<std::string, std::string>;

// A tag, or with an empty name, a URI.
struct PlaylistLine {
  std::string name;
  std::string value;
};

std::vector<PlaylistLine> SplitLines(const std::string& text) {
  std::vector<PlaylistLine> lines;
  for (const absl::string_view padded_line : absl::StrSplit(text, '\n', absl::SkipWhitespace())) {
    const std::string line(absl::StripAsciiWhitespace(padded_line));
    const std::pair<std::string, std::string> tag = absl::StrSplit(line, absl::MaxSplits(':', 1));
    lines.push_back(line.starts_with('#') ? PlaylistLine{tag.first, tag.second} : PlaylistLine{"", line});
  }
  return lines;
}

Attributes ParseAttributes(const std::string& text) {
  Attributes attributes;
  for (size_t begin = 0, equals = 0; (equals = text.find('=', begin)) != std::string::npos;) {
    const size_t quote_size = text[equals + 1] == '"' ? 1 : 0;
    const size_t value_begin = equals + 1 + quote_size;
    const size_t end = std::min(text.find(quote_size > 0 ? '"' : ',', value_begin), text.size());
    attributes.emplace(absl::StripAsciiWhitespace(text.substr(begin, equals - begin)),
                       text.substr(value_begin, end - value_begin));
    begin = end + quote_size + 1;
  }
  return attributes;
}

proto::TrackLabel ParseLabel(TrackKind kind, Attributes& media) {
  proto::TrackLabel label;
  SetLanguage(media["LANGUAGE"], label);
  label.set_name(media["NAME"]);
  label.set_is_default(media["DEFAULT"] == "YES");
  if (media["FORCED"] == "YES") AddRole(proto::TRACK_ROLE_FORCED, label);
  AddCharacteristicRoles(kind, media["CHARACTERISTICS"], label);
  return label;
}

bool IsAudioOnly(const std::string& codecs) {
  const std::vector<std::string> names =
      absl::StrSplit(absl::AsciiStrToLower(codecs), absl::ByAnyChar(", "), absl::SkipEmpty());
  return !names.empty() && std::ranges::all_of(names, [](const std::string& name) {
    return std::string_view("mp4a ac-3 ec-3 opus flac alac wvtt").contains(name.substr(0, 4));
  });
}

// Packed audio has no timestamps but that of each segment's first frame, in an ID3 tag (RFC 8216 3.4).
void RemoveId3Tags(InputPart& part) {
  constexpr std::string_view kTimestampOwner = "com.apple.streaming.transportStreamTimestamp";
  constexpr size_t kHeaderSize = 10;
  constexpr size_t kSearchSize = 4096;
  std::vector<FileRange> ranges = *part.ranges;
  const FileRange* timed_range = nullptr;  // The last that has a timestamp.
  int64_t previous_ticks = 0;
  for (FileRange& range : ranges) {
    const Result<InputFile> file = InputFile::OpenRange(range);
    const Buffer start = file ? file->ReadRange(0, kSearchSize).value_or(Buffer()) : Buffer();
    if (start.size() < kHeaderSize || !AsText(start.span()).starts_with("ID3")) break;
    uint64_t size = 0;
    for (const uint8_t byte : start.span().subspan(6, 4)) size = size << 7 | byte;
    size = std::min(size + kHeaderSize, file->size());
    range.offset += size;
    range.size = file->size() - size;
    const size_t owner = AsText(start.span()).find(kTimestampOwner);
    if (owner == std::string_view::npos) continue;
    const auto ticks = static_cast<int64_t>(
        ByteReader(start.span()).SkipBytes(owner + kTimestampOwner.size() + 1).ReadInteger(8) % kTsWrapTicks);
    if (&range == ranges.data()) part.time_offset = ConvertTicksToDuration(ticks, kTsTimescale);
    if (timed_range != nullptr && timed_range + 1 == &range) {
      Duration& duration = (&range - 1)->duration;
      duration = std::min(duration, ConvertTicksToDuration(SubtractTimestamps(ticks, previous_ticks), kTsTimescale));
    }
    previous_ticks = ticks;
    timed_range = &range;
  }
  part.ranges = ShareRanges(std::move(ranges));
}

// A master playlist need not state the codecs of a variant. An input that cannot be read fails later.
bool LacksVideo(const TrackInput& input) {
  if (input.parts.empty()) return false;
  const Result<std::unique_ptr<Demuxer>> demuxer = OpenDemuxer(input.parts.front());
  return demuxer &&
         std::ranges::none_of((*demuxer)->streams(), [](const AVStream* stream) { return IsVideoStream(*stream); });
}

class HlsReader {
 public:
  explicit HlsReader(PackageBuilder& builder) : builder_(builder) {}

  void ReadPlaylist(const std::string& text) {
    if (!text.contains("#EXT-X-STREAM-INF")) return AddRendition({.streams = {ReadMediaPlaylist("", text)}});
    std::vector<std::string> variant_uris;
    std::map<std::string, std::set<std::pair<std::string, std::string>>> groups_by_variant;
    std::vector<Attributes> media_tags;
    Attributes variant;
    for (const auto& [name, value] : SplitLines(text)) {
      if (name == "#EXT-X-MEDIA") media_tags.push_back(ParseAttributes(value));
      if (name == "#EXT-X-STREAM-INF") variant = ParseAttributes(value);
      if (name == "#EXT-X-IMAGE-STREAM-INF") {
        Attributes stream = ParseAttributes(value);
        builder_.AddTiles("the playlist " + QuoteText(stream["URI"]), [&] { return ReadTiles(stream); });
        continue;
      }
      if (name.ends_with("-STREAM-INF") || name == "#EXT-X-MEDIA") unused_uris_.insert(ParseAttributes(value)["URI"]);
      if (!name.empty()) continue;
      unused_uris_.insert(value);
      if (!variant.contains("RESOLUTION") && (IsAudioOnly(variant["CODECS"]) || LacksVideo(LoadMediaPlaylist(value)))) {
        unused_uris_.insert(value);
        continue;
      }
      if (!groups_by_variant.contains(value)) variant_uris.push_back(value);
      for (const char* type : {"AUDIO", "SUBTITLES", "CLOSED-CAPTIONS"})
        groups_by_variant[value].emplace(type, variant[type]);
    }
    for (const std::string& uri : variant_uris) AddVariant(uri, groups_by_variant[uri], media_tags);
    unused_uris_.erase("");
    for (const std::string& uri : std::exchange(unused_uris_, {})) OmitPlaylist(uri);
  }

 private:
  void AddVariant(const std::string& uri, const std::set<std::pair<std::string, std::string>>& groups,
                  std::span<Attributes> media_tags) {
    MediaInput rendition{.streams = {LoadMediaPlaylist(uri)}};
    std::set<std::string> added_uris = {uri};
    for (Attributes& media : media_tags) {
      if (!groups.contains({media["TYPE"], media["GROUP-ID"]})) continue;
      if (media["TYPE"] == "CLOSED-CAPTIONS") {
        rendition.streams.front().caption_labels[media["INSTREAM-ID"]] = ParseLabel(TrackKind::kSubtitles, media);
        continue;
      }
      if (!added_uris.insert(media["URI"]).second) continue;
      const TrackKind kind = media["TYPE"] == "AUDIO" ? TrackKind::kAudio : TrackKind::kSubtitles;
      std::vector<TrackInput>& inputs = kind == TrackKind::kAudio ? rendition.streams : rendition.subtitles;
      TrackInput& input =
          media["URI"].empty() ? rendition.streams.front() : inputs.emplace_back(LoadMediaPlaylist(media["URI"]));
      input.label = ParseLabel(kind, media);
    }
    AddRendition(std::move(rendition));
  }

  void AddRendition(MediaInput rendition) { builder_.package().renditions.push_back(std::move(rendition)); }

  // Follows Roku's Image Media Playlist, version 0.4. Without EXT-X-TILES, each image is one thumbnail.
  PackageTiles ReadTiles(Attributes& stream) {
    const std::string text = builder_.is_full() ? "" : builder_.ReadManifest(builder_.AddFile(stream["URI"]));
    const TrackInput input = ReadMediaPlaylist(stream["URI"], text);
    PackageTiles tiles{.images = input.parts.empty() ? ShareRanges({}) : input.parts.front().ranges};
    std::set<std::string> grid_tags;
    for (const auto& [name, value] : SplitLines(text)) {
      if (name == "#EXT-X-TILES") grid_tags.insert(value);
    }
    if (input.parts.size() > 1 || grid_tags.size() > 1)
      builder_.Fail("it has a discontinuity or several layouts; generate thumbnails with --thumbnails");
    Attributes grid = ParseAttributes(grid_tags.empty() ? "LAYOUT=1x1,DURATION=0" : *grid_tags.begin());
    const auto [width, height] = builder_.ParseSize(grid_tags.empty() ? stream["RESOLUTION"] : grid["RESOLUTION"]);
    const auto [column_count, row_count] = builder_.ParseSize(grid["LAYOUT"]);
    tiles.layout.set_width(width);
    tiles.layout.set_height(height);
    tiles.layout.set_column_count(column_count);
    tiles.layout.set_row_count(row_count);
    // DURATION is rounded, so only a single image needs it.
    const double duration_s = ToSeconds(builder_.ParseSeconds(grid["DURATION"])) * column_count * row_count;
    if (tiles.images->size() == 1) tiles.layout.set_image_duration_us(FromSeconds(std::min(duration_s, 1e6)).count());
    return tiles;
  }

  // Its files belong to the package, but its faults do not matter.
  void OmitPlaylist(const std::string& uri) {
    const Result<> validity = builder_.package().validity;
    LoadMediaPlaylist(uri);
    builder_.package().validity = validity;
    builder_.package().warnings.push_back(fmt::format(
        "the playlist {} is left out: it is not a video variant, nor audio or subtitles of one", QuoteText(uri)));
  }

  TrackInput LoadMediaPlaylist(const std::string& uri) {
    unused_uris_.erase(uri);
    const auto [entry, is_new] = playlists_.try_emplace(uri);
    if (is_new)
      entry->second = ReadMediaPlaylist(uri, builder_.is_full() ? "" : builder_.ReadManifest(builder_.AddFile(uri)));
    return entry->second;
  }

  // `byte_range` is "SIZE[@OFFSET]", or empty for the whole file.
  FileRange AddRange(const std::string& uri, const std::string& byte_range, uint64_t default_offset) {
    if (byte_range.empty()) return {builder_.AddFile(uri)};
    const std::pair<std::string, std::string> fields = absl::StrSplit(byte_range, '@');
    return {builder_.AddFile(uri), fields.second.empty() ? default_offset : builder_.ParseInteger(fields.second),
            builder_.ParseInteger(fields.first)};
  }

  // Returns whether the following segments are encrypted.
  bool ReadKeyTag(Attributes tag, TrackInput& input) {
    if (tag["METHOD"] == "NONE") return false;
    if (tag["METHOD"] != "SAMPLE-AES" && tag["METHOD"] != "SAMPLE-AES-CTR") {
      builder_.Fail(
          "{} has encrypted segments with the method {}, which cannot be divided without the key; package it as MP4 "
          "with cenc or cbcs, or ingest the clear source",
          input.name, QuoteText(tag["METHOD"]));
      return true;
    }
    const std::string& key_format = tag.try_emplace("KEYFORMAT", "identity").first->second;
    const auto system = ParseKeyTag(key_format, tag["URI"]);
    if (system && !*system) return true;
    const auto first = std::ranges::find(input.key_systems, key_format, &proto::KeySystem::hls_key_format);
    if (system && first == input.key_systems.end()) {
      input.key_systems.push_back(**system);
    } else if ((!system || first->hls_uri() != tag["URI"]) && reported_key_tags_.insert(input.name).second) {
      builder_.package().warnings.push_back(fmt::format(
          "an EXT-X-KEY tag of {} with the format {} is left out: {}", input.name, QuoteText(key_format),
          system ? "a playlist has only the first key of each format, so HLS players cannot follow a key rotation"
                 : system.error().message));
    }
    return true;
  }

  TrackInput ReadMediaPlaylist(const std::string& uri, const std::string& text) {
    TrackInput input{.name = uri.empty() ? "the playlist" : uri, .is_packaged = true};
    std::vector<std::vector<FileRange>> part_ranges;
    std::vector<FileRange> header;
    std::string byte_range;
    uint64_t next_offset = 0;
    Duration time{};
    Duration duration{};
    bool starts_part = true;
    bool has_discontinuity = false;
    bool is_encrypted = false;
    bool was_encrypted = false;  // The previous segment.
    for (const auto& [name, value] : SplitLines(text)) {
      if (builder_.is_full()) break;
      if (name == "#EXTINF") duration = builder_.ParseSeconds(value.substr(0, value.find(',')));
      if (name == "#EXT-X-BYTERANGE") byte_range = value;
      if (name == "#EXT-X-DISCONTINUITY") has_discontinuity = true;
      if (name == "#EXT-X-KEY") is_encrypted = ReadKeyTag(ParseAttributes(value), input);
      if (name == "#EXT-X-MAP") {
        Attributes map = ParseAttributes(value);
        const std::vector<FileRange> new_header = {AddRange(ResolveUri(uri, map["URI"]), map["BYTERANGE"], 0)};
        starts_part |= std::exchange(header, new_header) != new_header;
      }
      if (!name.empty()) continue;
      if (is_encrypted && header.empty()) {
        builder_.Fail(
            "{} has encrypted segments that are not fragmented MP4; package it as MP4 with cenc or cbcs, or ingest the "
            "clear source",
            input.name);
      }
      // Packagers mark the end of a clear lead as a discontinuity, although its timestamps continue.
      const bool ends_clear_lead = !std::exchange(was_encrypted, is_encrypted) && is_encrypted;
      starts_part |= std::exchange(has_discontinuity, false) && !ends_clear_lead;
      if (std::exchange(starts_part, false)) {
        input.parts.push_back({.start_time = time});
        part_ranges.push_back(header);
      }
      FileRange& range =
          part_ranges.back().emplace_back(AddRange(ResolveUri(uri, value), std::exchange(byte_range, ""), next_offset));
      range.duration = duration;
      input.parts.back().duration += duration;
      next_offset = range.offset + range.size.value_or(0);
      time += duration;
    }
    for (auto ranges = part_ranges.begin(); InputPart & part : input.parts) {
      part.ranges = ShareRanges(std::move(*ranges++));
      RemoveId3Tags(part);
    }
    if (input.parts.empty()) builder_.Fail("{} has no segments", input.name);
    if (!text.contains("#EXT-X-ENDLIST")) {
      builder_.Fail("{} has no #EXT-X-ENDLIST, so it is live or truncated; append that tag if it is complete",
                    input.name);
    }
    return input;
  }

  PackageBuilder& builder_;
  std::set<std::string> unused_uris_;
  std::set<std::string> reported_key_tags_;      // By the name of the playlist.
  std::map<std::string, TrackInput> playlists_;  // By URI.
};

}  // namespace

void ReadHlsPackage(const std::string& text, PackageBuilder& builder) { HlsReader(builder).ReadPlaylist(text); }

}  // namespace stripecast
