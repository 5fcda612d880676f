#include "headend/catalog/title_search.h"

#include <absl/strings/str_split.h>
#include <unicode/coll.h>
#include <unicode/normalizer2.h>

#include <algorithm>
#include <map>
#include <memory>
#include <set>

#include "base/hash.h"

namespace stripecast {
namespace {

const icu::Collator& GetNaturalCollator() {
  static const std::unique_ptr<icu::Collator> kCollator = [] {
    UErrorCode status = U_ZERO_ERROR;
    std::unique_ptr<icu::Collator> collator(icu::Collator::createInstance(icu::Locale::getRoot(), status));
    collator->setAttribute(UCOL_NUMERIC_COLLATION, UCOL_ON, status);
    return collator;
  }();
  return *kCollator;
}

// The name follows the collation key's terminator, so that distinct names have distinct keys.
std::string MakeSortKey(std::string_view name) {
  const icu::UnicodeString text = icu::UnicodeString::fromUTF8(name);
  std::vector<uint8_t> key(GetNaturalCollator().getSortKey(text, nullptr, 0));
  GetNaturalCollator().getSortKey(text, key.data(), static_cast<int32_t>(key.size()));
  return std::string(key.begin(), key.end()).append(name);
}

// Returns `text` without case and accents.
std::string FoldText(std::string_view text) {
  // Unicode does not decompose these into a base letter and a mark.
  static const std::map<char16_t, const char16_t*> kBaseLetters{{u'æ', u"ae"}, {u'đ', u"d"}, {u'ı', u"i"},
                                                                {u'ł', u"l"},  {u'ø', u"o"}, {u'œ', u"oe"}};
  UErrorCode status = U_ZERO_ERROR;
  icu::UnicodeString decomposed = icu::UnicodeString::fromUTF8(text);
  decomposed = icu::Normalizer2::getNFKDInstance(status)->normalize(decomposed, status).foldCase();
  icu::UnicodeString folded;
  for (int32_t index = 0; index < decomposed.length(); ++index) {
    const char16_t unit = decomposed[index];
    if (const auto letters = kBaseLetters.find(unit); letters != kBaseLetters.end()) {
      folded += letters->second;
    } else if (unit < u'\u0300' || unit > u'\u036f') {  // The combining diacritical marks.
      folded += unit;
    }
  }
  std::string result;
  return folded.toUTF8String(result);
}

uint64_t ComputeSignature(std::string_view text) {
  uint64_t signature = 0;
  for (size_t index = 1; index < text.size(); ++index) {
    signature |=
        uint64_t{1} << (MixHash(static_cast<uint8_t>(text[index - 1]), static_cast<uint8_t>(text[index])) % 64);
  }
  return signature;
}

}  // namespace

void TitleSearch::AddName(const std::string& name) {
  std::string folded_name = FoldText(name);
  const uint64_t signature = ComputeSignature(folded_name);
  entries_.try_emplace(MakeSortKey(name), Entry{signature, std::move(folded_name), name});
}

void TitleSearch::RemoveName(const std::string& name) { entries_.erase(MakeSortKey(name)); }

TitleSearch::Page TitleSearch::FindNames(std::string_view text, std::string_view after, size_t limit,
                                         const NameFilter& filter) const {
  const std::set<std::string> words = absl::StrSplit(FoldText(text), absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty());
  uint64_t signature = 0;
  for (const std::string& word : words) signature |= ComputeSignature(word);
  Page page;
  size_t examined_count = 0;
  for (auto item = entries_.upper_bound(after.empty() ? "" : MakeSortKey(after)); item != entries_.end(); ++item) {
    const Entry& entry = item->second;
    const auto is_in_name = [&entry](const std::string& word) { return entry.folded_name.contains(word); };
    const bool is_match = (entry.signature & signature) == signature && std::ranges::all_of(words, is_in_name) &&
                          (!filter || filter(entry.name));
    if (++examined_count > kMaxExaminedCount || (is_match && page.names.size() == limit)) {
      page.next_after = page.names.size() == limit ? page.names.back() : std::prev(item)->second.name;
      break;
    }
    if (is_match) page.names.push_back(entry.name);
  }
  return page;
}

}  // namespace stripecast
