#include "media/track_roles.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace stripecast {
namespace {

constexpr RoleNames kAudioRoles[] = {
    {proto::TRACK_ROLE_HEARING_IMPAIRED, "enhanced-audio-intelligibility",
     "public.accessibility.enhances-speech-intelligibility", "2"},
    {proto::TRACK_ROLE_VISUALLY_IMPAIRED, "description", "public.accessibility.describes-video", "1"},
    {proto::TRACK_ROLE_COMMENTARY, "commentary", "public.auxiliary-content"},
    {proto::TRACK_ROLE_DUB, "dub", "public.translation.dubbed"},
    {proto::TRACK_ROLE_ORIGINAL, "", "public.original-content"},
    {proto::TRACK_ROLE_KARAOKE, "karaoke"},
};

constexpr RoleNames kSubtitleRoles[] = {
    {proto::TRACK_ROLE_FORCED, "forced-subtitle"},
    {proto::TRACK_ROLE_HEARING_IMPAIRED, "caption",
     "public.accessibility.transcribes-spoken-dialog,public.accessibility.describes-music-and-sound", "2"},
    {proto::TRACK_ROLE_VISUALLY_IMPAIRED, "description", "public.accessibility.describes-video"},
    {proto::TRACK_ROLE_COMMENTARY, "commentary", "public.auxiliary-content"},
    {proto::TRACK_ROLE_ORIGINAL, "", "public.original-content"},
    {proto::TRACK_ROLE_KARAOKE, "karaoke"},
    {proto::TRACK_ROLE_EASY_READER, "easyreader", "public.easy-to-read"},
};

}  // namespace

std::span<const RoleNames> ListRoleNames(TrackKind kind) {
  if (kind == TrackKind::kAudio) return kAudioRoles;
  return kSubtitleRoles;
}

void AddRole(proto::TrackRole role, proto::TrackLabel& label) {
  if (std::ranges::count(label.roles(), role) > 0) return;
  label.add_roles(role);
  std::sort(label.mutable_roles()->begin(), label.mutable_roles()->end());
}

void AddNamedRole(TrackKind kind, std::string_view scheme, std::string_view value, proto::TrackLabel& label) {
  if (value.empty()) return;
  for (const RoleNames& names : ListRoleNames(kind)) {
    if ((scheme == kDashRoleScheme && value == names.dash_role) ||
        (scheme == kAudioPurposeScheme && value == names.audio_purpose)) {
      AddRole(names.role, label);
    }
  }
}

void AddCharacteristicRoles(TrackKind kind, std::string_view characteristics, proto::TrackLabel& label) {
  for (const RoleNames& names : ListRoleNames(kind)) {
    const std::string_view distinctive = names.hls_characteristics.substr(names.hls_characteristics.rfind(',') + 1);
    if (!distinctive.empty() && characteristics.contains(distinctive)) AddRole(names.role, label);
  }
}

void SetLanguage(std::string language, proto::TrackLabel& label) {
  language.resize(std::min(language.find_first_of(",;/+"), language.size()));
  std::ranges::replace(language, '_', '-');
  std::erase_if(language, [](char character) { return !absl::ascii_isalnum(character) && character != '-'; });
  if (!language.empty() && language != "und") label.set_language(language);
}

void OverrideLabel(const proto::TrackLabel& manifest_label, proto::TrackLabel& label) {
  if (manifest_label.ByteSizeLong() == 0) return;
  SetLanguage(manifest_label.language(), label);
  if (!manifest_label.name().empty()) label.set_name(manifest_label.name());
  label.set_is_default(manifest_label.is_default());
  label.set_is_chosen_default(manifest_label.is_chosen_default());
  for (const int role : manifest_label.roles()) AddRole(static_cast<proto::TrackRole>(role), label);
}

}  // namespace stripecast
