#include "packaging/hls/key_tags.h"

#include <absl/strings/escaping.h>

#include "media/drm_systems.h"
#include "media/mp4/sample_entry.h"
#include "packaging/track_attributes.h"

namespace stripecast {
namespace {

constexpr std::string_view kClearKeyFormat = "org.w3.clearkey";
constexpr std::string_view kFairPlayScheme = "skd://";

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
std::vector<ProtectionSystem> SelectSystems(const RenditionMedia& media, TrackIndex track, ByteSpan key_id) {
  std::vector<ProtectionSystem> systems;
  for (ProtectionSystem& system : ListProtectionSystems(media, track)) {
    const auto previous = std::ranges::find(systems, system.uuid, &ProtectionSystem::uuid);
    if (previous == systems.end()) {
      systems.push_back(std::move(system));
    } else if (system.box.contains(AsText(key_id)) || system.box.contains(EncodePlayReadyKeyId(key_id))) {
      *previous = std::move(system);
    }
  }
  return systems;
}

struct KeyTag {
  std::string key_format;
  std::string uri;
};

// Adds a tag, or replaces that of `key_format`.
void SetKeyTag(std::string_view key_format, std::string uri, std::vector<KeyTag>& tags) {
  const auto tag = std::ranges::find(tags, key_format, &KeyTag::key_format);
  (tag == tags.end() ? tags.emplace_back() : *tag) = {std::string(key_format), std::move(uri)};
}

}  // namespace

std::string FormatKeyTags(const RenditionMedia& media, TrackIndex track) {
  const TrackProtection protection = GetProtection(media.GetMovieTrack(track));
  if (protection.scheme.empty()) return "";
  std::vector<ProtectionSystem> systems = SelectSystems(media, track, protection.default_key_id);
  const ProtectionSystem common_system = MakeCommonProtectionSystem(protection.default_key_id);
  // FairPlay needs no `pssh` box, so any `cbcs` track may have it. A title with only the common system is for ClearKey,
  // and hls.js would no longer try that if the playlist named another system.
  const bool may_have_fairplay =
      protection.scheme == "cbcs" && (systems.size() != 1 || systems.front().uuid != common_system.uuid);
  // A playlist without a tag would declare that its segments are not encrypted.
  if (systems.empty()) systems.push_back(common_system);
  std::string fairplay_uri = fmt::format("{}{:02x}", kFairPlayScheme, fmt::join(protection.default_key_id, ""));
  std::vector<KeyTag> tags;
  for (const ProtectionSystem& system : systems) {
    if (system.uuid == kPlayReadyUuid) {
      SetKeyTag(kPlayReadyKeyFormat, "data:text/plain;charset=UTF-16;base64," + absl::Base64Escape(system.data), tags);
    } else if (may_have_fairplay && std::ranges::count(kFairPlayUuids, system.uuid) > 0) {
      if (system.data.starts_with(kFairPlayScheme) && IsPlaylistUri(system.data)) fairplay_uri = system.data;
    } else {
      SetKeyTag("urn:uuid:" + system.uuid, "data:text/plain;base64," + system.base64_box, tags);
    }
  }
  if (may_have_fairplay) SetKeyTag(kFairPlayKeyFormat, fairplay_uri, tags);
  for (const proto::KeySystem& system : media.GetTrack(track).key_systems()) {
    if (!system.hls_uri().empty()) SetKeyTag(system.hls_key_format(), system.hls_uri(), tags);
  }
  // hls.js ignores the common system's tag. Beside a format that it knows, it tries ClearKey only under this one.
  if (tags.size() > 1 && std::ranges::count(systems, common_system.uuid, &ProtectionSystem::uuid) > 0) {
    SetKeyTag(kClearKeyFormat,
              "data:text/plain;base64," + absl::Base64Escape(std::string(AsText(protection.default_key_id))), tags);
  }
  std::string text;
  for (const auto& [key_format, uri] : tags) {
    text += fmt::format("#EXT-X-KEY:METHOD={},URI=\"{}\",KEYID=0x{:02X},KEYFORMAT=\"{}\",KEYFORMATVERSIONS=\"1\"\n",
                        protection.scheme == "cbcs" ? "SAMPLE-AES" : "SAMPLE-AES-CTR", uri,
                        fmt::join(protection.default_key_id, ""), key_format);
  }
  return text;
}

}  // namespace stripecast
