#include "media/demux/package/key_systems.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "media/drm_systems.h"
#include "media/mp4/box.h"

namespace stripecast {
namespace {

constexpr std::string_view kUuidScheme = "urn:uuid:";

// Returns the bytes of a UUID, or none if `text` is not one.
std::string DecodeUuid(std::string_view text) {
  const std::string digits = absl::StrReplaceAll(std::string(text), {{"-", ""}});
  return text.size() == 36 && digits.size() == 32 && std::ranges::all_of(digits, absl::ascii_isxdigit)
             ? absl::HexStringToBytes(digits)
             : "";
}

// Returns an empty string unless `scheme` is a UUID's URN.
std::string GetSystemId(const std::string& scheme) {
  const std::string text = absl::AsciiStrToLower(scheme);
  const std::string id = text.starts_with(kUuidScheme) ? text.substr(kUuidScheme.size()) : "";
  return DecodeUuid(id).empty() ? "" : id;
}

std::string DecodeBase64(const std::string& text) {
  std::string bytes;
  return absl::Base64Unescape(text, &bytes) ? bytes : "";
}

// `data` is a whole box of the system, or what belongs into one. Returns an empty string if it is empty.
std::string MakeSystemBox(std::string_view system_id, const std::string& data) {
  const std::vector<Box> boxes = ParseBoxes(AsBytes(data));
  if (data.empty() || (!boxes.empty() && boxes.front().type == "pssh" && boxes.front().bytes.size() == data.size() &&
                       AsText(boxes.front().payload).find(DecodeUuid(system_id)) == 4)) {
    return data;
  }
  BoxWriter writer;
  writer.BeginFullBox("pssh", 0, 0);
  writer.WriteBytes(AsBytes(DecodeUuid(system_id)));
  writer.WriteInteger(data.size(), 4);
  writer.WriteBytes(AsBytes(data));
  writer.EndBox();
  return writer.bytes();
}

void AddMissingSystems(std::span<const proto::KeySystem> others, std::vector<proto::KeySystem>& systems) {
  for (const proto::KeySystem& other : others) {
    const auto match = std::ranges::find_if(systems, [&](const proto::KeySystem& system) {
      return system.system_id() == other.system_id() &&
             (!other.system_id().empty() || system.hls_key_format() == other.hls_key_format());
    });
    if (match == systems.end()) {
      systems.push_back(other);
    } else {
      proto::KeySystem merged = other;
      merged.MergeFrom(*match);
      *match = std::move(merged);
    }
  }
}

}  // namespace

Result<std::optional<proto::KeySystem>> ParseKeyTag(const std::string& key_format, const std::string& uri) {
  constexpr std::string_view kBase64Marker = ";base64,";
  const bool is_inline = uri.starts_with("data:");
  if (is_inline && key_format == "identity") return std::nullopt;
  if (!IsPlaylistUri(key_format) || !IsPlaylistUri(uri))
    return MakeError(ErrorCode::kInvalidArgument, "it has a space, or a character that is not ASCII");
  if (!is_inline && !uri.contains("://"))
    return MakeError(ErrorCode::kInvalidArgument, "its URI is relative, and a title holds no key; use an absolute URI");
  proto::KeySystem system;
  system.set_hls_key_format(key_format);
  system.set_hls_uri(uri);
  system.set_system_id(key_format == kPlayReadyKeyFormat  ? std::string(kPlayReadyUuid)
                       : key_format == kFairPlayKeyFormat ? std::string(kFairPlayUuids[0])
                                                          : GetSystemId(key_format));
  if (key_format == kFairPlayKeyFormat) {
    system.set_pssh(MakeSystemBox(system.system_id(), uri));
  } else if (const size_t marker = uri.find(kBase64Marker);
             is_inline && marker != std::string::npos && !system.system_id().empty()) {
    system.set_pssh(MakeSystemBox(system.system_id(), DecodeBase64(uri.substr(marker + kBase64Marker.size()))));
  }
  return system;
}

std::vector<proto::KeySystem> ParseContentProtection(const XmlElement& representation, const XmlElement& set) {
  std::vector<proto::KeySystem> systems;
  for (const XmlElement* parent : {&representation, &set}) {
    for (const XmlElement& element : parent->ListChildren("ContentProtection")) {
      proto::KeySystem system;
      system.set_system_id(GetSystemId(element.GetAttribute("schemeIdUri")));
      const XmlElement data = element.MergeChildren("pssh").InheritFrom(element.MergeChildren("pro"));
      if (system.system_id().empty() || !data.is_present()) continue;
      system.set_pssh(MakeSystemBox(system.system_id(), DecodeBase64(data.GetText())));
      if (!system.pssh().empty()) AddMissingSystems({&system, 1}, systems);
    }
  }
  return systems;
}

void MergeKeySystems(const Package& other, Package& package) {
  const auto get_last_file = [](const TrackInput& input) {
    return std::filesystem::path(input.parts.back().ranges->back().path).lexically_normal();
  };
  if (!other.validity || !package.validity) return;
  std::map<std::filesystem::path, const TrackInput*> other_inputs;
  for (const MediaInput& rendition : other.renditions) {
    for (const TrackInput& input : rendition.streams) other_inputs[get_last_file(input)] = &input;
  }
  for (MediaInput& rendition : package.renditions) {
    for (TrackInput& input : rendition.streams) {
      const auto match = other_inputs.find(get_last_file(input));
      if (match != other_inputs.end()) AddMissingSystems(match->second->key_systems, input.key_systems);
    }
  }
}

}  // namespace stripecast
