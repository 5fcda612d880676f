#pragma once

#include "ingest/export/export_writer.h"
#include "media/media_description.pb.h"

namespace stripecast {

// Returns the media description of a stored part, or an empty one if it is malformed.
proto::MediaDescription ParseMediaDescription(const Manifest& manifest);
// Returns VIDEO unless `description` is that of an auxiliary track.
proto::TrackInfo::Kind GetAuxiliaryKind(const proto::MediaDescription& description);
// Returns the catalog's entry for the track with `manifest`, which is striped with `scheme`.
proto::TrackInfo SummarizeTrack(const Manifest& manifest, ErasureScheme scheme);

// Completes `rendition`, which has its `export_tracks` and `source_sha256`.
void SummarizeExport(const proto::TitleInfo& title, const ExportDigest& digest, proto::RenditionInfo& rendition);
// Likewise, by reading the export from the replicas of `title`.
Task<> MeasureExport(const TitleContext& context, const proto::TitleLocation& title, proto::RenditionInfo& rendition);

// Adapts the exports of `title` to a new revision with `tracks`. An export loses the other tracks, and ends with its
// video. One without audio gets the first, so that it has sound. Each changed export is read for its hash.
Task<> UpdateExports(const TitleContext& context, proto::TitleLocation& title, std::vector<uint32_t> tracks);

}  // namespace stripecast
