#include "media/tracks/auxiliary_track.h"

#include <absl/strings/str_replace.h>
#include <unicode/uchar.h>
#include <unicode/unistr.h>

#include <nlohmann/json.hpp>

#include "media/demux/demuxer.h"
#include "media/rendition_media.h"
#include "media/subtitles/subtitle_file.h"

namespace stripecast {
namespace {

using Chapter = proto::ChapterList::Chapter;

constexpr Duration kMaxUnitDuration = 24h;
constexpr int32_t kMaxChapterTitleLength = 200;
constexpr uint64_t kMaxTilesSize = 256 << 20;

class AuxiliarySource : public UnitSource {
 public:
  explicit AuxiliarySource(AuxiliaryTrack track) : track_(std::move(track)) {}

  Result<std::optional<SourceUnit>> ReadUnit() override {
    if (next_unit_ == track_.units.size()) return std::nullopt;
    return track_.units[next_unit_++];
  }
  SourceSummary GetSummary() override { return {"", track_.init_segment, track_.description.SerializeAsString()}; }
  [[nodiscard]] uint64_t EstimateLength() const override {
    uint64_t length = 0;
    for (const SourceUnit& unit : track_.units) length += unit.data.size();
    return length;
  }

 private:
  AuxiliaryTrack track_;
  size_t next_unit_ = 0;
};

Result<Buffer> ReadSmallFile(const FileRange& range, uint64_t max_size) {
  const Result<InputFile> file = InputFile::OpenRange(range);
  if (!file) return ForwardError(file);
  if (file->size() <= max_size) return file->ReadRange(0, max_size);
  return MakeError(ErrorCode::kInvalidArgument, "it has {} bytes, and the limit is {}", file->size(), max_size);
}

// SVG is absent, because it can hold scripts.
Result<std::string> FindImageType(std::string_view bytes) {
  std::string type;
  bool is_complete = false;
  if (bytes.starts_with("\xff\xd8\xff")) {
    type = "image/jpeg";
    is_complete = bytes.find("\xff\xd9", bytes.rfind("\xff\xda")) != std::string_view::npos;  // After the last scan.
  } else if (bytes.starts_with("\x89PNG\r\n\x1a\n")) {
    type = "image/png";
    is_complete = bytes.contains(std::string_view("\0\0\0\0IEND", 8));
  } else if (bytes.size() > 12 && bytes.starts_with("RIFF") && bytes.substr(8, 4) == "WEBP") {
    type = "image/webp";
    is_complete = std::byteswap(ByteReader(AsBytes(bytes.substr(4))).ReadUint32()) <= bytes.size() - 8;
  } else {
    return MakeError(ErrorCode::kInvalidArgument, "it is not a JPEG, PNG or WebP image");
  }
  if (!is_complete) return MakeError(ErrorCode::kInvalidArgument, "the image is truncated");
  return type;
}

// Returns valid UTF-8 on one line.
std::string CleanChapterTitle(const std::string& text) {
  icu::UnicodeString title = icu::UnicodeString::fromUTF8(text);
  title.truncate(title.moveIndex32(0, kMaxChapterTitleLength));
  for (int32_t index = 0; index < title.length(); ++index) {
    if (u_charType(title[index]) == U_CONTROL_CHAR) title.setCharAt(index, u' ');
  }
  std::string cleaned;
  return title.trim().toUTF8String(cleaned);
}

std::string ConvertCueToPlainText(std::string_view cue_text) {
  bool has_drawing = false;
  return absl::StrReplaceAll(ConvertToCueText(RemoveCueTags(cue_text), CueMarkup::kHtml, has_drawing),
                             {{"&amp;", "&"}, {"&lt;", "<"}, {"&gt;", ">"}});
}

Chapter MakeChapter(int64_t start_us, int64_t end_us, const std::string& title) {
  Chapter chapter;
  chapter.set_start_us(std::max<int64_t>(start_us, 0));
  chapter.set_end_us(end_us);
  chapter.set_title(CleanChapterTitle(title));
  return chapter;
}

Result<std::vector<Chapter>> ListChapters(const std::filesystem::path& path) {
  const Result<InputFile> file = InputFile::Open(path);
  if (!file) return ForwardError(file);
  std::vector<Chapter> chapters;
  const auto demuxer = Demuxer::OpenHeader(*file);
  if (demuxer) {
    for (const AVChapter* chapter : std::span((*demuxer)->context().chapters, (*demuxer)->context().nb_chapters)) {
      const AVDictionaryEntry* title = av_dict_get(chapter->metadata, "title", nullptr, 0);
      const AVRational microsecond{1, AV_TIME_BASE};
      chapters.push_back(MakeChapter(av_rescale_q(chapter->start, chapter->time_base, microsecond),
                                     av_rescale_q(chapter->end, chapter->time_base, microsecond),
                                     title == nullptr ? "" : title->value));
    }
    if (!chapters.empty()) return chapters;
  }
  auto lists = ReadAddedSubtitles(TrackInput::ForFile(path), /*frame_rate=*/25);
  if (!lists || lists->size() != 1 || lists->front().track.cues().empty()) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "it is neither a video with a chapter list, nor a WebVTT or SubRip file with a cue for each chapter");
  }
  if (const size_t count = lists->front().malformed_count; count > 0)
    return MakeError(ErrorCode::kInvalidArgument, "{} of its cues are malformed", count);
  for (const proto::SubtitleCue& cue : lists->front().track.cues())
    chapters.push_back(MakeChapter(cue.start_us(), cue.end_us(), ConvertCueToPlainText(cue.text())));
  return chapters;
}

}  // namespace

AuxiliaryTrack AuxiliaryTrack::FromDescription(proto::MediaDescription description, Duration title_duration) {
  return FromUnits(std::move(description), {Buffer::CopyFrom(AsBytes(std::string_view("-")))}, kMaxUnitDuration,
                   title_duration);
}

AuxiliaryTrack AuxiliaryTrack::FromUnits(proto::MediaDescription description, const std::vector<Buffer>& units,
                                         Duration interval, Duration title_duration) {
  AuxiliaryTrack track{.description = std::move(description)};
  track.description.set_format_version(kMediaDescriptionVersion);
  for (Duration rest = title_duration; const Buffer& unit : units) {
    if (rest <= 0s) break;
    track.units.push_back({unit, std::min(rest, interval)});
    rest -= interval;
  }
  return track;
}

std::unique_ptr<UnitSource> AuxiliaryTrack::OpenUnits() const { return std::make_unique<AuxiliarySource>(*this); }

Result<proto::MediaDescription> ReadPoster(const std::filesystem::path& path) {
  const Result<Buffer> bytes = ReadSmallFile({path}, kMaxImageSize);
  const Result<std::string> type = bytes ? FindImageType(AsText(bytes->span())) : ForwardError(bytes);
  if (!type) return ForwardError(type);
  proto::MediaDescription description;
  description.mutable_poster()->set_content_type(*type);
  description.mutable_poster()->set_content(std::string(AsText(bytes->span())));
  return description;
}

Result<proto::MediaDescription> ReadMetadata(const std::filesystem::path& path) {
  const Result<Buffer> bytes = ReadSmallFile({path}, kMaxMetadataSize);
  if (!bytes) return ForwardError(bytes);
  std::string text = DecodeByteOrderMark(AsText(bytes->span()));
  // The parser takes a null character for the end of its input.
  try {
    if (text.contains('\0') || !nlohmann::json::parse(text).is_object())
      return MakeError(ErrorCode::kInvalidArgument, "it is not a valid JSON object");
  } catch (const nlohmann::json::exception& error) {
    // The message starts with the exception's id, and may end with the input's own bytes.
    std::string_view message = error.what();
    message.remove_prefix(message.find("] ") + 2);
    return MakeError(ErrorCode::kInvalidArgument, "it is not a valid JSON object: {}",
                     message.substr(0, message.find("; last read")));
  }
  proto::MediaDescription description;
  description.mutable_metadata()->set_content_type("application/json");
  description.mutable_metadata()->set_content(std::move(text));
  return description;
}

Result<proto::MediaDescription> ReadChapters(const std::filesystem::path& path) {
  Result<std::vector<Chapter>> chapters = ListChapters(path);
  if (!chapters) return ForwardError(chapters);
  if (chapters->size() > kMaxChapterCount)
    return MakeError(ErrorCode::kInvalidArgument, "it has {} chapters, and the limit is {}", chapters->size(),
                     kMaxChapterCount);
  std::ranges::stable_sort(*chapters, {}, &Chapter::start_us);
  proto::MediaDescription description;
  for (size_t index = 0; index < chapters->size(); ++index) {
    Chapter& chapter = *description.mutable_chapter_list()->add_chapters() = (*chapters)[index];
    const int64_t next_start_us = index + 1 < chapters->size() ? (*chapters)[index + 1].start_us() : INT64_MAX;
    if (next_start_us / 1000 == chapter.start_us() / 1000) {
      return MakeError(ErrorCode::kInvalidArgument, "two of its chapters start at {:.3f} s; remove one",
                       ToSeconds(Duration(next_start_us)));
    }
    // A mark without a duration lasts until the next.
    const bool has_end = chapter.end_us() / 1000 > chapter.start_us() / 1000;
    chapter.set_end_us(has_end ? std::min(chapter.end_us(), next_start_us) : next_start_us);
    if (chapter.title().empty()) chapter.set_title(fmt::format("Chapter {}", index + 1));
  }
  return description;
}

Result<> FitChapters(Duration title_duration, proto::ChapterList& list) {
  Chapter& last = *list.mutable_chapters()->rbegin();
  if (Duration(last.start_us()) + 1ms > title_duration) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "its last chapter starts at {:.1f} s, but the title ends at {:.1f} s; check that it is of the same cut",
        ToSeconds(Duration(last.start_us())), ToSeconds(title_duration));
  }
  last.set_end_us(std::min<int64_t>(last.end_us(), title_duration.count()));
  return {};
}

Result<AuxiliaryTrack> ReadPackageTiles(const PackageTiles& tiles, Duration title_duration) {
  proto::MediaDescription description;
  proto::ImageTiles& layout = *description.mutable_image_tiles() = tiles.layout;
  const Duration interval(layout.image_duration_us());
  const Duration end_time = interval * std::ssize(*tiles.images);
  if (end_time + std::max<Duration>(interval / (layout.column_count() * layout.row_count()), 2s) < title_duration) {
    return MakeError(ErrorCode::kInvalidArgument, "its images end at {:.1f} s, but the title at {:.1f} s",
                     ToSeconds(end_time), ToSeconds(title_duration));
  }
  BufferList images;
  for (uint64_t total_size = 0; const FileRange& range : *tiles.images) {
    const Result<Buffer> bytes = ReadSmallFile(range, kMaxImageSize);
    Result<std::string> type = bytes ? FindImageType(AsText(bytes->span())) : ForwardError(bytes);
    if (type && !images.empty() && *type != layout.content_type())
      type =
          MakeError(ErrorCode::kInvalidArgument, "it is not of the type {}, as the first image", layout.content_type());
    if (!type) return MakeError(type.error().code, "{}: {}", range.path, type.error().message);
    if ((total_size += bytes->size()) > kMaxTilesSize)
      return MakeError(ErrorCode::kInvalidArgument, "its images have more than {} MiB", kMaxTilesSize >> 20);
    layout.set_content_type(*type);
    images.push_back(*bytes);
  }
  return AuxiliaryTrack::FromUnits(std::move(description), images, interval, title_duration);
}

}  // namespace stripecast
