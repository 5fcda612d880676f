#pragma once

#include <algorithm>
#include <string_view>

// How `pssh` boxes and playlists name DRM systems.
namespace stripecast {

constexpr std::string_view kPlayReadyUuid = "9a04f079-9840-4286-ab92-e65be0885f95";
constexpr std::string_view kPlayReadyKeyFormat = "com.microsoft.playready";
// Apple's registered id, and the one that some packagers use instead.
constexpr std::string_view kFairPlayUuids[] = {"94ce86fb-07ff-4f43-adb8-93d2fa968ca2",
                                               "29701fe4-3cc7-4a34-8c5b-ae90c7439a47"};
constexpr std::string_view kFairPlayKeyFormat = "com.apple.streamingkeydelivery";

// Returns whether `text` can be the value of a quoted attribute in a playlist.
inline bool IsPlaylistUri(std::string_view text) {
  return std::ranges::all_of(text,
                             [](char character) { return character > ' ' && character <= '~' && character != '"'; });
}

}  // namespace stripecast
