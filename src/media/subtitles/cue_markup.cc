#include "media/subtitles/cue_markup.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <libxml/HTMLparser.h>
#include <unicode/unistr.h>

#include <algorithm>
#include <charconv>
#include <optional>

namespace stripecast {
namespace {

// `overrides` is the text between braces, such as "\i1\pos(10,20)".
std::string ConvertOverrides(std::string_view overrides, bool& is_drawing) {
  std::string tags;
  for (const absl::string_view code : absl::StrSplit(absl::string_view(overrides.data(), overrides.size()), '\\')) {
    if (code == "r") tags += "</u></i></b>";  // A style reset. WebVTT ignores an end tag that closes nothing.
    if (code.size() == 2 && code[0] == 'p') is_drawing = code[1] != '0';
    if (code.size() != 2 || !std::string_view("ibu").contains(code[0])) continue;
    tags += fmt::format("<{}{}>", code[1] == '0' ? "/" : "", code[0]);
  }
  return tags;
}

// `text` follows an opening brace. SubRip files also have MicroDVD's codes, such as {y:i}.
bool IsOverrideBlock(std::string_view text, CueMarkup markup) {
  return markup == CueMarkup::kAss || text.starts_with('\\') ||
         (text.size() > 1 && text[1] == ':' && std::string_view("CcFfoPSYy").contains(text[0]));
}

// `content` is the text between angle brackets. Returns nullopt if it is not a tag.
std::optional<std::string> ConvertHtmlTag(std::string_view content) {
  constexpr std::string_view kIgnoredNames =
      " a big blink body c center del div font h1 h2 h3 h4 h5 h6 img ins lang marquee nobr p rb rp s sami small span "
      "strike sub sup sync table td tr tt v ";
  std::string name = absl::AsciiStrToLower(absl::StripAsciiWhitespace(std::string(content)));
  const bool is_end_tag = name.starts_with('/');
  const bool has_attributes = name.contains('=');
  std::erase(name, '/');
  const size_t name_size = name.find_first_of(" .=");
  const bool has_annotation = std::string_view(" c font lang v ").contains(" " + name.substr(0, name_size) + " ");
  if (name_size != std::string::npos && (has_attributes || has_annotation)) name.resize(name_size);
  absl::StripAsciiWhitespace(&name);
  if (name == "em") name = "i";
  if (name == "strong") name = "b";
  if (name == "i" || name == "b" || name == "u" || name == "ruby" || name == "rt")
    return fmt::format("<{}{}>", is_end_tag ? "/" : "", name);
  if (name == "br") return "\n";
  return !name.contains(' ') && kIgnoredNames.contains(" " + name + " ") ? std::optional<std::string>("")
                                                                         : std::nullopt;
}

// `content` is the text between angle brackets.
bool IsWebVttTag(std::string_view content) {
  if (content.contains(':') && content.find_first_not_of("0123456789:.") == std::string_view::npos) return true;
  if (content.starts_with('/')) content.remove_prefix(1);
  const std::string name = fmt::format(" {} ", content.substr(0, content.find_first_of(" \t.")));
  return std::string_view(content.contains(' ') ? " lang v " : " b c i lang rt ruby u v ").contains(name);
}

// `name` is the text between an ampersand and a semicolon. Returns nullopt if it names no character.
std::optional<std::string> ConvertCharacterReference(std::string_view name) {
  uint32_t code_point = 0;
  if (name.starts_with('#')) {
    const bool is_hexadecimal = name.starts_with("#x") || name.starts_with("#X");
    name.remove_prefix(is_hexadecimal ? 2 : 1);
    if (std::from_chars(name.begin(), name.end(), code_point, is_hexadecimal ? 16 : 10).ptr != name.end())
      return std::nullopt;
  } else {
    for (const std::string& spelling : {std::string(name), absl::AsciiStrToLower(std::string(name))}) {
      const htmlEntityDesc* entity = htmlEntityLookup(reinterpret_cast<const xmlChar*>(spelling.c_str()));
      if (entity != nullptr && code_point == 0) code_point = entity->value;
    }
  }
  if (code_point == 0 || !U_IS_UNICODE_CHAR(code_point)) return std::nullopt;
  // HTML reads the numbers of the C1 controls as Windows-1252.
  const char byte = static_cast<char>(code_point);
  const icu::UnicodeString character = code_point >= 0x80 && code_point < 0xa0
                                           ? icu::UnicodeString(&byte, 1, "windows-1252")
                                           : icu::UnicodeString(static_cast<UChar32>(code_point));
  std::string text;
  return EscapeCueText(character.toUTF8String(text));
}

// `character` follows a backslash. Returns nullopt if that backslash is text.
std::optional<std::string> ConvertEscape(char character, CueMarkup markup) {
  if (markup == CueMarkup::kHtml || markup == CueMarkup::kWebVtt) return std::nullopt;
  if (character == 'N' || (character == 'n' && markup == CueMarkup::kAss)) return "\n";
  if (character == 'h') return " ";
  if (markup != CueMarkup::kSubRip && (character == '{' || character == '}')) return std::string(1, character);
  return std::nullopt;
}

}  // namespace

std::string EscapeCueText(std::string_view text) {
  return absl::StrReplaceAll(std::string(text), {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}});
}

std::string RemoveCueTags(std::string_view cue_text) {
  std::string text;
  for (bool is_in_tag = false; const char character : cue_text) {
    is_in_tag |= character == '<';
    if (!is_in_tag) text += character;
    is_in_tag &= character != '>';
  }
  return text;
}

std::string ConvertToCueText(std::string_view text, CueMarkup markup, bool& has_drawing) {
  constexpr size_t kMaxTagSize = 256;
  constexpr size_t kMaxReferenceSize = 10;
  std::string output;
  bool is_drawing = false;
  const size_t last_brace = text.rfind('}');
  for (size_t offset = 0; offset < text.size();) {
    const std::string_view rest = text.substr(offset + 1);
    std::optional<std::string> converted;
    size_t size = std::string_view::npos;  // Of the markup between its first and its last character.
    if (text[offset] == '{' && last_brace != size && offset < last_brace && IsOverrideBlock(rest, markup)) {
      size = rest.find('}');
      output += ConvertOverrides(rest.substr(0, size), is_drawing);
      has_drawing |= is_drawing;
      converted = "";
    } else if (text[offset] == '{' && markup == CueMarkup::kSubRip) {
      size = rest.substr(0, 3).find('}');  // SubRip also has {i} for <i>.
      const std::string_view tag = rest.substr(0, size);
      if (size != std::string_view::npos && std::string_view(" b /b i /i u /u ").contains(fmt::format(" {} ", tag)))
        converted = fmt::format("<{}>", tag);
    } else if (text[offset] == '<' && markup != CueMarkup::kAss) {
      size = rest.substr(0, kMaxTagSize).find_first_of("<>");
      if (size != std::string_view::npos && rest[size] == '>') {
        const bool is_kept = markup == CueMarkup::kWebVtt && IsWebVttTag(rest.substr(0, size));
        converted = is_kept ? std::string(text.substr(offset, size + 2)) : ConvertHtmlTag(rest.substr(0, size));
      }
    } else if (markup == CueMarkup::kWebVtt && (text[offset] == '&' || text[offset] == '>')) {
      output += text[offset++];
      continue;
    } else if (text[offset] == '&' && markup != CueMarkup::kAss) {
      size = rest.substr(0, kMaxReferenceSize).find(';');
      if (size != std::string_view::npos) converted = ConvertCharacterReference(rest.substr(0, size));
    } else if (text[offset] == '\\' && !rest.empty()) {
      size = 0;
      converted = ConvertEscape(rest.front(), markup);
    }
    if (!is_drawing) output += converted ? *converted : EscapeCueText(text.substr(offset, 1));
    offset += converted ? size + 2 : 1;
  }
  return output;
}

}  // namespace stripecast
