#include "media/input/text_encoding.h"

#include <unicode/locid.h>
#include <unicode/ucnv.h>
#include <unicode/ucsdet.h>
#include <unicode/unistr.h>

#include <algorithm>

namespace stripecast {
namespace {

// ICU's statistics mean little for less text, or at a lower confidence.
constexpr ptrdiff_t kMinNonAsciiByteCount = 20;
constexpr int32_t kMinConfidence = 20;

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
  const std::string code = icu::Locale::createCanonical(language.c_str()).getLanguage();
  for (const auto& [languages, code_page] : kCodePages) {
    if (code.size() == 2 && languages.contains(code)) return code_page;
  }
  return "";
}

}  // namespace

bool IsValidUtf8(std::string_view text) { return ConvertToUtf8(text, "UTF-8") == text; }

std::string GuessLegacyEncoding(std::string_view text, const std::string& language) {
  if (std::string code_page = GetCodePage(language); !code_page.empty()) return code_page;
  UErrorCode status = U_ZERO_ERROR;
  const icu::LocalUCharsetDetectorPointer detector(ucsdet_open(&status));
  ucsdet_setText(detector.getAlias(), text.data(), static_cast<int32_t>(text.size()), &status);
  const UCharsetMatch* match = ucsdet_detect(detector.getAlias(), &status);
  const bool is_reliable =
      match != nullptr && ucsdet_getConfidence(match, &status) >= kMinConfidence &&
      std::ranges::count_if(text, [](unsigned char byte) { return byte >= 0x80; }) >= kMinNonAsciiByteCount;
  return is_reliable ? ucsdet_getName(match, &status) : "windows-1252";
}

std::string ConvertToUtf8(std::string_view text, const std::string& encoding) {
  std::string converted;
  return icu::UnicodeString(text.data(), static_cast<int32_t>(text.size()), encoding.c_str()).toUTF8String(converted);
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
