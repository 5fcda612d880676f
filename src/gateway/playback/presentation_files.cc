#include "gateway/playback/presentation_files.h"

#include <algorithm>

#include "auth/signed_url.h"
#include "packaging/dash/dash_manifest.h"
#include "packaging/hls/hls_playlist.h"
#include "packaging/track_attributes.h"

namespace stripecast {
namespace {

// Stands for the base URL in a cached manifest, which has no other control character but line breaks.
constexpr std::string_view kBaseUrlPlaceholder = "\x01";

// Without a checksum, equal sizes show equal content only in a codec whose frame sizes depend on the content.
bool IsIdentifiable(const proto::MediaTrack& track) {
  constexpr std::string_view kVariableSizeCodecs[] = {"aac", "alac", "flac", "opus", "vorbis"};
  return track.sample_checksum() != 0 || std::ranges::count(kVariableSizeCodecs, track.codec_name()) > 0;
}

}  // namespace

PresentationFiles::PresentationFiles(Presentation presentation)
    : presentation_(std::move(presentation)), subtitles_(presentation_.ListSubtitles()) {}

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

BufferList PresentationFiles::GetManifest(std::string_view file_name, std::string_view base_url) {
  const Buffer file = GetFile(std::string(file_name), [&] {
    return (file_name == kHlsFileName ? WriteMasterPlaylist : WriteDashManifest)(presentation_, kBaseUrlPlaceholder);
  });
  const Buffer url = Buffer::CopyFrom(AsBytes(base_url));
  BufferList parts;
  for (size_t offset = 0; offset <= file.size();) {
    const size_t end = std::min(AsText(file.span()).find(kBaseUrlPlaceholder, offset), file.size());
    if (offset > 0) parts.push_back(url);
    parts.push_back(file.Slice(offset, end - offset));
    offset = end + kBaseUrlPlaceholder.size();
  }
  return parts;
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
