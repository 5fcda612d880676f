#include "media/demux/package/sidecar_label.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <unicode/locid.h>

#include <algorithm>
#include <map>
#include <optional>

#include "media/track_roles.h"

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

std::optional<proto::TrackRole> FindRole(const std::string& keyword) {
  static const std::map<std::string, proto::TrackRole> kRoles = {
      {"forced", proto::TRACK_ROLE_FORCED},        {"foreign", proto::TRACK_ROLE_FORCED},
      {"sdh", proto::TRACK_ROLE_HEARING_IMPAIRED}, {"cc", proto::TRACK_ROLE_HEARING_IMPAIRED},
      {"hi", proto::TRACK_ROLE_HEARING_IMPAIRED},  {"commentary", proto::TRACK_ROLE_COMMENTARY}};
  return kRoles.contains(keyword) ? std::optional(kRoles.at(keyword)) : std::nullopt;
}

bool IsFlag(const std::string& tag) {
  return FindRole(absl::AsciiStrToLower(tag)) || absl::EqualsIgnoreCase(tag, "default");
}

bool IsYear(const std::string& word) {
  return word.size() == 4 && (word.starts_with("19") || word.starts_with("20")) &&
         std::ranges::all_of(word, absl::ascii_isdigit);
}

std::vector<std::string> SplitName(const std::string& name) {
  return absl::StrSplit(absl::AsciiStrToLower(name), absl::ByAnyChar(". _-,:()[]"), absl::SkipEmpty());
}

// Returns how many of `words`, which dots separate, are the start of `film_name` in any spelling.
size_t CountSharedWords(std::span<const std::string> words, const std::string& film_name) {
  const std::vector<std::string> film_parts = SplitName(film_name);
  auto film_part = film_parts.begin();
  for (size_t count = 0; count < words.size(); ++count) {
    for (const std::string& part : SplitName(words[count])) {
      if (film_part == film_parts.end() || *film_part++ != part) return count;
    }
  }
  return words.size();
}

}  // namespace

TrailingLabel ParseTrailingLabel(const std::string& stem, std::span<const std::string> film_names) {
  const std::vector<std::string> words = absl::StrSplit(stem, '.');
  // The words that certainly name the film.
  size_t name_size = words.rend() - std::find_if(words.rbegin(), words.rend(), IsYear);
  for (const std::string& film_name : film_names) name_size = std::max(name_size, CountSharedWords(words, film_name));
  const auto first = words.begin() + static_cast<ptrdiff_t>(std::max<size_t>(name_size, words.size() > 1 ? 1 : 0));
  const auto skip_flags = [&](auto word) {
    while (word > first && IsFlag(word[-1])) --word;
    return word;
  };
  const auto flags = skip_flags(words.end());
  // Returns 0 for a word that names no language. Short words of a title, such as "No" and "Cat", are capitalized.
  const auto rank_language = [&](const std::string& word) {
    const bool is_short_word =
        !word.empty() && word.size() <= 3 && absl::ascii_isupper(word[0]) && absl::ascii_islower(word.back());
    if (word.empty() || IsFlag(word) || ParseLanguage(word).empty() || (is_short_word && word.size() == 2)) return 0;
    if (&word == &flags[-1]) return 3;
    if (&word > words.data() && absl::EqualsIgnoreCase(*(&word - 1), "the")) return 0;
    if (absl::ascii_islower(word[0])) return 2;
    return is_short_word && &word != &*first ? 0 : 1;
  };
  const auto language =
      std::ranges::max_element(std::reverse_iterator(flags), std::reverse_iterator(first), {}, rank_language);
  auto begin = flags;
  if (flags > first && rank_language(*language) > 0) {
    begin = skip_flags(language.base() - 1);
  } else if (flags > first && skip_flags(flags - 1) == first && ParseLanguage(flags[-1]).empty()) {
    begin = first;  // One word is a name, such as "Signs".
  }
  const proto::TrackLabel label = ParseSidecarLabel(absl::StrJoin(begin, words.end(), "."));
  if (label.language().empty()) return {label};
  const bool is_only_tag = begin == first && begin + 1 >= flags;
  return {label, name_size == 0 && words.size() > 1 && !(is_only_tag && absl::ascii_islower(begin->front()))};
}

proto::TrackLabel ParseSidecarLabel(const std::string& tags) {
  proto::TrackLabel label;
  std::vector<std::string> words;
  const std::vector<std::string> all_tags = absl::StrSplit(tags, '.', absl::SkipWhitespace());
  // In "FRENCH.1080p.en", the word in capitals describes the film.
  const bool has_code = std::ranges::any_of(all_tags, [](const std::string& tag) {
    return absl::ascii_islower(tag[0]) && !IsFlag(tag) && !ParseLanguage(tag).empty();
  });
  for (const std::string& tag : all_tags) {
    const std::string keyword = absl::AsciiStrToLower(tag);
    const bool is_hindi = keyword == "hi" && label.language().empty();
    if (const auto role = FindRole(keyword); role && !is_hindi) {
      AddRole(*role, label);
    } else if (keyword == "default") {
      label.set_is_default(true);
    } else if (const std::string language = ParseLanguage(tag);
               !language.empty() && label.language().empty() && (!has_code || absl::ascii_islower(tag[0]))) {
      SetLanguage(language, label);
    } else {
      words.push_back(tag);
    }
  }
  label.set_name(absl::StrJoin(words, " "));
  return label;
}

}  // namespace stripecast
