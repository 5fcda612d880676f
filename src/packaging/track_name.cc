#include "packaging/track_name.h"

#include <absl/strings/str_split.h>

#include <vector>

#include "base/ids.h"

namespace stripecast {
namespace {

enum class TrackId : uint64_t {};

}  // namespace

std::string FormatTrackName(const TrackName& name) {
  if (const auto* stored = std::get_if<StoredTrackName>(&name)) return FormatId(TrackId{stored->track_id});
  if (const auto* packaged = std::get_if<PackagedTrackName>(&name))
    return fmt::format("{}.{}.{}", packaged->rendition, packaged->track, std::to_underlying(packaged->version));
  return std::to_string(std::get<RenditionName>(name).rendition);
}

std::optional<TrackName> ParseTrackName(std::string_view text) {
  if (text.size() == 16 && !text.contains('.')) {
    const StoredTrackName name{std::to_underlying(ParseId<TrackId>(text).value_or(TrackId{}))};
    return FormatTrackName(name) == text ? std::optional<TrackName>(name) : std::nullopt;
  }
  std::vector<uint32_t> numbers;
  for (const absl::string_view field : absl::StrSplit(absl::string_view(text.data(), text.size()), '.')) {
    const auto number = ParseCanonicalNumber({field.data(), field.size()});
    if (!number) return std::nullopt;
    numbers.push_back(*number);
  }
  if (numbers.size() == 1) return RenditionName{numbers[0]};
  if (numbers.size() != 3) return std::nullopt;
  const auto max_version = numbers[1] == 0 ? PackagingVersion::kCommonTimescale : PackagingVersion::kSourceTimescale;
  if (numbers[2] == 0 || numbers[2] > std::to_underlying(max_version)) return std::nullopt;
  return PackagedTrackName{numbers[0], numbers[1], static_cast<PackagingVersion>(numbers[2])};
}

std::optional<uint64_t> ParseCanonicalNumber(std::string_view text, uint64_t max_value) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  const bool is_valid = error == std::errc() && end == text.end() && (text.size() == 1 || text.front() != '0');
  return is_valid && value <= max_value ? std::optional(value) : std::nullopt;
}

}  // namespace stripecast
