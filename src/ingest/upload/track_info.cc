#include "ingest/upload/track_info.h"

#include <unicode/unistr.h>

#include "base/hash.h"
#include "ingest/upload/rendition_info.h"
#include "protocol/title_tracks.h"

namespace stripecast {
namespace {

// A label may have any bytes, but the catalog holds short UTF-8.
std::string ConvertLabelText(const std::string& text) {
  constexpr int32_t kMaxCodePointCount = 64;
  icu::UnicodeString unicode = icu::UnicodeString::fromUTF8(text);
  unicode.truncate(unicode.moveIndex32(0, kMaxCodePointCount));
  std::string converted;
  return unicode.toUTF8String(converted);
}

}  // namespace

proto::MediaDescription ParseMediaDescription(const Manifest& manifest) {
  proto::MediaDescription description;
  if (!description.ParseFromString(manifest.media_description)) description.Clear();
  return description;
}

proto::TrackInfo::Kind GetAuxiliaryKind(const proto::MediaDescription& description) {
  if (description.has_image_tiles()) return proto::TrackInfo::THUMBNAILS;
  if (description.has_iframes()) return proto::TrackInfo::IFRAMES;
  if (description.has_chapter_list()) return proto::TrackInfo::CHAPTERS;
  if (description.has_poster()) return proto::TrackInfo::POSTER;
  return description.has_metadata() ? proto::TrackInfo::METADATA : proto::TrackInfo::VIDEO;
}

proto::TrackInfo SummarizeTrack(const Manifest& manifest, ErasureScheme scheme) {
  proto::TrackInfo info;
  *info.mutable_storage() = SummarizeRendition(manifest, scheme);
  info.mutable_storage()->clear_source_sha256();
  info.set_track_id(GetTrackId(info.storage().manifest_sha256()));
  uint64_t boundary_hash = 0;
  for (UnitIndex unit = 0; unit < manifest.unit_count(); ++unit)
    boundary_hash = MixHash(boundary_hash, manifest.timeline.GetStartTime(unit).count());
  info.set_boundary_hash(boundary_hash);

  const proto::MediaDescription description = ParseMediaDescription(manifest);
  proto::TrackLabel label;
  if (!description.tracks().empty()) {
    const proto::MediaTrack& track = description.tracks(0);
    info.set_kind(track.sample_rate() > 0 ? proto::TrackInfo::AUDIO : proto::TrackInfo::VIDEO);
    info.set_height(track.height());
    label = track.label();
  } else if (!description.subtitles().empty()) {
    info.set_kind(proto::TrackInfo::SUBTITLES);
    label = description.subtitles(0).label();
  } else {
    info.set_kind(GetAuxiliaryKind(description));
    info.set_height(std::max(description.image_tiles().height(), description.iframes().height()));  // For max_height.
  }
  info.set_language(ConvertLabelText(label.language()));
  info.set_name(ConvertLabelText(label.name()));
  info.set_is_default(label.is_default());
  return info;
}

void SummarizeExport(const proto::TitleInfo& title, const ExportDigest& digest, proto::RenditionInfo& rendition) {
  const proto::RenditionInfo& video = GetStorageInfo(title, rendition.export_tracks(0));
  rendition.set_manifest_sha256(video.manifest_sha256());
  rendition.set_duration_us(video.duration_us());
  rendition.set_unit_count(video.unit_count());
  rendition.set_sha256(digest.sha256);
  rendition.set_data_bytes(digest.length);
}

Task<> MeasureExport(const TitleContext& context, const proto::TitleLocation& title, proto::RenditionInfo& rendition) {
  StoredUnitReader reader(context, title, {rendition.export_tracks().begin(), rendition.export_tracks().end()});
  const ExportHasher hasher;
  auto status = co_await reader.FetchManifests();
  if (status) status = co_await WriteTrackExport(context.loop, reader, hasher.GetSink());
  if (!status) co_return MakeError(status.error().code, "cannot hash the title's export: {}", status.error().message);
  SummarizeExport(title.title(), hasher.FinishDigest(), rendition);
  co_return {};
}

Task<> UpdateExports(const TitleContext& context, proto::TitleLocation& title, std::vector<uint32_t> tracks) {
  const auto is_listed = [&](uint32_t track) { return std::ranges::count(tracks, track) > 0; };
  const auto first_audio = std::ranges::find(tracks, proto::TrackInfo::AUDIO, [&](uint32_t track) {
    return title.title().tracks(static_cast<int>(track)).kind();
  });
  google::protobuf::RepeatedPtrField<proto::RenditionInfo> renditions;
  for (const proto::RenditionInfo& previous : title.title().renditions()) {
    if (previous.export_tracks().empty() || !is_listed(previous.export_tracks(0))) continue;
    proto::RenditionInfo& rendition = *renditions.Add() = previous;
    rendition.clear_export_tracks();
    std::ranges::copy_if(previous.export_tracks(), RepeatedFieldBackInserter(rendition.mutable_export_tracks()),
                         is_listed);
    if (rendition.export_tracks_size() == 1 && first_audio != tracks.end()) rendition.add_export_tracks(*first_audio);
    if (std::ranges::equal(rendition.export_tracks(), previous.export_tracks())) continue;
    const auto measured = co_await MeasureExport(context, title, rendition);
    if (!measured) co_return measured;
  }
  *title.mutable_title()->mutable_renditions() = std::move(renditions);
  co_return {};
}

}  // namespace stripecast
