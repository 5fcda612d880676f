#include "media/package/sidecar_label.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <unicode/locid.h>

#include <map>

#include "media/tracks/track_roles.h"

namespace stripecast {
namespace {

// `tag` may be an ISO 639 code, with or without subtags, or an English name. Returns an empty string for anything else.
std::string ParseLanguage(const std::string& tag) {
  const std::string canonical_code = icu::Locale::createCanonical(tag.c_str()).getLanguage();
  for (const char* const* code = icu::Locale::getISOLanguages(); *code != nullptr; ++code) {
    if (canonical_code == *code) return tag;
    icu::UnicodeString name;
    std::string utf8_name;
    icu::Locale(*code).getDisplayLanguage(icu::Locale::getEnglish(), name).toUTF8String(utf8_name);
    if (absl::EqualsIgnoreCase(tag, utf8_name)) return *code;
  }
  return "";
}

}  // namespace

proto::TrackLabel ParseSidecarLabel(const std::string& tags) {
  static const std::map<std::string, proto::TrackRole> kRoles = {
      {"forced", proto::TRACK_ROLE_FORCED},        {"foreign", proto::TRACK_ROLE_FORCED},
      {"sdh", proto::TRACK_ROLE_HEARING_IMPAIRED}, {"cc", proto::TRACK_ROLE_HEARING_IMPAIRED},
      {"hi", proto::TRACK_ROLE_HEARING_IMPAIRED},  {"commentary", proto::TRACK_ROLE_COMMENTARY}};
  proto::TrackLabel label;
  std::vector<std::string> words;
  for (const std::string& tag : std::vector<std::string>(absl::StrSplit(tags, '.', absl::SkipWhitespace()))) {
    const std::string keyword = absl::AsciiStrToLower(tag);
    const bool is_hindi = keyword == "hi" && label.language().empty();
    if (kRoles.contains(keyword) && !is_hindi) {
      AddRole(kRoles.at(keyword), label);
    } else if (keyword == "default") {
      label.set_is_default(true);
    } else if (const std::string language = ParseLanguage(tag); !language.empty() && label.language().empty()) {
      SetLanguage(language, label);
    } else {
      words.push_back(tag);
    }
  }
  label.set_name(absl::StrJoin(words, " "));
  return label;
}

}  // namespace stripecast
