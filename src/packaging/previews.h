#pragma once

#include <string>

#include "packaging/presentation.h"

// How HLS, DASH and WebVTT list thumbnails, I-frames and chapters. File names are relative to a PreviewTrack's
// directory.
namespace stripecast {

// The loader takes "init.mp4" and ".m4s" for files that the nodes serve, so the I-frames have other names.
constexpr std::string_view kIFrameHeaderFileName = "header.mp4";
constexpr std::string_view kThumbnailCuesFileName = "thumbnails.vtt";
constexpr std::string_view kChapterCuesFileName = "chapters.vtt";
constexpr std::string_view kChapterJsonFileName = "chapters.json";
// The id of the video's adaptation set, to which that of the I-frames refers. Those of subtitles are lower.
constexpr int kMainVideoSetId = 1000;

// Both are for tiles or I-frames. The file of a unit is its index, a dot and the extension.
const char* GetUnitContentType(const PreviewTrack& track);
std::string_view GetUnitExtension(const PreviewTrack& track);

// Both return an empty string for a presentation without previews. `base_url` leads to the playback's directory.
std::string FormatPreviewTags(const Presentation& presentation, std::string_view base_url);
std::string FormatPreviewSets(const Presentation& presentation, std::string_view base_url);

// Returns the HLS media playlist of tiles or I-frames.
std::string WritePreviewPlaylist(const PreviewTrack& track);
// Returns WebVTT with a cue "IMAGE#xywh=X,Y,WIDTH,HEIGHT" for each thumbnail.
std::string WriteThumbnailCues(const PreviewTrack& tiles);
std::string WriteChapterCues(const proto::ChapterList& list);
// Returns Apple's "HLS chapter notation".
std::string WriteChapterJson(const proto::ChapterList& list);

}  // namespace stripecast
