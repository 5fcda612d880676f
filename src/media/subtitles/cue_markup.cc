#include "media/subtitles/cue_markup.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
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
      " a big c center del div em font ins lang p rp rt ruby s small span strike strong sub sup tt v ";
  std::string name = absl::AsciiStrToLower(absl::StripAsciiWhitespace(std::string(content)));
  const bool is_end_tag = name.starts_with('/');
  const bool has_attributes = name.contains('=');
  std::erase(name, '/');
  const size_t name_size = name.find_first_of(" .=");
  const bool has_annotation = std::string_view(" c font lang v ").contains(" " + name.substr(0, name_size) + " ");
  if (name_size != std::string::npos && (has_attributes || has_annotation)) name.resize(name_size);
  absl::StripAsciiWhitespace(&name);
  if (name == "i" || name == "b" || name == "u") return fmt::format("<{}{}>", is_end_tag ? "/" : "", name);
  if (name == "br") return "\n";
  return !name.contains(' ') && kIgnoredNames.contains(" " + name + " ") ? std::optional<std::string>("")
                                                                         : std::nullopt;
}

std::string EscapeText(std::string_view text) {
  return absl::StrReplaceAll(std::string(text), {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}});
}

// `character` follows a backslash. Returns nullopt if that backslash is text.
std::optional<std::string> ConvertEscape(char character, CueMarkup markup) {
  if (character == 'N' || (character == 'n' && markup == CueMarkup::kAss)) return "\n";
  if (character == 'h') return " ";
  if (markup != CueMarkup::kSubRip && (character == '{' || character == '}')) return std::string(1, character);
  return std::nullopt;
}

}  // namespace

std::string ConvertToCueText(std::string_view text, CueMarkup markup, bool& has_drawing) {
  constexpr size_t kMaxTagSize = 256;
  if (markup == CueMarkup::kWebVtt) return std::string(text);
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
    } else if (text[offset] == '<' && markup == CueMarkup::kSubRip) {
      size = rest.substr(0, kMaxTagSize).find_first_of("<>");
      if (size != std::string_view::npos && rest[size] == '>') converted = ConvertHtmlTag(rest.substr(0, size));
    } else if (text[offset] == '\\' && !rest.empty()) {
      size = 0;
      converted = ConvertEscape(rest.front(), markup);
    }
    if (!is_drawing) output += converted ? *converted : EscapeText(text.substr(offset, 1));
    offset += converted ? size + 2 : 1;
  }
  return output;
}

}  // namespace stripecast
