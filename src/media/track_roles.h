#pragma once

#include <span>
#include <string_view>

#include "media/media_description.pb.h"

namespace stripecast {

constexpr std::string_view kDashRoleScheme = "urn:mpeg:dash:role:2011";
constexpr std::string_view kAudioPurposeScheme = "urn:tva:metadata:cs:AudioPurposeCS:2007";
constexpr std::string_view kCea608Scheme = "urn:scte:dash:cc:cea-608:2015";
constexpr std::string_view kCea708Scheme = "urn:scte:dash:cc:cea-708:2015";

enum class TrackKind : uint8_t { kAudio, kSubtitles };

// How manifests spell a role. A name is empty if its scheme has none.
struct RoleNames {
  proto::TrackRole role = proto::TRACK_ROLE_UNSPECIFIED;
  std::string_view dash_role;
  std::string_view hls_characteristics;
  std::string_view audio_purpose;
};

std::span<const RoleNames> ListRoleNames(TrackKind kind);

void AddRole(proto::TrackRole role, proto::TrackLabel& label);
// Adds the role, if any, that a DASH descriptor or an MP4 `kind` box names.
void AddNamedRole(TrackKind kind, std::string_view scheme, std::string_view value, proto::TrackLabel& label);
// Adds the roles that Apple's media characteristics name, as in HLS or an MP4 `tagc` box.
void AddCharacteristicRoles(TrackKind kind, std::string_view characteristics, proto::TrackLabel& label);
// Takes the first of a list of languages, and removes the characters that no language tag has. An empty or undetermined
// `language` changes nothing.
void SetLanguage(std::string language, proto::TrackLabel& label);
// Applies the label that a manifest gives a track, unless that is empty, to the track's own `label`.
void OverrideLabel(const proto::TrackLabel& manifest_label, proto::TrackLabel& label);

}  // namespace stripecast
