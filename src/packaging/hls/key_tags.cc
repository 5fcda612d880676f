#include "packaging/hls/key_tags.h"

#include <absl/strings/escaping.h>

#include "media/mp4/sample_entry.h"
#include "packaging/track_attributes.h"

namespace stripecast {
namespace {

constexpr std::string_view kPlayReadyUuid = "9a04f079-9840-4286-ab92-e65be0885f95";
// Apple's registered id, and the one that some packagers use instead.
constexpr std::string_view kFairPlayUuids[] = {"94ce86fb-07ff-4f43-adb8-93d2fa968ca2",
                                               "29701fe4-3cc7-4a34-8c5b-ae90c7439a47"};
constexpr std::string_view kFairPlayScheme = "skd://";

// Returns the system's own data, which follows the key ids.
std::string GetSystemData(const ProtectionSystem& system) {
  ByteReader reader(ParseBoxes(AsBytes(system.box)).front().payload);
  const bool has_key_ids = reader.ReadInteger(1) > 0;
  reader.SkipBytes(3 + 16);
  if (has_key_ids) reader.SkipBytes(size_t{16} * reader.ReadUint32());
  return std::string(AsText(reader.ReadBytes(reader.ReadUint32())));
}

// PlayReady's header is UTF-16, and has the key id as a little-endian GUID in Base64.
std::string EncodePlayReadyKeyId(ByteSpan key_id) {
  std::string guid(AsText(key_id));
  guid.resize(16);
  for (const auto& [begin, end] : {std::pair(0, 4), {4, 6}, {6, 8}})
    std::reverse(guid.begin() + begin, guid.begin() + end);
  std::string text;
  for (const char character : absl::Base64Escape(guid)) text += {character, '\0'};
  return text;
}

// A later tag replaces an earlier one of its format, so a system that has a box for each key needs that of `key_id`.
std::vector<ProtectionSystem> SelectSystems(const RenditionMedia& media, ByteSpan key_id) {
  std::vector<ProtectionSystem> systems;
  for (ProtectionSystem& system : ListProtectionSystems(media)) {
    const auto previous = std::ranges::find(systems, system.uuid, &ProtectionSystem::uuid);
    if (previous == systems.end()) {
      systems.push_back(std::move(system));
    } else if (system.box.contains(AsText(key_id)) || system.box.contains(EncodePlayReadyKeyId(key_id))) {
      *previous = std::move(system);
    }
  }
  return systems;
}

bool IsFairPlayUri(std::string_view text) {
  return text.starts_with(kFairPlayScheme) && std::ranges::all_of(text, [](char character) {
           return character > ' ' && character <= '~' && character != '"';
         });
}

}  // namespace

std::string FormatKeyTags(const RenditionMedia& media, TrackIndex track) {
  const TrackProtection protection = GetProtection(media.GetMovieTrack(track));
  if (protection.scheme.empty()) return "";
  const auto format_tag = [&](std::string_view uri, std::string_view key_format) {
    return fmt::format("#EXT-X-KEY:METHOD={},URI=\"{}\",KEYID=0x{:02X},KEYFORMAT=\"{}\",KEYFORMATVERSIONS=\"1\"\n",
                       protection.scheme == "cbcs" ? "SAMPLE-AES" : "SAMPLE-AES-CTR", uri,
                       fmt::join(protection.default_key_id, ""), key_format);
  };
  std::vector<ProtectionSystem> systems = SelectSystems(media, protection.default_key_id);
  const ProtectionSystem common_system = MakeCommonProtectionSystem(protection.default_key_id);
  // FairPlay needs no `pssh` box, so any `cbcs` track may have it. A title with only the common system is for ClearKey,
  // and hls.js would no longer try that if the playlist named another system.
  const bool may_have_fairplay =
      protection.scheme == "cbcs" && (systems.size() != 1 || systems.front().uuid != common_system.uuid);
  // A playlist without a tag would declare that its segments are not encrypted.
  if (systems.empty()) systems.push_back(common_system);
  std::string fairplay_uri = fmt::format("{}{:02x}", kFairPlayScheme, fmt::join(protection.default_key_id, ""));
  std::string text;
  for (const ProtectionSystem& system : systems) {
    const std::string data = GetSystemData(system);
    if (system.uuid == kPlayReadyUuid) {
      text +=
          format_tag("data:text/plain;charset=UTF-16;base64," + absl::Base64Escape(data), "com.microsoft.playready");
    } else if (may_have_fairplay && std::ranges::count(kFairPlayUuids, system.uuid) > 0) {
      if (IsFairPlayUri(data)) fairplay_uri = data;
    } else {
      text += format_tag("data:text/plain;base64," + system.base64_box, "urn:uuid:" + system.uuid);
    }
  }
  return may_have_fairplay ? text + format_tag(fairplay_uri, "com.apple.streamingkeydelivery") : text;
}

}  // namespace stripecast
