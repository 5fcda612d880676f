#include "gateway/playback/presentation_files.h"

#include <absl/strings/str_replace.h>

#include <algorithm>

#include "auth/signed_url.h"
#include "packaging/dash/dash_manifest.h"
#include "packaging/hls/hls_playlist.h"
#include "packaging/track_attributes.h"

namespace stripecast {
namespace {

// Stands for the base URL or the token in a cached manifest, which has no other control character but line breaks.
constexpr std::string_view kPlaceholder = "\x01";

// Without a checksum, equal sizes show equal content only in a codec whose frame sizes depend on the content.
bool IsIdentifiable(const proto::MediaTrack& track) {
  constexpr std::string_view kVariableSizeCodecs[] = {"aac", "alac", "flac", "opus", "vorbis"};
  return track.sample_checksum() != 0 || std::ranges::count(kVariableSizeCodecs, track.codec_name()) > 0;
}

BufferList FillTemplate(const Buffer& file, std::string_view text) {
  const Buffer value = Buffer::CopyFrom(AsBytes(text));
  BufferList parts;
  for (size_t offset = 0; offset <= file.size();) {
    const size_t end = std::min(AsText(file.span()).find(kPlaceholder, offset), file.size());
    if (offset > 0) parts.push_back(value);
    parts.push_back(file.Slice(offset, end - offset));
    offset = end + kPlaceholder.size();
  }
  return parts;
}

}  // namespace

std::string FormatPlaybackUrl(std::string_view token) { return fmt::format("../../playbacks/{}/", token); }

PresentationFiles::PresentationFiles(Presentation presentation,
                                     const std::map<TrackName, std::pair<TitleId, Checksum>>& content_ids)
    : presentation_(std::move(presentation)), subtitles_(presentation_.ListSubtitles()) {
  std::vector<TrackLocation> locations = presentation_.ListAudioTracks();
  for (const RenditionIndex index : presentation_.ListRenditions()) locations.push_back({index, kVideoTrack});
  for (const TrackLocation location : locations) {
    const Rendition& rendition = *presentation_.renditions[location.rendition];
    const TrackName name = presentation_.GetTrackName(location);
    const auto& [title, manifest_checksum] =
        content_ids.at(rendition.track_id ? name : TrackName(RenditionName{location.rendition}));
    // The manifest has the checksum of every unit, the name has the packaging version, and `segment_checksum` changes
    // if a release gives a segment's name to other units.
    const std::string content =
        fmt::format("{}/{}/{}", manifest_checksum, FormatTrackName(name), rendition.segment_checksum);
    cdn_tracks_[fmt::format("{}{:016x}", FormatId(title), ComputeChecksum(AsBytes(content)))] = location;
  }
}

bool PresentationFiles::HasSameAudio(TrackLocation audio, RenditionIndex rendition) {
  const auto [entry, is_new] = has_same_audio_.try_emplace({audio.rendition, audio.track, rendition});
  if (!is_new) return entry->second;
  const RenditionMedia& first = presentation_.GetMedia(audio.rendition);
  const RenditionMedia& second = presentation_.GetMedia(rendition);
  entry->second = audio.track != kVideoTrack && audio.track < second.track_count() &&
                  (audio.rendition == rendition || IsIdentifiable(first.GetTrack(audio.track))) &&
                  first.GetTrack(audio.track).SerializeAsString() == second.GetTrack(audio.track).SerializeAsString() &&
                  std::ranges::equal(first.GetMovieTrack(audio.track).sample_entry.bytes,
                                     second.GetMovieTrack(audio.track).sample_entry.bytes);
  return entry->second;
}

bool PresentationFiles::HasSeparateAudio() {
  for (const TrackLocation audio : presentation_.ListAudioTracks()) {
    for (const RenditionIndex rendition : presentation_.ListRenditions()) {
      if (!HasSameAudio(audio, rendition)) return true;
    }
  }
  return false;
}

bool PresentationFiles::HasAudioAboveLowestRendition() const {
  const RenditionIndex lowest = presentation_.FindLowestRendition();
  return std::ranges::any_of(presentation_.ListAudioTracks(),
                             [lowest](TrackLocation audio) { return audio.rendition != lowest; });
}

Buffer PresentationFiles::GetManifestTemplate(std::string_view file_name) {
  return GetFile(std::string(file_name), [&] {
    return (file_name == kHlsFileName ? WriteMasterPlaylist : WriteDashManifest)(presentation_, kPlaceholder);
  });
}

BufferList PresentationFiles::GetManifest(std::string_view file_name, std::string_view base_url) {
  return FillTemplate(GetManifestTemplate(file_name), base_url);
}

BufferList PresentationFiles::GetCdnManifest(std::string_view file_name, std::string_view token) {
  const auto write_template = [&] {
    // The longest match wins, so subtitles stay in the playback's directory.
    std::map<std::string, std::string> replacements{{std::string(kPlaceholder), FormatPlaybackUrl(kPlaceholder)}};
    for (const auto& [id, location] : cdn_tracks_) {
      replacements[fmt::format("{}{}", kPlaceholder, presentation_.GetTrackDirectory(location))] =
          fmt::format("../../cdn/{}/{}/", kPlaceholder, id);
    }
    return absl::StrReplaceAll(std::string(AsText(GetManifestTemplate(file_name).span())), replacements);
  };
  return FillTemplate(GetFile(fmt::format("cdn/{}", file_name), write_template), token);
}

Buffer PresentationFiles::GetMediaPlaylist(TrackLocation location, SegmentNaming naming) {
  return GetFile(fmt::format("{}/{}/{}", location.rendition, location.track, std::to_underlying(naming)),
                 [&] { return WriteMediaPlaylist(presentation_, location, naming); });
}

Buffer PresentationFiles::GetSubtitleCues(uint32_t track) {
  return GetFile(presentation_.GetSubtitleDirectory(track), [&] { return WriteWebVtt(*subtitles_[track]); });
}

Buffer PresentationFiles::GetFile(const std::string& key, const std::function<std::string()>& write_file) {
  const auto [entry, is_new] = files_.try_emplace(key);
  if (is_new) entry->second = Buffer::CopyFrom(AsBytes(write_file()));
  return entry->second;
}

}  // namespace stripecast
