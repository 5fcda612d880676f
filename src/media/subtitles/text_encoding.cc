#include "media/subtitles/text_encoding.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <unicode/locid.h>
#include <unicode/ucnv.h>
#include <unicode/ucsdet.h>
#include <unicode/unistr.h>

#include <algorithm>
#include <array>

namespace stripecast {
namespace {

// ICU's statistics mean little for less text, or at a lower confidence.
constexpr ptrdiff_t kMinNonAsciiByteCount = 20;
constexpr int32_t kMinConfidence = 20;
// With more valid texts for each invalid one, a file is UTF-8 with some damage.
constexpr size_t kMaxChanceRatio = 4;

// Returns the code page that Windows uses for `language`, or an empty string if it has none or several in common use.
std::string GetCodePage(const std::string& language) {
  constexpr std::pair<std::string_view, const char*> kCodePages[] = {
      {"ca da de es fi fr is it nb nl no pt sv", "windows-1252"},
      {"bs cs hr hu pl ro sk sl sq", "windows-1250"},
      {"be bg mk ru uk", "windows-1251"},
      {"el", "windows-1253"},
      {"az tr", "windows-1254"},
      {"he", "windows-1255"},
      {"ar fa ur", "windows-1256"},
      {"et lt lv", "windows-1257"},
      {"vi", "windows-1258"},
      {"th", "windows-874"},
      {"ja", "Shift_JIS"},
      {"ko", "windows-949"}};
  icu::Locale locale = icu::Locale::createCanonical(language.c_str());
  const std::string code = locale.getLanguage();
  if (code == "zh" && (*locale.getCountry() != '\0' || *locale.getScript() != '\0')) {
    UErrorCode status = U_ZERO_ERROR;
    locale.addLikelySubtags(status);
    return locale.getScript() == std::string_view("Hant") ? "Big5" : "GB18030";
  }
  for (const auto& [languages, code_page] : kCodePages) {
    if (code.size() == 2 && languages.contains(code)) return code_page;
  }
  return "";
}

// `encoding` is one of ICU's names.
std::string ConvertToUtf8(std::string_view text, const std::string& encoding) {
  std::string converted;
  return icu::UnicodeString(text.data(), static_cast<int32_t>(text.size()), encoding.c_str()).toUTF8String(converted);
}

bool IsNonAscii(unsigned char byte) { return byte >= 0x80; }
// ISO 2022 has only ASCII bytes.
bool HasIso2022Escape(std::string_view text) { return text.contains("\x1b$"); }
bool IsLegacyText(const std::string& text) { return HasIso2022Escape(text) || ConvertToUtf8(text, "UTF-8") != text; }

// Returns the name of the encoding that ICU finds likeliest among those whose language is `code`, or among all if that
// is empty. Returns an empty string if its statistics are unreliable.
std::string DetectEncoding(std::string_view text, std::string_view code) {
  UErrorCode status = U_ZERO_ERROR;
  const icu::LocalUCharsetDetectorPointer detector(ucsdet_open(&status));
  ucsdet_setText(detector.getAlias(), text.data(), static_cast<int32_t>(text.size()), &status);
  int32_t match_count = 0;
  const UCharsetMatch** matches = ucsdet_detectAll(detector.getAlias(), &match_count, &status);
  if (U_FAILURE(status) != 0 || (code.empty() && std::ranges::count_if(text, IsNonAscii) < kMinNonAsciiByteCount))
    return "";
  for (const UCharsetMatch* match : std::span(matches, match_count)) {
    if (!code.empty() && ucsdet_getLanguage(match, &status) != code) continue;
    return !code.empty() || ucsdet_getConfidence(match, &status) >= kMinConfidence ? ucsdet_getName(match, &status)
                                                                                   : "";
  }
  return "";
}

std::string GuessLegacyEncoding(std::string_view text, const std::string& language) {
  if (HasIso2022Escape(text)) return "ISO-2022-JP";
  const std::string code = icu::Locale::createCanonical(language.c_str()).getLanguage();
  const std::string code_page = GetCodePage(language);
  // Japanese and Chinese have several encodings in common use.
  const bool is_ambiguous = code == "ja" || (code == "zh" && code_page.empty());
  std::string encoding = code_page.empty() || is_ambiguous ? DetectEncoding(text, is_ambiguous ? code : "") : "";
  if (!encoding.empty()) return encoding;
  return code_page.empty() ? "windows-1252" : code_page;
}

// Returns whether the valid UTF-8 `text` has only symbols and characters that the texts in `encoding` around it can
// have.
bool IsPlausibleUtf8(const std::string& text, const std::string& encoding) {
  const char* repertoire = encoding == "GB18030" ? "GB2312" : encoding.c_str();  // The former has all of Unicode.
  const icu::UnicodeString decoded = icu::UnicodeString::fromUTF8(text);
  return std::ranges::all_of(std::u16string_view(decoded.getBuffer(), decoded.length()), [&](char16_t character) {
    if (character < 0x80 || (character >= 0x2000 && character < 0x2800) || U16_IS_SURROGATE(character)) return true;
    std::array<char, 16> bytes{};
    const int32_t size = icu::UnicodeString(character).extract(0, 1, bytes.data(), bytes.size(), repertoire);
    return icu::UnicodeString(bytes.data(), size, repertoire) == icu::UnicodeString(character);
  });
}

}  // namespace

LegacyConversion ConvertLegacyTexts(std::span<std::string> texts, const std::string& language) {
  std::vector<std::string*> legacy_texts;
  std::vector<std::string*> utf8_texts;
  std::string sample;
  for (std::string& text : texts) {
    const size_t offset = std::ranges::find_if(text, IsNonAscii) - text.begin();
    if (offset == text.size() && !HasIso2022Escape(text)) continue;
    const bool is_legacy = IsLegacyText(text);
    (is_legacy ? legacy_texts : utf8_texts).push_back(&text);
    // The fields and tags before the words would distort the statistics.
    if (is_legacy) sample += text.substr(offset == text.size() ? 0 : text.find_last_of(",}>", offset) + 1) + " ";
  }
  if (legacy_texts.empty()) return {};
  const std::string encoding = GuessLegacyEncoding(sample, language);
  // Words in a Latin encoding are hardly ever valid UTF-8, but short ones in other scripts can be.
  const bool is_latin = ConvertToUtf8("\xe4", encoding) == "\u00e4";
  if (!is_latin && utf8_texts.size() <= kMaxChanceRatio * legacy_texts.size()) {
    std::ranges::copy_if(utf8_texts, std::back_inserter(legacy_texts),
                         [&](const std::string* text) { return !IsPlausibleUtf8(*text, encoding); });
  }
  for (std::string* text : legacy_texts) *text = ConvertToUtf8(*text, encoding);
  return {legacy_texts.size(), encoding};
}

std::vector<std::string> SplitTextLines(const std::string& text) {
  return absl::StrSplit(absl::StrReplaceAll(text, {{"\r\r\n", "\n"}, {"\r\n", "\n"}}), absl::ByAnyChar("\r\n"));
}

std::string DecodeByteOrderMark(std::string_view text) {
  UErrorCode status = U_ZERO_ERROR;
  int32_t mark_size = 0;
  const char* encoding =
      ucnv_detectUnicodeSignature(text.data(), static_cast<int32_t>(text.size()), &mark_size, &status);
  text.remove_prefix(mark_size);
  return encoding == nullptr || encoding == std::string_view("UTF-8") ? std::string(text)
                                                                      : ConvertToUtf8(text, encoding);
}

}  // namespace stripecast
