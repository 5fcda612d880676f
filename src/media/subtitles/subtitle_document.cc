#include "media/subtitles/subtitle_document.h"

#include <absl/strings/str_join.h>

#include "media/mp4/movie.h"
#include "media/subtitles/sami_parser.h"
#include "media/subtitles/subtitle_parsers.h"
#include "media/subtitles/subtitle_reader.h"
#include "media/subtitles/ttml_parser.h"
#include "media/subtitles/webvtt_parser.h"

namespace stripecast {
namespace {

Result<SubtitleDocument> ReadWithLibav(const InputFile& file, const std::string& options = "") {
  Result<std::vector<CueList>> lists = ReadSubtitleStreams(file, options);
  if (lists && !lists->empty()) return SubtitleDocument{std::move(*lists)};
  return MakeError(ErrorCode::kInvalidArgument,
                   "it is not in a supported text subtitle format; convert it to SubRip or WebVTT");
}

// `text` is UTF-8.
Result<SubtitleDocument> ParseText(const std::string& text, const std::function<AVRational()>& get_frame_rate) {
  if (IsSami(text)) return SubtitleDocument{ParseSami(text)};
  if (IsTtml(text)) {
    Result<std::vector<CueList>> lists = ParseTtml(text);
    if (!lists) return ForwardError(lists);
    return SubtitleDocument{std::move(*lists)};
  }
  SubtitleDocument document{.lists = {CueList()}};
  CueList& list = document.lists.front();
  if (text.find("WEBVTT") == text.find_first_not_of(" \t\n")) {
    document.origin = ParseWebVtt(text, list);
    return document;
  }
  if (ParseAss(text, list) || ParseSbv(text, list)) return document;
  const bool is_subrip = ParseSubRip(text, list);
  if (is_subrip && text.contains("->") && !list.track.cues().empty()) return document;
  // Other formats resemble SubRip whose arrows are all misspelled.
  const AVRational rate = get_frame_rate();
  Result<SubtitleDocument> other =
      ReadWithLibav(InputFile::FromBytes(text), rate.num > 0 ? fmt::format("subfps={}/{}", rate.num, rate.den) : "");
  return !other && is_subrip ? document : other;
}

}  // namespace

Result<SubtitleDocument> ParseSubtitleDocument(const InputFile& file, const std::string& language,
                                               const std::function<AVRational()>& get_frame_rate) {
  constexpr size_t kTextProbeSize = 8;  // Binary formats have a zero byte this early; damaged text may have one later.
  const Result<Buffer> bytes = file.ReadRange(0, file.size());
  if (!bytes) return ForwardError(bytes);
  if (const Result<Movie> movie = Movie::Parse(bytes->span());
      movie && movie->tracks.size() == 1 && movie->tracks[0].sample_entry.type == "wvtt") {
    SubtitleDocument document{.lists = {CueList()}};
    if (const Result<> parsed = ParseWebVttInMp4(bytes->span(), document.lists.front()); !parsed)
      return ForwardError(parsed);
    return document;
  }
  std::string text = DecodeByteOrderMark(AsText(bytes->span()));
  if (text.substr(0, kTextProbeSize).contains('\0')) return ReadWithLibav(file);
  std::erase(text, '\0');
  std::vector<std::string> lines = SplitTextLines(text);
  const LegacyConversion conversion =
      ConvertLegacyTexts(lines, IsSami(text) ? FindSamiEncodingLanguage(text, language) : language);
  Result<SubtitleDocument> document = ParseText(absl::StrJoin(lines, "\n"), get_frame_rate);
  if (document && !document->lists.empty()) document->lists.front().conversion = conversion;
  return document;
}

}  // namespace stripecast
